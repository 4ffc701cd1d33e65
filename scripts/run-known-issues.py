#!/usr/bin/env python3
"""Runs the tests of the known issues, which are expected to fail. It needs root, for namespaces and mounts.

A test exits with 1 if its bug shows, with 0 if it does not, and with 2 if its setup failed. Many depend on timing, so
scripts/test.sh runs only --check-list. Run `cargo build --release`, scripts/install-test-tools.sh, and
`npm ci && npm run build` in sdk/typescript first. KUROSHIO_BINARY overrides the program.
Some tests need builds of earlier releases in KUROSHIO_3FEA47D4_BINARY, KUROSHIO_08BA9A9B_BINARY and KUROSHIO_RELEASED_BINARY (26ebd78).
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TEST_DIRECTORY = ROOT / "tests/known-issues"
LIST_PATHS = [
    ROOT / "docs" / name for name in ("operating/known-issues.md", "operating/upgrades.md", "concepts/limits.md")
]
INTERPRETERS = {".py": sys.executable, ".mjs": "node"}
ISOLATION_COMMAND = [
    *[
        "timeout",
        "--signal=KILL",
        "600",
        "unshare",
        "--net",
        "--mount",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "sh",
        "-c",
    ],
    'ip link set lo up || exit 2; "$@"; exit $?',
    "sh",
]
# Python and Node.js also exit with 1 after an uncaught exception.
UNCAUGHT_EXCEPTION = re.compile(rb"^(Traceback \(most recent call last\)|Node\.js v\d)", re.MULTILINE)
EXPECTED_RESULT = "expected failure"


def list_tests() -> list[Path]:
    """Returns the tests, whose names have a hyphen, unlike their harnesses. The lists must link exactly those."""
    file_names = {path.name for path in TEST_DIRECTORY.glob("*-*.*")}
    linked_names = set(re.findall(r"/tests/known-issues/([^)]+)\)", "".join(map(Path.read_text, LIST_PATHS))))
    if file_names != linked_names:
        sys.exit(
            f"{[path.name for path in LIST_PATHS]} and {TEST_DIRECTORY} differ in {sorted(file_names ^ linked_names)}"
        )
    return [TEST_DIRECTORY / name for name in sorted(file_names)]


def run_test(path: Path) -> str:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as temporary_directory:
        environment = os.environ | {
            "BASE_PORT": "26000",
            "CARGO_NET_OFFLINE": "true",
            "KUROSHIO_BINARY": str(Path(os.environ.get("KUROSHIO_BINARY", ROOT / "target/release/kuroshio")).resolve()),
            "KUROSHIO_CHECKOUT": str(ROOT),
            "PATH": f"{ROOT}/.test-tools/node_modules/deno:{os.environ['PATH']}",
            "PYTHONDONTWRITEBYTECODE": "1",
            "TMPDIR": temporary_directory,
        }
        command = [*ISOLATION_COMMAND, INTERPRETERS[path.suffix], str(path)]
        process = subprocess.run(
            command, check=False, cwd=ROOT, env=environment, stdin=subprocess.DEVNULL, capture_output=True
        )
    has_shown_bug = process.returncode == 1 and not UNCAUGHT_EXCEPTION.search(process.stderr)
    result = EXPECTED_RESULT if has_shown_bug else "ERROR" if process.returncode else "UNEXPECTED SUCCESS"
    print(f"{result}: {path.stem}", flush=True)
    if result == "ERROR":
        print((process.stdout + process.stderr).decode(errors="replace")[-1000:], flush=True)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=[""], help="parts of the tests' names; all tests by default")
    parser.add_argument(
        "--check-list", action="store_true", help="only compare the list of known issues with the tests"
    )
    parser.add_argument("--jobs", type=int, default=4, help="the tests that run at the same time")
    arguments = parser.parse_args()
    paths = [path for path in list_tests() if any(pattern in path.stem for pattern in arguments.patterns)]
    if arguments.check_list:
        return 0
    if not paths:
        parser.error(f"no test matches {arguments.patterns}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        return int(set(executor.map(run_test, paths)) != {EXPECTED_RESULT})


if __name__ == "__main__":
    sys.exit(main())
