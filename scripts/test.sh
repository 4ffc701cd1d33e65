#!/usr/bin/env bash
# Installs the tools, then runs the formatters, the linters and every test.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-build-tools.sh
scripts/install-browser.sh
scripts/lint.sh
scripts/run-known-issues.py --check-list
# A test of the `kuroshio` package starts a whole cluster, so few run at a time.
cargo test --workspace --locked --no-fail-fast -- --test-threads "$((($(nproc) + 3) / 4))"
KUROSHIO_PROGRAM=$(realpath "${CARGO_TARGET_DIR:-target}/debug/kuroshio") scripts/test-typescript.sh
KUROSHIO_URL='' scripts/test-rust-packages.sh
scripts/check-planted-bugs.sh
