#!/bin/sh
# Installs the third-party programs that the tests run into .test-tools/. It needs Node.js 20 or later with npm.
set -eu
tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.test-tools"
packages="deno@2.9.10 @deno/kv@0.14.2 playwright-core@1.64.1"

if [ "$(cat "$tools_directory/packages.txt" 2>/dev/null)" != "$packages" ]; then
    mkdir -p "$tools_directory"
    # shellcheck disable=SC2086
    npm install --prefix "$tools_directory" --no-package-lock --no-audit --no-fund $packages
    echo "$packages" >"$tools_directory/packages.txt"
fi
