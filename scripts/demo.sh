#!/usr/bin/env bash
# Builds Kuroshio, starts three regions 150 ms apart in a temporary directory, and buys from a remote region.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-build-tools.sh
cargo build --release --package kuroshio --bin kuroshio --example purchase
release_directory=${CARGO_TARGET_DIR:-target}/release

data_directory=$(mktemp -d)
"$release_directory/kuroshio" dev --data-dir "$data_directory" --loss-percent 1 --fsync-delay-ms 8 "$@" &
dev_pid=$!
trap 'kill "$dev_pid" 2>/dev/null && wait "$dev_pid"; rm -rf "$data_directory"' EXIT
until [ -f "$data_directory/cluster.json" ]; do
  kill -0 "$dev_pid" 2>/dev/null || exit 1
  sleep 0.1
done

echo
"$release_directory/examples/purchase" "$data_directory/cluster.json"
