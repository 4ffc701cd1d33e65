#!/usr/bin/env bash
# Installs the tools, then runs the formatters, the linters and every test. Ends with each stage's result and duration.
set -euo pipefail
cd "$(dirname "$0")/.."

# Another value gives the property tests other cases.
export PROPTEST_RNG_SEED=${PROPTEST_RNG_SEED:-1}
program=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}/debug/kuroshio")
log_directory=$(mktemp -d)
trap 'rm -rf "$log_directory"' EXIT
declare -A background_pids=()
exit_code=0

# Usage: measure_stage NAME COMMAND...
measure_stage() {
    local start_s=$SECONDS result=passed
    "${@:2}" || result=FAILED
    printf '%-20s %s in %4d s\n' "$1" "$result" "$((SECONDS - start_s))" | tee -a "$log_directory/summary"
    [[ $result == passed ]]
}

# Usage: run_stage NAME COMMAND... A failure does not prevent later stages.
run_stage() {
    measure_stage "$@" || exit_code=1
}

# Like run_stage, but in the background. It prints the output when the stage ends.
start_stage() {
    (
        trap 'flock "$log_directory" cat "$log_path"' EXIT
        log_path=$log_directory/$1.log
        # A background command would otherwise ignore Ctrl-C.
        measure_stage "$1" env --default-signal=INT,QUIT "${@:2}" &>"$log_path" || exit 1
    ) &
    background_pids[$1]=$!
}

# Usage: wait_for_stages NAME...
wait_for_stages() {
    local name
    for name in "$@"; do
        wait "${background_pids[$name]}" || exit_code=1
        unset "background_pids[$name]"
    done
}

scripts/install-build-tools.sh
scripts/install-browser.sh
scripts/install-load-balancers.sh
scripts/install-test-tools.sh
cargo nextest show-config version &>/dev/null || cargo install --locked cargo-nextest@0.9.143
# A stage with idle priority must not hold the lock of cargo's package cache for a download.
cargo fetch --locked --target host-tuple

# These have no timeouts, so they use only the CPU time that the other stages leave.
start_stage lint chrt --idle 0 scripts/lint.sh
start_stage planted-bugs chrt --idle 0 scripts/check-planted-bugs.sh
KUROSHIO_URL='' start_stage rust-packages chrt --idle 0 scripts/test-rust-packages.sh

run_stage known-issues scripts/run-known-issues.py --check-list
if measure_stage build cargo test --workspace --locked --no-run; then
    # Like the exclusive group of .config/nextest.toml, it permits no refusal, so nothing else may take its CPU time.
    backlog_test=build/sdk/typescript/test/backlogs.test.js
    KUROSHIO_PROGRAM=$program KUROSHIO_SKIPPED_TEST=$backlog_test start_stage typescript scripts/test-typescript.sh
    # A small machine has too few cores for the clusters of two stages.
    (($(nproc) >= 24)) || wait_for_stages typescript
    run_stage rust-tests cargo nextest run --workspace --locked --filterset 'not group(exclusive)'
    run_stage doctests cargo test --workspace --locked --no-fail-fast --doc
    KUROSHIO_PROGRAM=$program run_stage generated-clients scripts/test-generated-clients.sh
    wait_for_stages "${!background_pids[@]}"
    run_stage exclusive-tests cargo nextest run --workspace --locked --filterset 'group(exclusive)'
    KUROSHIO_PROGRAM=$program run_stage exclusive-typescript env --chdir=sdk/typescript node --test --test-reporter=spec "$backlog_test"
else
    exit_code=1
    wait_for_stages "${!background_pids[@]}"
fi

echo "All stages took $SECONDS s:"
cat "$log_directory/summary"
exit "$exit_code"
