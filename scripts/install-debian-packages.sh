#!/usr/bin/env bash
# Installs Debian packages as root or through sudo. Usage: install-debian-packages.sh PACKAGE...
set -euo pipefail

if ! command -v apt-get >/dev/null; then
    echo "apt-get is missing; install the equivalents of these Debian packages: $*" >&2
    exit 1
fi
as_root=()
[ "$(id -u)" = 0 ] || as_root=(sudo)
# apt-get fails while another instance runs. --close keeps the lock from the services that a package starts.
flock --close "$0" "${as_root[@]}" apt-get update -qq
flock --close "$0" "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@"
