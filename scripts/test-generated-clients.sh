#!/usr/bin/env bash
# Generates clients from openapi.yaml and kuroshio.proto in Python, TypeScript and Go, and runs the programs of
# tests/generated-clients with them against a real node. KUROSHIO_PROGRAM names the `kuroshio` program.
set -euo pipefail
cd "$(dirname "$0")/.."
repository=$PWD
program=$(realpath "${KUROSHIO_PROGRAM:-target/debug/kuroshio}")
tools_directory=${GENERATOR_DIRECTORY:-$PWD/.test-tools/generators}

debian_packages=(golang-go golang-{google-{grpc,protobuf},github-golang-protobuf-1-5,gopkg-validator.v2}-dev protoc-gen-go{,-grpc})
python_packages=(openapi-generator-cli==7.26.0 openapi-python-client==0.29.1 grpcio-{tools,health-checking,reflection}"==1.86.1")
npm_packages=(ts-proto@2.23.11 @grpc/grpc-js@1.14.7 @bufbuild/protobuf@2.17.0 typescript@5.9.3 @types/node@20.19.43)
command -v java >/dev/null || debian_packages+=(default-jre-headless)
dpkg --status "${debian_packages[@]}" &>/dev/null || scripts/install-debian-packages.sh "${debian_packages[@]}"
if [ "$(cat "$tools_directory/packages.txt" 2>/dev/null)" != "${python_packages[*]} ${npm_packages[*]}" ]; then
    python3 -m venv "$tools_directory/python"
    "$tools_directory/python/bin/pip" install --quiet --disable-pip-version-check "${python_packages[@]}"
    npm install --prefix "$tools_directory" --no-package-lock --no-audit --no-fund --loglevel=error "${npm_packages[@]}"
    echo "${python_packages[*]} ${npm_packages[*]}" >"$tools_directory/packages.txt"
fi
export PATH="$tools_directory/python/bin:$tools_directory/node_modules/.bin:$PATH"

output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT
cp tests/generated-clients/* "$output_directory"
cd "$output_directory"
ln -s "$tools_directory/node_modules" .
mkdir src

specification=$repository/docs/openapi.yaml
openapi-python-client generate --path "$specification" --meta none --output-path kuroshio_client >/dev/null
openapi-generator-cli generate -i "$specification" -g typescript-fetch -o openapi >/dev/null
openapi-generator-cli generate -i "$specification" -g go -o src/openapi >/dev/null
# Debian's validator.v2 is older than the generated go.mod requires, and accepts only structs.
sed -i -E 's/validator.Validate\(([^)]*)\)/validator.Validate(struct{ Value any }{\1})/' src/openapi/*.go
python -m grpc_tools.protoc -I "$repository/crates/kuroshio-grpc/proto" kuroshio/v1/kuroshio.proto \
    --python_out=. --grpc_python_out=. --go_out=src --go-grpc_out=src \
    --ts_proto_out=. --ts_proto_opt=outputServices=grpc-js,forceLong=bigint

tsc --strict --skipLibCheck --target es2022 --module nodenext {openapi,grpc}_client.ts
for name in {openapi,grpc}_client; do
    GO111MODULE=off GOPATH="$PWD:/usr/share/gocode" CGO_ENABLED=0 go build "$name.go"
done
PYTHONPATH="$repository/scripts" python run_clients.py "$program" "$specification"
