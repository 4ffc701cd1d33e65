#!/usr/bin/env bash
# Runs the same transactions on etcd, PostgreSQL, Valkey and Kuroshio, one after another on
# this machine, and prints a table. journal/measurements/peer-comparison.md describes the method.
set -euo pipefail
repository="$(cd "$(dirname "$0")/.." && pwd)"

print_usage() {
    cat <<'EOF'
Usage: compare-peers.sh [OPTION VALUE]...
  --systems LIST            default: etcd,postgresql,valkey,kuroshio
  --workloads LIST          default: purchase,hot-counter; also title, or leaderboard with --systems valkey,kuroshio
  --duration-s S            measured time of each row; default: 10
  --warmup-s S              default: 2
  --key-count N             counters and items, or members; default: that of the workload file
  --purchase-rates LIST     transactions/s offered to Kuroshio, one row each; default: 300000
  --hot-counter-rates LIST  default: 500000
  --title-rates LIST        default: 80000
  --leaderboard-rates LIST  default: 100000
  --server-cpus LIST        as for taskset; default: 0-11
  --load-cpus LIST          default: 12 to the last CPU
  --data-parent DIR         where the temporary data goes, on the disk to measure; default: /var/tmp
  --base-port PORT          the first of 2,000 loopback ports; default: 23000
  --kuroshio PROGRAM        default: build target/release/kuroshio
  --etcd PROGRAM            default: that of conda-forge
  --report FILE             also write each row as a line of JSON
EOF
}

exit_with_error() {
    echo "compare-peers: $1" >&2
    exit 1
}

