#!/usr/bin/env bash
# Installs nginx and HAProxy for the KV Connect tests, unless they exist. The tests start their own instances, so the
# system services of these packages may be disabled.
set -euo pipefail

for program in nginx haproxy; do
    PATH="$PATH:/usr/sbin" command -v "$program" >/dev/null || "$(dirname "$0")/install-debian-packages.sh" "$program"
done
