# Arguments and large integers in the TypeScript SDK

## The problem

The SDK relied on the type checker, and destructured the fields that it knew. From plain JavaScript,
`deleteRange({ prefix, limit: 2 })` deleted the whole prefix, and in `transact`, `addToCounter(gold, -100, { min: 0 })` took
10 to -90. The server refuses unknown fields, but never saw them. `deleteDatabase(undefined)` named the database `undefined`.

## Validation

| Option | Verdict |
|---|---|
| Forward every field, and let the server refuse it | `JSON.stringify` drops `undefined`, and surplus arguments and the options of iterators never reach the server |
| A schema library | It would be the package's only dependency, and argument counts would still need their own check |
| Wrap each prototype and compare with `Function.length` | A default parameter changes that length, and a wrapper must know whether to throw, reject or fail an iterator |
| Small parsers in `validation.ts`, which each method calls (chosen) | A test lists the methods of `Client`, `Database` and `BundleBuilder` by reflection, so a new method without the checks fails it |

A field that is present and `undefined` is refused only where its absence widens a range or drops a bound or a TTL:
`{ ttlMs: settings.tllMs }` is a typo, while `{ cursor }` on the first page and `{ signal }` are ordinary code.

`transact` refuses a request id. A conflict records a rejection under the id, so the next run needs another one. Ids derived
from it (`ID/1`, `ID/2`) would need a lookup before the first run, and could not return what the function returned the first time.

## Integers in documents

The server stores 10^23 as `1e+23`. Bundle hashes depend on that spelling, so it cannot change, and the bigint 10^23 and the
float `1e23` are one stored value.

| Rule for an integer in exponential notation | `10n ** 23n` | `1e300` |
|---|---|---|
| Always a float (before) | Rounded | Unchanged |
| Always a bigint | Exact | A bigint of 301 digits; and `1e+2000000000`, 13 bytes, would need 830 MB |
| A bigint up to 2^512, and beyond that unless a float has the same spelling (chosen) | Exact | Unchanged |

The few bigints that this rule would read as floats are refused when written. The SDK now serializes documents itself: its
earlier fast path relied on `JSON.stringify` throwing for a bigint, which it does not once an application defines
`BigInt.prototype.toJSON`.

## Cost

The time to build and serialize one bundle on Node.js 20, in four alternating runs on a loaded 32-core virtual machine:

| Bundle | Before | With validation |
|---|---|---|
| A purchase: one check and two mutations | 5-10 µs | 13-15 µs |
| One document of 1 KB | 12-20 µs | 12-27 µs |

The first serializer took 67-74 µs for that document. It sorted every object, which only the cache of `transact` needs, built
intermediate arrays, and called `JSON.stringify` for every string. The three were changed together.
