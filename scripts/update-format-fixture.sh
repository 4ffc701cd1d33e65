#!/bin/sh
# Writes crates/kuroshio/tests/fixtures/node-VERSION.tar.gz with the current code. Once VERSION is released, its
# file must never change: every later version is tested against it (docs/reference/formats.md).
set -eu
cd "$(dirname "$0")/.."
cargo test --package kuroshio --test operations -- --ignored --exact formats::write_fixture
