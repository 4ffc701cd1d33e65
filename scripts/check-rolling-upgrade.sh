#!/usr/bin/env bash
# Builds a copy of the sources with next-version.patch, and tests the upgrade to it and the downgrade under load.
set -euo pipefail
cd "$(dirname "$0")/.."
work_directory=$PWD/target/next-version

rm -rf "$work_directory/sources"
mkdir -p "$work_directory/sources"
cp -r Cargo.toml Cargo.lock regions.toml crates deploy docs tools workloads "$work_directory/sources"
patch --strip=1 --force --silent --directory="$work_directory/sources" <scripts/next-version.patch
cargo build --locked --manifest-path "$work_directory/sources/Cargo.toml" --package kuroshio --target-dir "$work_directory"
KUROSHIO_NEXT_PROGRAM=$work_directory/debug/kuroshio cargo test --workspace --locked --test operations -- --ignored upgrade::
