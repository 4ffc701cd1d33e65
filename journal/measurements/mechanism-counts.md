# Limiters, disk mechanisms and production lines, before and after

The disk and memory budgets were meant to replace separate checks, and thereby shrink the code.

| | `08ba9a9b` | `cb015e0d` | Target |
|---|---|---|---|
| Limiters on the request path | 50 | 54 | At most 30: **missed** |
| Ways to wait for memory | 5 | 1 | 1 |
| Disk mechanisms | 15 | 9 | |
| Of those, separate estimates of the free space | 8 | 1 | 1 |
| Production lines of Rust and C++ | 84,537 | 109,579 | |
| Production lines of the TypeScript SDK | 4,548 | 6,529 | |
| Known issues | 48 | 14 | At most 15 |
| Of those, in ordinary use | Not classified | 4 | 0: **missed** |

Limiters and disk mechanisms are model-counted from the source, so another reader may differ by a few. [The wait queue](../decisions/memory-wait-queue.md#counts) has the
definition and the count of 53, and [the disk budget](../decisions/disk-budget.md#counts) lists its mechanisms. Later changes were counted from their differences:

- The TypeScript SDK's limit on connections is a new limiter.
- Hedges use the existing retry budgets, and erasures the limit of purges.
- The transport's turn quota replaced a fixed yield, which no count includes.
- The leader's check that an entry fits replaced its check for the last free space, and reads the same budget.

Production lines are those of `crates/*/src` and `sdk/typescript/src`, with comments and empty lines. They exclude `tools/`, files of tests, and inline test modules.
The crates `pipeline`, `proto`, `routing`, `client`, `backup` and the new `feed` grew most.
