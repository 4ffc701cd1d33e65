#!/usr/bin/env bash
# Installs the tools, then runs the formatters, the linters and every test.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-build-tools.sh
scripts/install-browser.sh
scripts/lint.sh
scripts/run-known-issues.py --check-list
# Another value gives the property tests other cases.
export PROPTEST_RNG_SEED=${PROPTEST_RNG_SEED:-1}
# These permit no refusal or election under a high load, so other tests must not take their CPU time.
exclusive_tests=(backlogs:: _40000_speculated_bundles killed_leader_loses hot_counter_is_exact)
# A test of the `kuroshio` package starts a whole cluster, so few run at a time.
cargo test --workspace --locked --no-fail-fast -- --test-threads "$((($(nproc) + 3) / 4))" "${exclusive_tests[@]/#/--skip=}"
cargo test --workspace --locked --no-fail-fast --tests -- --test-threads 1 "${exclusive_tests[@]}"
program=$(realpath "${CARGO_TARGET_DIR:-target}/debug/kuroshio")
KUROSHIO_PROGRAM=$program scripts/test-typescript.sh
KUROSHIO_PROGRAM=$program scripts/test-generated-clients.sh
KUROSHIO_URL='' scripts/test-rust-packages.sh
scripts/check-planted-bugs.sh
