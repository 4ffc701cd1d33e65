"""A small bundle of patches or claims gets `disk_full` for ever on a disk that is almost empty.

Needs root, for a tmpfs of 1,000 MiB and one of 8,000 MiB, which stay almost empty. `--control` sends the mutations in 20 bundles.
"""

import sys

from storage_cluster import MIB, Cluster, create_request_id, run_script

PATCHES = [
    {"op": "patch", "key": [index], "patch": [{"op": "increment", "path": "/gold", "amount": 1}]}
    for index in range(1000)
]
CLAIMS = [
    {"op": "claim", "prefix": ["queue", index], "count": 1000, "min_count": 0, "lease_ms": 1000}
    for index in range(1000)
]


def main():
    bundle_count, answers = 20 if "--control" in sys.argv else 1, []
    for disk_mib, mutations in [(1000, PATCHES), (8000, CLAIMS)]:
        with Cluster(12190, (1,), disk_mib=disk_mib) as cluster:
            node, path = cluster.nodes[0], cluster.create_database("game")
            cluster.commit_mutations(
                path, [{"op": "set", "key": [index], "value": {"json": {"gold": 0}}} for index in range(1000)]
            )
            for index in range(bundle_count):
                reply = cluster.send_request(
                    node,
                    "POST",
                    f"{path}/commit",
                    {"request_id": create_request_id(), "mutations": mutations[index::bundle_count]},
                )[1]
                answers.append(reply.get("reason", reply["status"]))
            metrics = cluster.read_metrics(node)
            print(
                f"{mutations[0]['op']}: {answers[-1]} {reply.get('message', '')}; {metrics['kuroshio_disk_free_bytes'] // MIB:.0f} MiB free,",
                f"reserve {metrics['kuroshio_disk_reserve_bytes'] // MIB:.0f} MiB",
            )
    print("expected: ['committed'], because the database has under 100 kB and the disk is far above its reserve")
    print(f"actual:   {sorted(set(answers))}")
    return int(set(answers) != {"committed"})


run_script(main)
