#!/bin/sh
# Writes crates/kuroshio/tests/fixtures/node-RELEASE.tar.gz with the current code. The file of a release must never
# change: every later version is tested against it (docs/reference/formats.md).
set -eu
export KUROSHIO_RELEASE="${1:?usage: update-format-fixture.sh RELEASE}"
cd "$(dirname "$0")/.."
cargo test --workspace --test operations -- --ignored --exact formats::write_fixture
