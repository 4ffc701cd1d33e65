#!/usr/bin/env python3
"""Fails if a crate depends on one that the table in docs/internals/contributing.md does not permit.

Dependencies of tests are exempt.
"""

import re
import sys
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TABLE_PATH = ROOT / "docs/internals/contributing.md"
PREFIX = "kuroshio-"


def read_permitted_imports() -> dict[str, set[str]]:
    """Returns the crates of each row's first column, with those of its last column and `proto`."""
    table = TABLE_PATH.read_text().partition("| In `crates/` |")[2].partition("\n\n")[0]
    permitted_imports: dict[str, set[str]] = {}
    for row in table.splitlines()[2:]:
        first_cell, *_, last_cell = row.strip("|").split("|")
        earlier_crates = set(permitted_imports) if last_cell.strip() == "All above" else set()
        for crate in re.findall(r"`([\w-]+)`", first_cell):
            permitted_imports[crate] = {"proto", *re.findall(r"`([\w-]+)`", last_cell), *earlier_crates}
    return permitted_imports


def main() -> None:
    permitted_imports = read_permitted_imports()
    problems = []
    for path in sorted(ROOT.glob(f"crates/{PREFIX}*/Cargo.toml")):
        crate = path.parent.name.removeprefix(PREFIX)
        dependencies = tomllib.loads(path.read_text()).get("dependencies", {})
        imports = {name.removeprefix(PREFIX) for name in dependencies if name.startswith(PREFIX)}
        if crate not in permitted_imports:
            problems.append(f"the crate {crate} has no row")
        else:
            problems += [f"{crate} may not import {name}" for name in sorted(imports - permitted_imports[crate])]
    if problems:
        sys.exit("\n".join(f"{TABLE_PATH.relative_to(ROOT)}: {problem}" for problem in problems))


if __name__ == "__main__":
    main()
