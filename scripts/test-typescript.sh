#!/usr/bin/env bash
# Lints all TypeScript and JavaScript, tests the SDK and the recipes against real clusters, and uses the packed SDK from
# Node.js and Deno outside the checkout. It builds the `kuroshio` program unless KUROSHIO_PROGRAM names one.
# KUROSHIO_SKIPPED_TEST names a compiled test file that the caller runs itself.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-tools.sh
export PATH="$PWD/.test-tools/node_modules/.bin:$PATH"
if [ -z "${KUROSHIO_PROGRAM:-}" ]; then
    cargo build --locked -p kuroshio
    KUROSHIO_PROGRAM="$(cd "${CARGO_TARGET_DIR:-target}" && pwd)/debug/kuroshio"
fi
export KUROSHIO_PROGRAM

cd sdk/typescript
npm ci --no-audit --no-fund --loglevel=error
rm -rf build dist
npm run --silent build:tests
npm run --silent lint
# Each test file starts a whole cluster, so few run at a time.
GLOBIGNORE=${KUROSHIO_SKIPPED_TEST:-}
node --test --test-reporter=spec --test-concurrency=2 build/sdk/typescript/test/*.test.js build/examples/*.test.js
DENO_NO_UPDATE_CHECK=1 deno test --allow-all --no-check --no-lock build/sdk/typescript/test/{affinity,batching,retries}.test.js
