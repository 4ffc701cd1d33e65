#!/usr/bin/env bash
# Times each client interface against a new local cluster (docs/performance.md).
# Usage: time-interfaces.sh commit|requests|feed, after the build commands of that page.
set -euo pipefail
cd "$(dirname "$0")/.."

mode="${1:-}"
case "$mode" in
commit) cluster_flags=(--regions 2 --rtt-ms 150) ;;
requests | feed) cluster_flags=(--regions 1) ;;
*) echo "the mode is '$mode', expected commit, requests or feed" >&2 && exit 2 ;;
esac

ulimit -n "$(ulimit -Hn)"
directory="$(mktemp -d)"
target/release/kuroshio dev --data-dir "$directory" --base-port 23900 "${cluster_flags[@]}" >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster.json" ]; do kill -0 $dev_pid && sleep 0.1 || exit 1; done
KUROSHIO_TOKEN="$(jq -r .admin_token "$directory/cluster.json")"
export KUROSHIO_TOKEN
# With two regions, the last node is remote from the databases' home.
url="$(jq -r '.nodes[-1].url' "$directory/cluster.json")"

deno=(.test-tools/node_modules/.bin/deno run --allow-all --unstable-kv)
typescript_timer=sdk/typescript/build/sdk/typescript/bench/time-requests.js
kv_timer=sdk/typescript/bench/time-kv-commit.mjs
http_timer=target/release/examples/time_interfaces

run_timer() {
    case "$1/$mode" in
    rust/*) target/release/examples/time_requests "$mode" "$url" "$1" ;;
    node/*) node $typescript_timer "$mode" "$url" "$1" ;;
    node-fetch/*) node $typescript_timer "$mode" "$url" "$1" fetch ;;
    deno/*) "${deno[@]}" $typescript_timer "$mode" "$url" "$1" ;;
    http/commit) { timeout 10 $http_timer --duration-s 8 "$url/v1/databases/$1" latency || true; } | head -n 1 ;;
    http/requests) $http_timer --duration-s 1 "$url/v1/databases/$1" latency ;;
    http/feed) $http_timer "$url/v1/databases/$1" purchases 64 && $http_timer "$url/v1/databases/$1" feed 10000 ;;
    kv/requests) $http_timer --duration-s 1 --http2 "$url/kv/$1" latency ;;
    kv-deno/commit) "${deno[@]}" $kv_timer "$url/kv/$1" ;;
    kv-npm/commit) node $kv_timer "$url/kv/$1" ;;
    esac
}

timer_pids=()
for interface in ${INTERFACES:-rust http node node-fetch deno kv kv-deno kv-npm}; do
    curl -fsS -o /dev/null -H "Authorization: Bearer $KUROSHIO_TOKEN" -X PUT "$url/v1/databases/$interface" \
        -d '{"home_region": "us-east"}'
    run_timer "$interface" | sed "s/^/$(printf '%-12s' "$interface")/" &
    # Remote commits leave the machine almost idle, so all interfaces are timed during the same seconds.
    if [ "$mode" = commit ]; then timer_pids+=($!); else wait $!; fi
done
for pid in "${timer_pids[@]}"; do wait "$pid"; done
