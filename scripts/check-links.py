#!/usr/bin/env python3
"""Checks the relative links and anchors of the Markdown files, and the paths of pages in the source files."""

import functools
import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CODE_BLOCK_PATTERN = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN_PATTERN = re.compile(r"(`+).+?\1")
HEADING_PATTERN = re.compile(r"^#+ (.+)$", re.MULTILINE)
RELATIVE_LINK_PATTERN = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
PAGE_PATH_PATTERN = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")
SOURCE_SUFFIXES = {".mjs", ".proto", ".py", ".rs", ".service", ".sh", ".toml", ".ts", ".yaml", ".yml"}
GENERATED_DIRECTORY_NAMES = {"build", "dist", "node_modules", "target"}


def list_files(directory: Path) -> Iterator[Path]:
    for path in sorted(directory.iterdir()):
        if path.is_file():
            yield path
        elif path.is_dir() and not path.name.startswith(".") and path.name not in GENERATED_DIRECTORY_NAMES:
            yield from list_files(path)


def read_prose(path: Path) -> str:
    return CODE_BLOCK_PATTERN.sub("", path.read_text())


@functools.cache
def read_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings. A repeated heading gets a numeric suffix."""
    headings = HEADING_PATTERN.findall(read_prose(path))
    counts = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)}


def list_broken_links(path: Path) -> Iterator[str]:
    if path.suffix == ".md":
        directory, links = path.parent, RELATIVE_LINK_PATTERN.findall(CODE_SPAN_PATTERN.sub("", read_prose(path)))
    elif path.suffix in SOURCE_SUFFIXES:
        directory, links = ROOT, PAGE_PATH_PATTERN.findall(path.read_text())
    else:
        return
    for link in links:
        target_name, _, anchor = link.partition("#")
        target = (directory / target_name).resolve() if target_name else path
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in read_anchors(target)):
            yield link


def main() -> int:
    broken_links = [(path, link) for path in list_files(ROOT) for link in list_broken_links(path)]
    for path, link in broken_links:
        print(f"{path.relative_to(ROOT)}: the target of the link {link} does not exist", file=sys.stderr)
    return int(bool(broken_links))


if __name__ == "__main__":
    sys.exit(main())
