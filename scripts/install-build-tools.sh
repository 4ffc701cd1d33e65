#!/usr/bin/env bash
# Installs what the build needs beyond Rust: a C++ compiler and libclang for RocksDB, and make for jemalloc.
# The tests also use patch.
set -euo pipefail

if ! command -v cargo >/dev/null; then
  echo "cargo is missing; install Rust 1.95 or later from https://rustup.rs" >&2
  exit 1
fi

has_libclang() {
  compgen -G '/usr/lib/llvm-*/lib/libclang*.so*' >/dev/null &&
    compgen -G '/usr/lib/llvm-*/lib/clang/*/include/stddef.h' >/dev/null
}

if ! command -v apt-get >/dev/null; then
  echo "This system has no apt-get. The build needs g++, make, and libclang with its headers." >&2
elif ! command -v g++ >/dev/null || ! command -v make >/dev/null || ! command -v patch >/dev/null || ! has_libclang; then
  "$(dirname "$0")/install-debian-packages.sh" g++ libclang-dev make patch
fi
