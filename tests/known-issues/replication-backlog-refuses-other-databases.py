"""One region-survivable database is overloaded, and a gateway refuses the few small commits of the shard's other databases.

In the control, the large commits need an eighth of the link's capacity.
"""

from known_cluster import Cluster, SetupError, run_test
from open_loop import Flow, build_commit, build_value

ADDITION = {"op": "add", "key": ["gold"], "amount": 1}
EPISODE_COUNT = 4


def test(is_control):
    with Cluster(["testing.network.bandwidth_mbit_per_s = 40.0"], regions=3) as cluster:
        home_nodes = cluster.list_nodes(cluster.regions[0])
        for name in ["saves", "wallet-0", "wallet-1", "wallet-2"]:
            cluster.increment_counter(
                home_nodes, cluster.create_database(name, cluster.regions[0], survive="region"), 1
            )
        save = {"op": "set", "key": ["save"], "value": build_value(200_000)}
        for _ in range(EPISODE_COUNT):
            heavy = Flow(cluster, home_nodes[:1], lambda _: build_commit("saves", save), 3 if is_control else 60, 2, 12)
            light = Flow(
                cluster, home_nodes[1:2], lambda index: build_commit(f"wallet-{index % 3}", ADDITION), 30, 0, 20
            )
            heavy.wait_for_replies()
            light.wait_for_replies()
            print("commits of 200 kB to `saves`, from 2 to 12 s:", heavy.describe_results())
            if not is_control and not heavy.counts["overloaded"]:
                raise SetupError("the database `saves` was not overloaded")
            if light.counts["overloaded"]:
                break
        print("expected: no 429 for 10 additions/s to each of three other databases, through another gateway")
        print("actual:", light.describe_results())
        return int(light.counts["overloaded"] > 0)


run_test(test)
