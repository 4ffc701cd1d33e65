#!/usr/bin/env bash
# Shows that the simulator can fail: plants each bug in a copy of the sources, and requires a seed that reports the
# violation which the patch names. A bug that no seed reaches names a package whose tests must fail instead.
# The working tree is never modified.
#
# Usage: check-planted-bugs.sh [--dry-run] [PATCH...]
# --dry-run only verifies that every patch applies. THREAD_COUNT and SEED_COUNT override the defaults below.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
thread_count=${THREAD_COUNT:-$(nproc)}
seed_count=${SEED_COUNT:-20000}
# The search ends with the first round of seeds that reports the expected violation. Most bugs fail an early seed, so
# the rounds start small and grow.
min_round_seed_count=16
max_round_seed_count=250

is_dry_run=false
if [[ ${1:-} == --dry-run ]]; then
  is_dry_run=true
  shift
fi
(($# > 0)) || set -- "$root"/tools/kuroshio-sim/planted-bugs/*.patch
mapfile -t patches < <(realpath "$@")

work_directory=$root/target/planted-bugs

apply_patch() {
  patch --strip=1 --force --silent --ignore-whitespace --no-backup-if-mismatch --reject-file=- "$@"
}

# Prints the first failed seed whose message matches the pattern $1.
find_violation() {
  local first_seed round_seed_count report
  for ((first_seed = 0; first_seed < seed_count; first_seed += round_seed_count)); do
    round_seed_count=$((first_seed + min_round_seed_count))
    ((round_seed_count <= max_round_seed_count)) || round_seed_count=$max_round_seed_count
    report=$(./kuroshio-sim --seed "$first_seed" --count "$round_seed_count" --threads "$thread_count" \
      --max-failures "$round_seed_count" 2>&1) || true
    grep --extended-regexp --max-count=1 "^seed [0-9]+ failed at [^:]*: ($1)" <<<"$report" && return
  done
  return 1
}

for patch_file in "${patches[@]}"; do
  if ! apply_patch --dry-run --directory="$root" --input="$patch_file"; then
    echo "$patch_file no longer applies; plant the same bug in the current code" >&2
    exit 1
  fi
done
if $is_dry_run; then exit; fi

# Runs cargo for the calling worker.
run_cargo() {
  RUSTFLAGS=--allow=warnings CARGO_INCREMENTAL=1 CARGO_PROFILE_SIMULATION_DEBUG=0 \
    cargo "$@" --quiet --profile simulation --target-dir "$target_directory"
}

# Checks the patches that no other worker has taken, in the copy of the sources with the number $1.
run_worker() {
  # A fixed path lets cargo reuse the compiled dependencies.
  local source_directory=$work_directory/sources/$1 target_directory=$work_directory/target-$1
  local exit_code=0 patch_file name expected package violation
  mkdir "$source_directory"
  cp -r "$root"/{Cargo.toml,Cargo.lock,crates,tools} "$source_directory"
  cd "$source_directory"
  for patch_file in "${patches[@]}"; do
    name=$(basename "$patch_file" .patch)
    mkdir "../$name.lock" 2>/dev/null || continue
    expected=$(sed -n 's/^Expected violation: //p' "$patch_file")
    package=$(sed -n 's/^Expected test failure: //p' "$patch_file")
    apply_patch --input="$patch_file"
    if [[ -n $package ]]; then
      violation=$(run_cargo test --package "$package" 2>&1 | grep --only-matching '^---- [^ ]*' | head -n 1) || true
    else
      run_cargo build --package kuroshio-sim
      mv "$target_directory/simulation/kuroshio-sim" .
      violation=$(find_violation "${expected:?$patch_file names no expected violation}") || true
      rm kuroshio-sim
    fi
    if [[ -n $violation ]]; then
      echo "caught $name: ${violation:0:160}"
    else
      echo "MISSED $name: expected ${package:+a failed test of $package}${expected:+/$expected/ in $seed_count seeds}"
      exit_code=1
    fi
    # A reversed patch that applied with fuzz may restore its lines elsewhere.
    sed -n 's|^+++ b/\([^[:space:]]*\).*|\1|p' "$patch_file" | xargs -I '{}' cp "$root/{}" '{}'
  done
  return "$exit_code"
}

rm -rf "$work_directory/sources"
mkdir -p "$work_directory/sources"
trap 'rm -rf "$work_directory/sources"' EXIT

# One build keeps only a few cores busy.
worker_ids=()
for ((index = 0; index * 6 < thread_count && index < ${#patches[@]}; index++)); do
  run_worker "$index" &
  worker_ids+=($!)
done
exit_code=0
for worker_id in "${worker_ids[@]}"; do
  wait "$worker_id" || exit_code=1
done
exit "$exit_code"
