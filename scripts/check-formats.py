#!/usr/bin/env python3
"""Fails if a serialized type of the nodes' messages or records differs from its hash in serialized-types.txt.

It compares source text, so it also reports a renamed field, and misses a change of a handwritten encoding.
"""

import argparse
import hashlib
import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HASH_PATH = ROOT / "scripts/serialized-types.txt"
# Their types are the JSON and TOML of clients and operators, or backups, which have a version of their own.
EXCLUDED_CRATES = {
    "kuroshio",
    "kuroshio-backup",
    "kuroshio-client",
    "kuroshio-gateway",
    "kuroshio-node",
    "kuroshio-service",
}
# rustfmt ends a type at the indentation of its attributes.
TYPE_PATTERN = re.compile(
    r"^( *)#\[derive\([^)]*(?:Serialize|Deserialize)[^)]*\)\](.*?\b(?:struct|enum) (\w+)(?:[^\n{]*;|.*?^\1[})]))",
    re.MULTILINE | re.DOTALL,
)


def hash_types() -> set[str]:
    """Returns one line for each type: its crate, its name and the hash of its definition."""
    lines = set()
    for path in ROOT.glob("crates/*/src/**/*.rs"):
        if (crate := path.relative_to(ROOT).parts[1]) not in EXCLUDED_CRATES:
            for _, definition, name in TYPE_PATTERN.findall(re.sub(r"//.*", "", path.read_text())):
                tokens = re.sub(r"\bpub\b(\(\w+\))?|[\s,]", "", definition)
                lines.add(f"{crate}::{name} {hashlib.sha256(tokens.encode()).hexdigest()[:8]}")
    return lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update", action="store_true", help="record the current types")
    lines = hash_types()
    if parser.parse_args().update:
        HASH_PATH.write_text("".join(f"{line}\n" for line in sorted(lines)))
    if names := sorted({line.split()[0] for line in lines ^ set(HASH_PATH.read_text().splitlines())}):
        sys.exit(
            f"These serialized types have changed: {', '.join(names)}.\nUnless their protocol version is unreleased, "
            'gate the change as "Changing a format" in docs/reference/formats.md describes.\n'
            "Then run scripts/check-formats.py --update."
        )


if __name__ == "__main__":
    main()
