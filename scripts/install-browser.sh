#!/usr/bin/env bash
# Installs Chromium for the test of the status page, unless it is on PATH or CHROMIUM names a browser.
set -euo pipefail

command -v "${CHROMIUM:-chromium}" >/dev/null && exit
if ! command -v apt-get >/dev/null; then
  echo "This system has no apt-get. Set CHROMIUM to the path of Chromium or Chrome." >&2
  exit 1
fi
as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
"${as_root[@]}" apt-get update -qq
"${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium fonts-dejavu-core
