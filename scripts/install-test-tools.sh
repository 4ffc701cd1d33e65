#!/bin/sh
# Installs the third-party programs that the tests run into .test-tools/. It needs Node.js 20 or later with npm.
# It installs Python 3 through apt-get if that is missing.
set -eu
tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.test-tools"
packages="deno@2.9.10 @deno/kv@0.14.2 playwright-core@1.64.1"

if ! command -v npm >/dev/null; then
    echo "npm is missing; install Node.js 20 or later" >&2
    exit 1
fi

# Several test processes can run this script at once.
exec 9<"$0"
flock 9

if [ "$(cat "$tools_directory/packages.txt" 2>/dev/null)" != "$packages" ]; then
    mkdir -p "$tools_directory"
    # shellcheck disable=SC2086
    npm install --prefix "$tools_directory" --no-package-lock --no-audit --no-fund $packages
    echo "$packages" >"$tools_directory/packages.txt"
fi

# Moto is the S3-compatible server of the backup tests, Ruff is the Python linter, and mypy checks the types of the scripts.
python_directory="$tools_directory/python"
python_packages="moto[s3]==5.2.7 flask==3.1.3 flask-cors==6.1.0 mypy==2.4.1 ruff==0.17.8"

if [ "$(cat "$python_directory/packages.txt" 2>/dev/null)" != "$python_packages" ]; then
    python3 -c 'import ensurepip, venv' 2>/dev/null || "$(dirname "$0")/install-debian-packages.sh" python3-venv
    python3 -m venv "$python_directory"
    set -f
    # shellcheck disable=SC2086
    "$python_directory/bin/pip" install --quiet --disable-pip-version-check $python_packages
    echo "$python_packages" >"$python_directory/packages.txt"
fi
