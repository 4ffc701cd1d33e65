#!/usr/bin/env bash
# Builds target/optimized/kuroshio with profile-guided optimization (docs/operating/deployment.md).
set -euo pipefail
cd "$(dirname "$0")/.."

host="$(rustc --print host-tuple)"
# The profile format is that of the compiler's LLVM, so the toolchain's own program comes first.
llvm_version="$(rustc --version --verbose | grep -oP 'LLVM version: \K\d+')"
profile_merger="$(PATH="$(rustc --print sysroot)/lib/rustlib/$host/bin:$PATH" command -v llvm-profdata || true)"
if [[ "$("$profile_merger" merge --version 2>/dev/null)" != *"LLVM version $llvm_version."* ]]; then
    echo "build-optimized: expected llvm-profdata of LLVM $llvm_version; run: rustup component add llvm-tools" >&2
    exit 1
fi
output_directory="$PWD/target/optimized"
profile_directory="$output_directory/profiles"
program="$output_directory/$host/release/kuroshio"

# Usage: build_program RUSTC_FLAGS
# With --target, the flags do not apply to build scripts.
build_program() {
    RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --locked --release --package kuroshio --target "$host" \
        --target-dir "$output_directory"
}

rm -rf "$profile_directory"
build_program "--cfg profile_generation -Cprofile-generate=$profile_directory"
# The rates are low, because the instrumented program is slower and the machine may be small.
scripts/measure-performance.sh "$program" reduced -- --rate "$((1000 * $(nproc)))" --duration-s 20
scripts/measure-performance.sh "$program" purchase hot-counter -- --rate 50000
"$profile_merger" merge --output "$profile_directory/merged.profdata" "$profile_directory"/*.profraw
build_program "-Cprofile-use=$profile_directory/merged.profdata"
cp "$program" "$output_directory/kuroshio"
echo "Built target/optimized/kuroshio"
