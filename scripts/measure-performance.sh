#!/usr/bin/env bash
# Runs the scenarios of journal/measurements/earlier-performance.md, each on a new cluster, and prints their summaries.
set -euo pipefail
repository="$(cd "$(dirname "$0")/.." && pwd)"

print_usage() {
    cat <<'EOF'
Usage: measure-performance.sh PROGRAM SCENARIO... [-- BENCH_FLAG...]

PROGRAM is a release build of kuroshio. It runs both the servers and the load. The script needs jq and curl.

Scenarios on 9 regions, with an 8 ms disk and 1% loss unless the name says otherwise:
  headline                     arcade.toml at 100,000/s, with each tenant's latency and the quantile curve
  full-size-no-loss            the same without loss
  reduced                      the headline with a tenth of the databases, like all of the next three lines
  no-loss, high-loss, bursts   0% loss; 3% loss; 1% loss in outages of 20 ms
  kill, pause                  SIGKILL, or SIGSTOP for 2 s, to the hot database's leader
  mix                          250,000/s
  large-values                 large-values.toml
Scenarios on 1 region, with the servers on 3/8 of the CPUs (at least one) and the load on the others:
  purchase                     purchase.toml at 300,000/s, with no added disk delay
  sustained-purchase           the same at 400,000/s for 5 minutes; its verification takes about as long again
  hot-counter                  hot-counter.toml at 500,000/s, with an 8 ms disk

A BENCH_FLAG replaces the scenario's --rate, --warmup-s or --duration-s, or sets --seed or --threads.
Environment: NODE_SETTINGS (lines for every node.toml), BASE_PORT (default 29000; 2,000 ports are used),
TMPDIR (default /var/tmp; on the disk to measure), REPORT_DIRECTORY (receives SCENARIO.json).

Latencies are p50/p99/p99.9/max in ms, minus the RTT for remote requests. `steal` is the CPU time in seconds that a
hypervisor withheld from the start of the measurement to the end of the verification.
EOF
}

exit_with_error() {
    echo "measure-performance: $1" >&2
    exit 1
}

