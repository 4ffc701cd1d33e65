#!/usr/bin/env bash
# Packages the Rust SDK, and builds the program of docs/quickstart.md from the packages alone, outside the checkout.
# It also runs the program if KUROSHIO_URL and KUROSHIO_TOKEN are set.
set -euo pipefail
cd "$(dirname "$0")/.."

project_directory="$(mktemp -d)"
trap 'rm -rf "$project_directory"' EXIT
crates=(kuroshio-proto kuroshio-grpc kuroshio-client)
cargo package --quiet --allow-dirty --no-verify --target-dir "$project_directory/target" "${crates[@]/#/--package=}"

mkdir "$project_directory/src"
# shellcheck disable=SC2016
sed -n '/^```rust$/,/^```$/{/^```/!p}' docs/quickstart.md >"$project_directory/src/main.rs"
cd "$project_directory"
cat >Cargo.toml <<'END'
[package]
name = "game"
edition = "2024"

[dependencies]
kuroshio-client = "*"
tokio = { version = "1", features = ["macros", "rt-multi-thread"] }

[patch.crates-io]
END
for crate in "${crates[@]}"; do
    mkdir "$crate"
    tar -xzf target/package/"$crate"-*.crate --strip-components=1 -C "$crate"
    echo "$crate = { path = \"$crate\" }" >>Cargo.toml
done
cargo build --quiet
if [ -n "${KUROSHIO_URL:-}" ]; then cargo run --quiet; fi
