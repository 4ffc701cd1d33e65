#!/usr/bin/env bash
# Loads a new local cluster from one process per SDK, and prints the latency and the CPU time per call on both sides
# (docs/performance.md). Linux only.
# Usage: time-sdk-load.sh CLIENT:WORKLOAD:RATE..., after the build commands of that page. CLIENT is rust, node,
# node-fetch or deno. WORKLOAD is purchase, read, or the size in bytes of a written value.
set -euo pipefail
cd "$(dirname "$0")/.."

program_directory="${PROGRAM_DIRECTORY:-target/release}"
generator=sdk/typescript/build/sdk/typescript/bench/generate-load.js

ulimit -n "$(ulimit -Hn)"
directory="$(mktemp -d)"
"$program_directory/kuroshio" dev --data-dir "$directory" --base-port "${BASE_PORT:-23900}" \
    --regions "${REGION_COUNT:-1}" >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait $dev_pid; rm -rf "$directory"' EXIT
until [ -f "$directory/cluster.json" ]; do kill -0 $dev_pid && sleep 0.1 || exit 1; done
KUROSHIO_TOKEN="$(jq -r .admin_token "$directory/cluster.json")"
export KUROSHIO_TOKEN
# With several regions, the last one is remote from the databases' home.
urls="$(jq -r '.regions[-1] as $region | [.nodes[] | select(.region == $region).url] | join(",")' "$directory/cluster.json")"
mapfile -t stat_paths < <(jq -r '.nodes[] | "/proc/\(.pid)/stat"' "$directory/cluster.json")

# Prints the sum of two fields of /proc/PID/stat files, in microseconds.
sum_cpu_us() {
    awk -v field="$1" -v hz="$(getconf CLK_TCK)" '{ sum += $field + $(field + 1) } END { printf "%.0f", sum * 1e6 / hz }' "${@:2}"
}

# Prints "ready", the generator's result, and its CPU time, which includes its start.
run_generator() {
    local shell_pid=$BASHPID
    case "$1" in
    rust) "$program_directory/examples/generate_load" "${@:2}" ;;
    node) node $generator "${@:2}" ;;
    node-fetch) node $generator "${@:2}" fetch ;;
    deno) .test-tools/node_modules/.bin/deno run --allow-all $generator "${@:2}" ;;
    *) echo "the client is '$1', expected rust, node, node-fetch or deno" >&2 && exit 2 ;;
    esac
    echo "$(sum_cpu_us 16 "/proc/$shell_pid/stat") "
}

run_count=0
for run in "$@"; do
    IFS=: read -r client workload rate <<<"$run"
    database="load-$((++run_count))"
    curl -fsS -o /dev/null -H "Authorization: Bearer $KUROSHIO_TOKEN" -X PUT "${urls%%,*}/v1/databases/$database" \
        -d '{"home_region": "us-east"}'
    run_generator "$client" "$workload" "$rate" "${DURATION_S:-10}" "$database" "$urls" | {
        read -r _
        start_us="$(sum_cpu_us 14 "${stat_paths[@]}")"
        read -r call_count calls_per_s p50_ms p99_ms
        server_us=$(($(sum_cpu_us 14 "${stat_paths[@]}") - start_us))
        read -r client_us
        echo "$run $calls_per_s/s, p50 $p50_ms ms, p99 $p99_ms ms," \
            "server $((server_us / call_count)) µs, client $((client_us / call_count)) µs"
    }
done