[[ "${1:-}" != --help ]] || { print_usage && exit; }
(($# >= 2)) || exit_with_error "expected PROGRAM and at least one SCENARIO; see --help"
program="$(command -v "$1")" || exit_with_error "PROGRAM is '$1', expected an executable file"
shift
scenarios=()
while (($#)) && [[ $1 != -- ]]; do scenarios+=("$1") && shift; done
extra_bench_flags=("${@:2}")

# Usage: configure_scenario NAME
configure_scenario() {
    local loss_percent=1 loss_burst_ms=0 fsync_delay_ms=8 region_count=9
    workload=arcade fault="" server_prefix=() load_prefix=()
    declare -gA bench_options=([--rate]=100000 [--warmup-s]=3 [--duration-s]=6 [--request-timeout-s]=10)
    workload_edit='s/^(database_count = [0-9]+)[0-9]$/\1/'
    case "$1" in
    headline | full-size-no-loss)
        workload_edit="" bench_options+=([--warmup-s]=5 [--duration-s]=20)
        [[ $1 == headline ]] || loss_percent=0
        ;;
    reduced) ;;
    no-loss) loss_percent=0 ;;
    high-loss) loss_percent=3 ;;
    bursts) loss_burst_ms=20 ;;
    # The hot database has only local clients here, because replies in flight to other regions would fill its gap.
    kill | pause) fault=$1 workload_edit+=';s/^remote_fraction = 0.89$/remote_fraction = 0.0/' ;;
    mix) bench_options[--rate]=250000 ;;
    large-values) workload=$1 workload_edit="" bench_options[--rate]=300 ;;
    purchase | sustained-purchase | hot-counter)
        workload=${1#sustained-} workload_edit='s/^remote_fraction = .*/remote_fraction = 0.0/' region_count=1
        local cpu_count server_cpu_count
        cpu_count="$(nproc --all)" server_cpu_count=$(((3 * cpu_count + 7) / 8))
        server_prefix=(taskset -c "0-$((server_cpu_count - 1))")
        load_prefix=(taskset -c "$server_cpu_count-$((cpu_count - 1))")
        bench_options+=([--rate]=500000 [--duration-s]=10)
        [[ $1 == hot-counter ]] || { fsync_delay_ms=0 && bench_options[--rate]=300000; }
        [[ $1 != sustained-purchase ]] || bench_options+=([--rate]=400000 [--warmup-s]=10 [--duration-s]=300)
        ;;
    *) exit_with_error "unknown scenario '$1'; see --help" ;;
    esac
    dev_flags=(--regions "$region_count" --rtt-matrix "$repository/regions.toml" --loss-percent "$loss_percent"
        --loss-burst-ms "$loss_burst_ms" --fsync-delay-ms "$fsync_delay_ms" --base-port "${BASE_PORT:-29000}"
        --set "${NODE_SETTINGS:-}")
    local index
    for ((index = 0; index < ${#extra_bench_flags[@]}; index += 2)); do
        bench_options[${extra_bench_flags[index]}]="${extra_bench_flags[index + 1]:-}"
    done
}
for scenario in "${scenarios[@]}"; do configure_scenario "$scenario"; done

ulimit -n "$(ulimit -Hn)"
directory="$(mktemp -d "${TMPDIR:-/var/tmp}/kuroshio-performance.XXXXXX")"
data="$directory/data"

stop_processes() {
    local pid
    for pid in $(jobs -p); do kill "$pid" 2>/dev/null || true; done
    wait
    rm -rf "$data"
}
trap 'stop_processes; rm -rf "$directory"' EXIT

# Usage: wait_until PID COMMAND...
# Fails if the process PID ends before COMMAND succeeds.
wait_until() {
    until "${@:2}"; do
        kill -0 "$1" 2>/dev/null || return 1
        sleep 0.1
    done
}

count_elections() {
    cat "$data"/nodes/*/node.log | grep -c 'became the leader'
}

get_steal_ticks() {
    awk 'NR == 1 { print $9 }' /proc/stat
}

# Prints the process id of the node that leads the shard with the most bundles.
find_hot_leader() {
    jq -r '.nodes[] | "\(.pid) \(.url)"' "$data/cluster.json" | {
        while read -r pid url; do
            curl -sf --noproxy '*' "$url/metrics" |
                awk -v pid="$pid" '/^kuroshio_pipeline_durable_bundles_total/ { print $2, pid }' &
        done
        wait
    } | sort -g | awk 'END { print $2 }'
}

inject_fault() {
    local pid
    pid="$(find_hot_leader)"
    sleep 1
    if [[ $fault == kill ]]; then
        kill -KILL "$pid"
    else
        kill -STOP "$pid" && sleep 2 && kill -CONT "$pid"
    fi
}

# Usage: print_summary SUFFIX
print_summary() {
    jq -r --arg scenario "$scenario" --arg fault "$fault" --arg suffix "$1" '
        def format_number: if . == null then "-" elif . >= 100 then round else (. * 10 | round) / 10 end;
        def format_latency: [.p50, .p99, .p999, .max | format_number] | join("/");
        def format_commits:
            if .remote_commit_excess_ms.count > 0 then .remote_commit_excess_ms else .local_commit_ms end | format_latency;
        def format_reads: .remote_read_excess_ms | if .count > 0 then " read \(format_latency)" else "" end;
        "\($scenario) \(.completed_per_s | round)/s commit \(format_commits)"
            + if $fault == "" then "\(format_reads) cpu \(.server_cpu_us_per_transaction | format_number)"
              else " gap \(.tenants.season_counter.max_commit_gap_ms | format_number)" end
            + " send \(.send_delay_ms.p99 | format_number) violations \(.violation_count)"
            + " unknown \(.unknown_count + .warmup_unknown_count) \($suffix)",
        (.violations[:1][] | " \(.)"),
        (select($scenario == "headline")
            | (.tenants | to_entries[] | " \(.key) \(.value | format_commits)"),
              " curve \([.quantile_curves.remote_commit_excess_ms | .[range(0; length; 2)][1] | format_number] | join(","))")
        ' "$directory/report.json"
}

# Sets exit_code to 1 if the benchmark fails or cannot verify every answer.
run_scenario() {
    local bench_flags=() name bench_pid bench_exit_code=0 election_count steal_ticks
    sed -E "$workload_edit" "$repository/workloads/$workload.toml" >"$directory/workload.toml"
    rm -f "$directory/report.json"
    : >"$directory/bench.log"
    "${server_prefix[@]}" "$program" dev --data-dir "$data" "${dev_flags[@]}" >"$directory/dev.log" 2>&1 &
    wait_until $! test -f "$data/cluster.json" || exit_with_error "$(tail -n 3 "$directory/dev.log")"
    for name in "${!bench_options[@]}"; do bench_flags+=("$name" "${bench_options[$name]}"); done
    "${load_prefix[@]}" "$program" bench --cluster "$data/cluster.json" --workload "$directory/workload.toml" \
        --report "$directory/report.json" "${bench_flags[@]}" >>"$directory/bench.log" 2>&1 &
    bench_pid=$!
    if wait_until $bench_pid grep -q measuring "$directory/bench.log"; then
        election_count="$(count_elections)" steal_ticks="$(get_steal_ticks)"
        [[ -z $fault ]] || inject_fault
    fi
    wait $bench_pid || bench_exit_code=$?
    if [[ -f "$directory/report.json" ]]; then
        steal_ticks=$(($(get_steal_ticks) - steal_ticks))
        print_summary "elections $(($(count_elections) - election_count)) steal $((steal_ticks / $(getconf CLK_TCK)))"
        [[ -z "${REPORT_DIRECTORY:-}" ]] || install -D -m 644 "$directory/report.json" "$REPORT_DIRECTORY/$scenario.json"
    fi
    if ((bench_exit_code)); then
        echo "$scenario FAILED with exit code $bench_exit_code: $(tail -n 1 "$directory/bench.log")"
        exit_code=1
    fi
    stop_processes
    # Otherwise the write-back of this scenario would delay the fsyncs of the next.
    sync --file-system "$directory"
}

exit_code=0
for scenario in "${scenarios[@]}"; do
    configure_scenario "$scenario"
    run_scenario
done
exit $exit_code
