#!/usr/bin/env python3
"""Writes tests/transact-schedules.jsonl, which the tests of both SDKs run against `transact`.

In a schedule, another client commits `initial`, the client under test caches `cached` and the first
`cached_slot_count` slots, and the other client commits `stale`. Then all `calls` start together, and the other client
commits `race` before their request `race_index`.
`expected` lists what each serial order of the calls and the race returns and leaves.

A key is a name and an index, and every value is a counter. In every committed state, the only link is that of the
node which ("link", 0) names, so a run that follows links for ever has seen a state that never existed.
"""

import itertools
import json
import random
from pathlib import Path
from typing import Any

Key = tuple[str, int]
State = dict[Key, int]
Step = list[Any]

SCHEDULE_COUNT = 400
# A read of all slots takes two requests.
SLOTS = [0, 1, 2, 1000]
KEYS = [("link", index) for index in range(3)] + [("slot", index) for index in SLOTS]


def format_entries(entries: list[tuple[Key, int]]) -> str:
    return ",".join(f"{index}={value}" for (_, index), value in entries)


def list_entries(state: State, name: str) -> list[tuple[Key, int]]:
    return sorted(entry for entry in state.items() if entry[0][0] == name)


def execute_steps(stored: State, steps: list[Step]) -> tuple[State, str]:
    """Returns the state after a call or a bundle with `steps`, and its result."""
    state, reads, errors = dict(stored), [], set()
    for operation, *arguments in steps:
        key = tuple(arguments[:2])
        if operation in ("get", "increment"):
            reads.append(str(state.get(key, "")))
            if operation == "increment":
                state[key] = state.get(key, 0) + 1
        elif operation == "list":
            entries = list_entries(state, "slot")
            reads.append(format_entries((entries[::-1] if arguments[1] else entries)[: arguments[0]]))
        elif operation == "get_slots":
            reads.append(format_entries(list_entries(state, "slot")))
        elif operation == "set":
            state[key] = arguments[2]
        elif operation == "set_invalid":
            errors.add("invalid_request")
        elif operation == "delete":
            state.pop(key, None)
        elif operation in ("delete_slots", "purge_slots"):
            state = dict(list_entries(state, "link"))
        elif operation == "add" and state.get(key, 0) + arguments[2] < 0:
            errors.add("out_of_bounds")
        elif operation == "add":
            state[key] = state.get(key, 0) + arguments[2]
        elif operation == "link":
            state["link", state["link", 0]] = 3 - state["link", 0]
        elif operation == "follow":
            reads.append(str(state.get(("link", 1), 1)))
        elif operation == "return_if_found" and any(reads):
            break
        elif operation == "throw":
            return stored, "thrown:" + ";".join(reads)
    return (stored, min(errors)) if errors else (state, ";".join(reads))


def list_serial_results(schedule: dict[str, Any]) -> list[str]:
    initial_state, _ = execute_steps({}, schedule["initial"] + schedule["stale"])
    programs, serial_results = [*schedule["calls"], schedule["race"]], set()
    for order in itertools.permutations(range(len(programs))):
        state, results = initial_state, [""] * len(programs)
        for index in order:
            state, results[index] = execute_steps(state, programs[index])
        serial_results.add("|".join([*results[:-1], format_entries(sorted(state.items()))]))
    return sorted(serial_results)


def generate_write(generator: random.Random) -> Step:
    key = ["slot", generator.choice(SLOTS)]
    return generator.choice([["set", *key, generator.randrange(1, 9)]] * 2 + [["delete", *key]])


def generate_call(generator: random.Random, theme: str) -> list[Step]:
    """Returns steps of any kind, most of which suit `theme`."""
    key, write = ["slot", generator.choice(SLOTS)], generate_write(generator)
    increment = ["increment", "slot", 0]
    calls: dict[str, list[list[list[Any]]]] = {
        "lists": [
            [["list", 1, False], ["list", 1, True], ["return_if_found"], ["set", *key, 1]],
            [["list", 9, False], write, ["list", 2, True]],
            [["get", *key], ["delete_slots"]],
            [write],
        ],
        "links": [[increment], [increment, ["link"]], [increment, ["follow"]]],
        "values": [
            [["get", "slot", 0], ["set_invalid", "slot", 0], write],
            [["get", "slot", 0], ["set", "slot", 0, 7]],
            [increment, ["add", *key, generator.randrange(-6, 3)], ["get", *key]],
            [["add", *key, -9], ["get", *key], ["throw"]],
            [increment, ["increment", *key]],
        ],
        "scans": [[["get_slots"]], [["get_slots"]], [["get", *key], ["list", 9, False]]],
    }
    return generator.choice(calls[theme if generator.random() < 0.85 else generator.choice(list(calls))])


def generate_schedule(generator: random.Random, theme: str) -> dict[str, Any]:
    has_other_writer = generator.random() < 0.7
    slots = [["set", "slot", index, generator.randrange(1, 9)] for index in SLOTS]
    stale = [generate_write(generator) for _ in range(generator.randrange(3))]
    stale += [slots[-1]] if theme == "scans" else []
    stale += [["set", "link", 0, 2], ["set", "link", 2, 1]]
    purge_probability = 0.8 if theme == "scans" else 0.2
    race = [["purge_slots"] if generator.random() < purge_probability else generate_write(generator)]
    call_count = generator.randint(1, 2) if theme == "scans" else generator.randint(2, 4)
    cached = [key for key in KEYS if generator.random() < (0.4 if key == ("link", 2) else 0.9)]
    schedule = {
        # Without another writer, no call may fail on a conflict.
        "max_run_count": 20 if has_other_writer else 1,
        "initial": [["set", "link", 0, 1], *generator.sample(slots, generator.choice([0, 0, 1, 2, 4]))],
        "cached": cached,
        "cached_slot_count": generator.choice([0, 1001, 1001]) if theme == "scans" else 0,
        "stale": stale if has_other_writer else [],
        "race": race if has_other_writer else [],
        "race_index": generator.randrange(4),
        "calls": [generate_call(generator, theme) for _ in range(call_count)],
    }
    return schedule | {"expected": list_serial_results(schedule)}


def main() -> None:
    generator, themes = random.Random(1), itertools.cycle(["lists", "links", "values", "scans"])
    schedules = [generate_schedule(generator, next(themes)) for _ in range(SCHEDULE_COUNT)]
    path = Path(__file__).parent.parent / "tests/transact-schedules.jsonl"
    path.write_text("".join(json.dumps(schedule, separators=(",", ":")) + "\n" for schedule in schedules))


if __name__ == "__main__":
    main()
