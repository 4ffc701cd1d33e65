#!/usr/bin/env bash
# Shows that the simulator can fail: plants each bug in a copy of the sources, and requires a seed that reports the
# violation which the patch names. The working tree is never modified.
#
# Usage: check-planted-bugs.sh [--dry-run] [PATCH...]
# --dry-run only verifies that every patch applies. THREAD_COUNT and SEED_COUNT override the defaults below.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
thread_count=${THREAD_COUNT:-$(nproc)}
seed_count=${SEED_COUNT:-20000}
# The seeds of one round. The search ends with the first round that reports the expected violation.
round_seed_count=250

is_dry_run=false
if [[ ${1:-} == --dry-run ]]; then
  is_dry_run=true
  shift
fi
(($# > 0)) || set -- "$root"/crates/kuroshio-sim/planted-bugs/*.patch
mapfile -t patches < <(realpath "$@")

# A fixed path lets cargo reuse the compiled dependencies.
work_directory=$root/target/planted-bugs
source_directory=$work_directory/source
simulator=$work_directory/target/simulation/kuroshio-sim

apply_patch() {
  patch --strip=1 --force --silent --ignore-whitespace --no-backup-if-mismatch --reject-file=- "$@"
}

# Prints the first failed seed whose message matches the pattern $1.
find_violation() {
  local first_seed report
  for ((first_seed = 0; first_seed < seed_count; first_seed += round_seed_count)); do
    report=$("$simulator" --seed "$first_seed" --count "$round_seed_count" --threads "$thread_count" \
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

rm -rf "$source_directory"
mkdir -p "$source_directory"
trap 'rm -rf "$source_directory" "$simulator"' EXIT
cp -r "$root"/{Cargo.toml,Cargo.lock,crates} "$source_directory"
cd "$source_directory"

exit_code=0
for patch_file in "${patches[@]}"; do
  name=$(basename "$patch_file" .patch)
  expected=$(sed -n 's/^Expected violation: //p' "$patch_file")
  apply_patch --input="$patch_file"
  RUSTFLAGS=--allow=warnings cargo build --quiet --profile simulation --package kuroshio-sim \
    --target-dir "$work_directory/target"
  if violation=$(find_violation "${expected:?$patch_file names no expected violation}"); then
    echo "caught $name: ${violation:0:160}"
  else
    echo "MISSED $name: none of $seed_count seeds reported /$expected/"
    exit_code=1
  fi
  apply_patch --reverse --input="$patch_file"
done
exit "$exit_code"