packages="$repository/.peers/bin"
declare -A options=(
    [systems]="etcd,postgresql,valkey,kuroshio" [workloads]="purchase,hot-counter"
    [duration-s]=10 [warmup-s]=2 [key-count]="" [purchase-rates]=300000 [hot-counter-rates]=500000
    [server-cpus]=0-11 [load-cpus]="12-$(($(nproc --all) - 1))" [data-parent]=/var/tmp [base-port]=23000
    [kuroshio]="" [etcd]="$packages/etcd" [report]="" [title-rates]=80000 [leaderboard-rates]=100000
)
while (($#)); do
    [[ "$1" != --help ]] || { print_usage && exit; }
    [[ "$1" == --?* && -v options["${1#--}"] ]] || exit_with_error "unknown option '$1'; see --help"
    (($# >= 2)) || exit_with_error "$1 has no value"
    options["${1#--}"]="$2"
    shift 2
done

# Usage: validate_option NAME REGULAR_EXPRESSION EXPECTED
validate_option() {
    [[ "${options[$1]}" =~ ^($2)$ ]] || exit_with_error "--$1 is '${options[$1]}', expected $3"
}
integer='[1-9][0-9]*' system_name='(etcd|postgresql|valkey|kuroshio)' workload_name='(purchase|hot-counter|title|leaderboard)'
validate_option systems "$system_name(,$system_name)*" "a list of $system_name"
validate_option workloads "$workload_name(,$workload_name)*" "a list of $workload_name"
validate_option warmup-s "0|$integer" "an integer of at least 0"
validate_option key-count "|$integer" "a positive integer"
for name in duration-s base-port; do validate_option $name "$integer" "a positive integer"; done
for name in purchase-rates hot-counter-rates title-rates leaderboard-rates; do
    validate_option $name "$integer(,$integer)*" "a list of positive integers"
done
for name in server-cpus load-cpus; do
    taskset -c "${options[$name]}" true 2>/dev/null ||
        exit_with_error "--$name is '${options[$name]}', expected CPUs within 0-$(($(nproc --all) - 1))"
done
[[ "$(stat -f -c %T "${options[data-parent]}")" != tmpfs ]] ||
    exit_with_error "--data-parent ${options[data-parent]} is a tmpfs, expected a disk"

package_list="etcd=3.4.16 postgresql=18.6 valkey-server=9.1.0 jq"
if [[ "$(cat "$repository/.peers/packages.txt" 2>/dev/null)" != "$package_list" ]]; then
    command -v micromamba >/dev/null || exit_with_error "micromamba is needed to install $package_list"
    rm -rf "$repository/.peers"
    # shellcheck disable=SC2086
    micromamba create --yes --quiet --prefix "$repository/.peers" --channel conda-forge $package_list >&2
    echo "$package_list" >"$repository/.peers/packages.txt"
fi
PATH="$packages:$PATH"
driver_crate="$repository/tools/kuroshio-peers"
cargo build --release --locked --manifest-path "$driver_crate/Cargo.toml" --target-dir "$driver_crate/target"
if [[ "${options[systems]}" == *kuroshio* && -z "${options[kuroshio]}" ]]; then
    (cd "$repository" && cargo build --release --locked -p kuroshio --target-dir target)
    options[kuroshio]="$repository/target/release/kuroshio"
fi

ulimit -n "$(ulimit -Hn)"
directory="$(mktemp -d "$(realpath "${options[data-parent]}")/kuroshio-peers.XXXXXX")"
chmod 711 "$directory"
data="$directory/data"
port="${options[base-port]}"
server_pids=()
stop_signal=KILL

# Usage: start_server COMMAND...
start_server() {
    taskset -c "${options[server-cpus]}" "$@" >>"$directory/servers.log" 2>&1 &
    server_pids+=($!)
}

stop_servers() {
    if ((${#server_pids[@]})); then
        { kill -s $stop_signal "${server_pids[@]}" || true; wait "${server_pids[@]}" || true; } 2>/dev/null
    fi
    server_pids=()
    rm -rf "$data"
}

clean_up() {
    local exit_code=$?
    stop_servers
    if ((exit_code)) && [[ -s "$directory/servers.log" ]]; then tail -n 20 "$directory/servers.log" >&2; fi
    rm -rf "$directory"
}
trap clean_up EXIT

# Usage: wait_until COMMAND...
wait_until() {
    local deadline=$((SECONDS + 60)) pid
    until "$@" 2>/dev/null; do
        for pid in "${server_pids[@]}"; do kill -0 "$pid" 2>/dev/null || exit_with_error "server $pid exited"; done
        ((SECONDS < deadline)) || exit_with_error "'$*' did not succeed within 60 s"
        sleep 0.1
    done
}

# Usage: record_row LABEL NOTE <REPORT
record_row() {
    jq -c --arg workload "$workload" --arg system "$system" --arg name "$1" --arg note "$2" \
        '{$workload, $system, $name, $note, commit_ms: (.commit_ms // .local_commit_ms),
          read_ms: .local_read_ms,
          committed_per_s: (.completed_per_s // .committed_per_s),
          server_cpu_us_per_transaction, unknown_count: (.unknown_count // 0)}' >>"$directory/rows.json"
}

# Usage: measure_peer LABEL NOTE DRIVER_ARGUMENT...
measure_peer() {
    echo "[${SECONDS} s] $workload: $1" >&2
    taskset -c "${options[load-cpus]}" "$driver_crate/target/release/kuroshio-peers" --workload "$workload" \
        --key-count "$key_count" --warmup-s "${options[warmup-s]}" --duration-s "${options[duration-s]}" \
        --server-pids "$(IFS=, && echo "${server_pids[*]}")" "${@:3}" | record_row "$1" "$2"
}

# Sets leader_address.
find_etcd_leader() {
    for leader_address in 127.0.0.1:{$port,$((port + 1)),$((port + 2))}; do
        [[ "$(curl -s --noproxy '*' "http://$leader_address/metrics")" != *$'\netcd_server_is_leader 1'* ]] || return 0
    done
    return 1
}

run_etcd() {
    local members="" index version tuning=() session_count=64
    stop_signal=KILL
    version="$("${options[etcd]}" --version | sed -n 's/^etcd Version: //p')"
    # etcd 3.4 copies its write buffer for every Txn, so a small buffer raises its rate (journal/measurements/peers.md).
    [[ "$version" != 3.4.* ]] || tuning=(--backend-batch-limit 1000)
    for index in 0 1 2; do members+=",member$index=http://127.0.0.1:$((port + 10 + index))"; done
    for index in 0 1 2; do
        local client_url="http://127.0.0.1:$((port + index))" peer_url="http://127.0.0.1:$((port + 10 + index))"
        start_server env GOGC=400 "${options[etcd]}" --name "member$index" --data-dir "$data/$index" \
            --listen-client-urls "$client_url" --advertise-client-urls "$client_url" \
            --listen-peer-urls "$peer_url" --initial-advertise-peer-urls "$peer_url" \
            --initial-cluster "${members#,}" --quota-backend-bytes $((8 << 30)) --logger zap --log-level error \
            "${tuning[@]}"
    done
    wait_until find_etcd_leader
    # On one key, a second session only adds conflicts.
    [[ $workload != hot-counter ]] || session_count=1
    [[ $workload != title ]] || session_count=512
    measure_peer "etcd $version, compare-and-swap" "" \
        --system etcd-cas --address "$leader_address" --session-count $session_count
    [[ $workload != title ]] || return 0
    measure_peer "etcd $version, version as counter" "weaker: counts by 1 only" \
        --system etcd-version --address "$leader_address" --session-count 2048 --skip-preload
}

has_postgresql_quorum() {
    [[ "$(psql -XAt -h 127.0.0.1 -p "$port" -U postgres \
        -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'")" == 2 ]]
}

run_postgresql() {
    local programs="$packages" as_user=(env -C "$data") index session_count=128
    # An immediate shutdown, which also ends the child processes.
    stop_signal=QUIT
    if ((EUID == 0)); then
        # PostgreSQL refuses to run as root, and `nobody` may be unable to read the repository.
        as_user+=(setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups)
        chown nobody "$data"
        if ! "${as_user[@]}" test -x "$programs/postgres"; then
            [[ -d "$directory/packages" ]] || cp -a "$repository/.peers" "$directory/packages"
            programs="$directory/packages/bin"
        fi
    fi
    "${as_user[@]}" "$programs/initdb" -D 0 -U postgres --auth trust --no-locale --no-sync --no-data-checksums \
        >>"$directory/servers.log" 2>&1
    cat >>"$data/0/postgresql.conf" <<EOF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 200
shared_buffers = 4GB
max_wal_size = 16GB
checkpoint_timeout = 30min
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (*)'
primary_conninfo = 'host=127.0.0.1 port=$port user=postgres'
wal_keep_size = 2GB
EOF
    for index in 1 2; do
        cp -a "$data/0" "$data/$index"
        "${as_user[@]}" touch "$index/standby.signal"
    done
    start_server "${as_user[@]}" "$programs/postgres" -D 0 -p "$port"
    wait_until pg_isready -q -h 127.0.0.1 -p "$port" -U postgres
    for index in 1 2; do start_server "${as_user[@]}" "$programs/postgres" -D $index -p $((port + index)); done
    wait_until has_postgresql_quorum
    # On one row, a second session only waits for the row lock.
    [[ $workload != hot-counter ]] || session_count=1
    measure_peer "PostgreSQL $(postgres --version | cut -d ' ' -f 3)" "" \
        --system postgresql --address "127.0.0.1:$port" --session-count $session_count
}

# A replica acknowledges a sync only after it has written its initial append-only file.
has_valkey_replicas() {
    [[ "$(printf 'SET ready 1\nWAITAOF 1 2 500\n' | valkey-cli -h 127.0.0.1 -p "$port" | xargs)" == "OK 1 2" ]]
}

run_valkey() {
    local index replication=()
    stop_signal=KILL
    for index in 0 1 2; do
        mkdir "$data/$index"
        start_server valkey-server --bind 127.0.0.1 --port $((port + index)) --dir "$data/$index" --save '' \
            --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 \
            --client-output-buffer-limit 'replica 0 0 0' "${replication[@]}"
        replication=(--replicaof 127.0.0.1 "$port")
    done
    wait_until has_valkey_replicas
    measure_peer "Valkey $(valkey-server --version | sed 's/.* v=\([^ ]*\).*/\1/'), pipelined" \
        "weaker: writes are visible before they are durable" \
        --system valkey --address "127.0.0.1:$port" --session-count 64 --batch-size 32
}

run_kuroshio() {
    local rate
    stop_signal=TERM
    # One region has only local clients, and the peers have no subscribers.
    sed -e 's/^remote_fraction = .*/remote_fraction = 0.0/' \
        -e "s/^key_count = .*/key_count = $key_count/" -e '/^\[watch]/,$d' \
        "$repository/workloads/$workload.toml" >"$directory/workload.toml"
    for rate in ${options[$workload-rates]//,/ }; do
        echo "[${SECONDS} s] $workload: Kuroshio at $rate/s" >&2
        start_server "${options[kuroshio]}" dev --data-dir "$data" --regions 1 --base-port "$port"
        wait_until test -f "$data/cluster.json"
        taskset -c "${options[load-cpus]}" "${options[kuroshio]}" bench --cluster "$data/cluster.json" \
            --workload "$directory/workload.toml" --rate "$rate" --warmup-s "${options[warmup-s]}" \
            --duration-s "${options[duration-s]}" --report "$data/report.json" >>"$directory/servers.log"
        record_row "Kuroshio, $rate/s offered" "" <"$data/report.json"
        stop_servers
    done
}

for workload in ${options[workloads]//,/ }; do
    key_count="${options[key-count]:-$(sed -n 's/^key_count = //p' "$repository/workloads/$workload.toml")}"
    [[ $workload != hot-counter ]] || key_count=1
    for system in ${options[systems]//,/ }; do
        mkdir "$data"
        : >"$directory/servers.log"
        "run_$system"
        stop_servers
    done
done
echo "[${SECONDS} s] every counter was verified" >&2

[[ -z "${options[report]}" ]] || cp "$directory/rows.json" "${options[report]}"
echo "$(sed -n '/^model name/{s/.*: //p;q}' /proc/cpuinfo); servers on CPUs ${options[server-cpus]}, load on" \
    "${options[load-cpus]}; ${options[duration-s]} s a row"
echo "Ratios compare Kuroshio's fastest row with each row; above 1, Kuroshio is better."
echo
jq -rs '
    def format_number: if . == null then "-" elif . >= 100 then round else (. * 100 | round) / 100 end;
    def divide_by($divisor): if . and ($divisor // 0) > 0 then . / $divisor else null end;
    ["Workload", "System", "Commits/s", "p50 ms", "p99 ms", "CPU us/commit", "Rate ratio", "CPU ratio", "Note"],
    [range(9) | "---"],
    (. as $rows | .[] | . as $row
        | ($rows | map(select(.system == "kuroshio" and .workload == $row.workload)) | max_by(.committed_per_s)) as $best
        | [.workload, .name,
           (.committed_per_s, .commit_ms.p50, .commit_ms.p99, .server_cpu_us_per_transaction,
            ($best.committed_per_s | divide_by($row.committed_per_s)),
            (.server_cpu_us_per_transaction | divide_by($best.server_cpu_us_per_transaction)) | format_number),
           if .unknown_count > 0 then "overloaded: \(.unknown_count) without an outcome" else .note end])
    | @tsv' "$directory/rows.json" |
    awk -F '\t' '{ printf "| %-11s | %-34s | %9s | %8s | %8s | %13s | %10s | %9s | %s |\n", $1, $2, $3, $4, $5, $6, $7, $8, $9 }'
