#!/usr/bin/env bash
# Tests a rolling upgrade, a downgrade and the finalization under load.
#
# Usage: check-rolling-upgrade.sh [PREVIOUS_PROGRAM]
# With a build of the previous release, it tests the upgrade from that, and the migration beside a running node of it.
# Otherwise it builds a copy of the sources with next-version.patch, and tests the upgrade to that.
set -euo pipefail
previous_program=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
if [[ -n $previous_program ]]; then
  export KUROSHIO_PREVIOUS_PROGRAM=$previous_program
  exec cargo test --workspace --locked --test operations -- --ignored ::previous_release_
fi
work_directory=$PWD/target/next-version

rm -rf "$work_directory/sources"
mkdir -p "$work_directory/sources"
cp -r Cargo.toml Cargo.lock regions.toml crates deploy docs tools workloads "$work_directory/sources"
patch --strip=1 --force --silent --directory="$work_directory/sources" <scripts/next-version.patch
cargo build --locked --manifest-path "$work_directory/sources/Cargo.toml" --package kuroshio --target-dir "$work_directory"
KUROSHIO_NEXT_PROGRAM=$work_directory/debug/kuroshio cargo test --workspace --locked --test operations -- --ignored upgrade::next_build_
