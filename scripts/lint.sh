#!/usr/bin/env bash
# Installs and runs the formatters and linters of shell, Python and Rust. test-typescript.sh runs ESLint.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v shellcheck >/dev/null || scripts/install-debian-packages.sh shellcheck
shellcheck .ci/run scripts/*.sh

scripts/install-test-tools.sh
.test-tools/python/bin/ruff format --no-cache --check
.test-tools/python/bin/ruff check --no-cache

{ cargo fmt --version && cargo clippy --version; } >/dev/null || rustup component add rustfmt clippy
for manifest in Cargo.toml tools/kuroshio-peers/Cargo.toml; do
    cargo fmt --manifest-path "$manifest" --all --check
    cargo clippy --manifest-path "$manifest" --workspace --all-targets --locked -- -D warnings
done
