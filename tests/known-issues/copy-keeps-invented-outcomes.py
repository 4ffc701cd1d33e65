"""The lookup of a string id must return its original outcome, or `request_id_expired`.

08ba9a9b commits, backs up and restores. 3fea47d4 copies that database, and the cluster is upgraded. With --control, the current release
makes the copy.
"""

from deployment import get_release_binary
from known_cluster import BINARY, Cluster, report_result, run_test


def copy_database(cluster: Cluster, source: str, target: str, binary: str) -> None:
    cluster.run_command("backup", source, "--to", cluster.directory / source, binary=binary)
    cluster.run_command("restore", target, "--from", cluster.directory / source, binary=binary)


def test_lookup(is_control: bool) -> int:
    first_binary = get_release_binary("08ba9a9b")
    second_binary = BINARY if is_control else get_release_binary("3fea47d4")
    with Cluster(binary=first_binary, regions=1) as cluster:
        names, path = list(cluster.nodes), cluster.create_database("game", "us-east")
        expected = cluster.commit_mutations(names, path, [{"op": "add", "key": ["gold"], "amount": 5}], "order-7")
        copy_database(cluster, "game", "restored", first_binary)
        cluster.upgrade_nodes(second_binary)
        copy_database(cluster, "restored", "copy", second_binary)
        cluster.upgrade_nodes()
        status, actual = cluster.send_until_final(names, "GET", "/v1/databases/copy/requests/order-7")
    return report_result(expected, actual, status == 200 and actual != expected)


run_test(test_lookup)
