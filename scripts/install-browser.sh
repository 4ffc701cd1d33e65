#!/usr/bin/env bash
# Installs Chromium for the test of the status page, unless it is on PATH or CHROMIUM names a browser.
set -euo pipefail

command -v "${CHROMIUM:-chromium}" >/dev/null ||
    "$(dirname "$0")/install-debian-packages.sh" chromium fonts-dejavu-core
