#!/usr/bin/env bash
# Installs and runs the formatters and linters of shell, Python, C++ and Rust, and checks the links of the documentation, the formats and the imports.
# test-typescript.sh runs ESLint.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v shellcheck >/dev/null || scripts/install-debian-packages.sh shellcheck
shellcheck .ci/run scripts/*.sh

scripts/install-test-tools.sh
.test-tools/python/bin/ruff format --no-cache --check
.test-tools/python/bin/ruff check --no-cache
.test-tools/python/bin/mypy
scripts/check-links.py
scripts/check-formats.py
scripts/check-imports.py
patch --dry-run --strip=1 --force --silent <scripts/next-version.patch

for program in clang-format clang-tidy jq; do
    command -v "$program" >/dev/null || scripts/install-debian-packages.sh "$program"
done
rocksdb_manifest=$(cargo metadata --format-version 1 --locked --filter-platform host-tuple |
    jq -r '.packages[] | select(.name == "librocksdb-sys").manifest_path')
clang-format --dry-run --Werror crates/*/src/*.cc
clang-tidy --quiet crates/*/src/*.cc -- -std=c++20 -Wall -Wextra -isystem "${rocksdb_manifest%/*}/rocksdb/include"

{ cargo fmt --version && cargo clippy --version; } >/dev/null || rustup component add rustfmt clippy
for manifest in Cargo.toml tools/kuroshio-peers/Cargo.toml; do
    cargo fmt --manifest-path "$manifest" --all --check
    # Clippy links nothing, so ROCKSDB_LIB_DIR can skip the build of RocksDB. In the target directory of other builds, a
    # change of that variable would invalidate their library.
    ROCKSDB_LIB_DIR=${ROCKSDB_LIB_DIR:-/nonexistent} cargo clippy --manifest-path "$manifest" \
        --target-dir "${CARGO_TARGET_DIR:-target}/lint" --workspace --all-targets --locked -- -D warnings
done
