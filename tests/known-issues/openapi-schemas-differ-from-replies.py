"""The replies of a node must fit docs/openapi.yaml in the way that OpenAPI Generator's Go client requires.

That client refuses a field that a schema with `required` and `properties` does not declare, unless the schema has
`additionalProperties`. It maps an `integer` without `format: int64` to 32 bits.
--control uses the default quota and small sequence numbers, and omits the routes of the cluster.
"""

import json
import os
import subprocess
from pathlib import Path

from known_cluster import Cluster, SetupError, run_test

CHECKOUT = Path(os.environ.get("KUROSHIO_CHECKOUT", ".")).resolve()
JSON_TYPES = {bool: "boolean", int: "integer", float: "number", str: "string", list: "array", dict: "object"}


def load_specification():
    program = "import json, sys, yaml; json.dump(yaml.safe_load(open(sys.argv[1])), sys.stdout)"
    command = [CHECKOUT / ".test-tools/python/bin/python", "-B", "-c", program, CHECKOUT / "docs/openapi.yaml"]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout)


def resolve_schema(specification, schema):
    """Returns `schema` merged with its `$ref` and `allOf`."""
    parts = [resolve_schema(specification, part) for part in schema.get("allOf", [])]
    if "$ref" in schema:
        _, _, section, name = schema["$ref"].split("/")
        parts.append(resolve_schema(specification, specification["components"][section][name]))
    merged, properties = {}, {}
    for part in [*parts, schema]:
        merged.update(part)
        properties.update(part.get("properties", {}))
    return {
        **{name: value for name, value in merged.items() if name not in ("$ref", "allOf")},
        "properties": properties,
    }


def list_mismatches(specification, schema, value, path):
    schema = resolve_schema(specification, schema)
    if alternatives := schema.get("oneOf"):
        return min((list_mismatches(specification, other, value, path) for other in alternatives), key=len)
    value_type, types = JSON_TYPES.get(type(value), "null"), schema.get("type", [])
    if types and value_type not in types and not (value_type == "integer" and "number" in types):
        return [f"{path} is {value_type}, not {types}"]
    if value_type == "integer" and "integer" in types and value >= 2**31 and schema.get("format") != "int64":
        return [f"{path} exceeds 32 bits"]
    if value_type == "array":
        return [
            text for element in value for text in list_mismatches(specification, schema.get("items", {}), element, path)
        ]
    mismatches = []
    for name, child in value.items() if value_type == "object" else ():
        if name in schema["properties"]:
            mismatches += list_mismatches(specification, schema["properties"][name], child, f"{path}.{name}")
        elif schema["properties"] and "required" in schema and not schema.get("additionalProperties"):
            mismatches.append(f"{path}.{name} is undeclared")
    return mismatches


def test_schemas(is_control):
    specification, mismatches = load_specification(), []
    with Cluster(regions=1, nodes_per_region=1) as cluster:
        (name,) = cluster.nodes
        # A restored database starts at the Unix time in microseconds.
        settings = {} if is_control else {"max_size_bytes": 2**53 - 1, "initial_sequence": 1_800_000_000_000_000}
        path = cluster.create_database("game", cluster.nodes[name]["region"], **settings)
        sequence = cluster.increment_counter([name], path, 1)["sequence"]
        read = {"consistency": "eventual", "min_sequence": sequence}
        mismatches += list_mismatches(specification, {"$ref": "#/components/schemas/ReadRequest"}, read, "ReadRequest")
        for route in ["/v1/databases/{name}", *([] if is_control else ["/v1/cluster", "/v1/cluster/status"])]:
            status, reply = cluster.send_until_final([name], "GET", route.format(name="game"))
            if status != 200:
                raise SetupError(f"GET {route} returned {status} {reply}")
            response = resolve_schema(specification, specification["paths"][route]["get"]["responses"]["200"])
            mismatches += list_mismatches(
                specification, response["content"]["application/json"]["schema"], reply, route
            )
    print("expected: no mismatch")
    print("actual:", "; ".join(dict.fromkeys(mismatches)) or "no mismatch")
    return int(bool(mismatches))


run_test(test_schemas)
