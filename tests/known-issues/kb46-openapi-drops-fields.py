"""A client that is generated from docs/openapi.yaml must have the fields that the server uses.

Needs `openapi-typescript` (npm, version 7) on PATH, and PyYAML. With --control, each `$ref` beside `properties` becomes an `allOf` first.
"""

import json
import os
import re
import subprocess
import tempfile
from pathlib import Path

import yaml
from known_cluster import run_test

FIELD_NAMES = ["token", "leader", "size_bytes", "move_count", "reverse"]


def wrap_references(value):
    if isinstance(value, list):
        return [wrap_references(element) for element in value]
    if not isinstance(value, dict):
        return value
    fields = {key: wrap_references(field) for key, field in value.items()}
    return {"allOf": [{"$ref": fields.pop("$ref")}, fields]} if "$ref" in fields and "properties" in fields else fields


def test_generated_client(is_control):
    with tempfile.TemporaryDirectory() as directory:
        path = Path(os.environ.get("KUROSHIO_CHECKOUT", ".")) / "docs/openapi.yaml"
        if is_control:
            document, path = wrap_references(yaml.safe_load(path.read_text())), Path(directory) / "openapi.json"
            path.write_text(json.dumps(document))
        source = subprocess.run(
            ["openapi-typescript", str(path)], capture_output=True, text=True, check=True, timeout=90
        ).stdout
    missing_names = [name for name in FIELD_NAMES if not re.search(rf"^\s+{name}\??:", source, re.MULTILINE)]
    print(f"expected: the generated types have the fields {FIELD_NAMES}\nactual: missing {missing_names}")
    return int(bool(missing_names))


run_test(test_generated_client)
