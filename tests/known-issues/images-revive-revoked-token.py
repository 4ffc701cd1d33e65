"""After a revocation has answered 200, no node may serve the token, not even one that is restored from an image.

The nodes of one region start on images from before the revocation, while the other region is down.
With --control, they keep their disks.
"""

import shutil

from known_cluster import Cluster, SetupError, report_result, run_test, wait_until


def test_revoked_token_on_images(is_control: bool) -> int:
    with Cluster(regions=2, nodes_per_region=3) as cluster:
        other_names, names = map(cluster.list_nodes, cluster.regions)
        path = cluster.create_database("game", cluster.regions[1])
        issued = cluster.create_token(names[0], ["game"], "read")
        cluster.increment_counter(names, path, 1)

        def read_with_token() -> int:
            body = {"keys": [["counter"]]}
            return cluster.send_request(names[0], "POST", f"{path}/read", body, token=issued["token"])[0]

        wait_until(lambda: read_with_token() == 200, 30, "a read with the token")
        cluster.wait_until_healthy()
        cluster.stop_nodes(*names)
        for name in names:
            shutil.copytree(cluster.get_log_path(name).parent, cluster.directory / f"image-{name}")
        cluster.start_nodes(*names)
        cluster.wait_until_ready(*names)
        cluster.wait_until_healthy()
        status, reply = cluster.send_request(names[0], "DELETE", f"/v1/tokens/{issued['id']}", timeout_s=60)
        if status != 200:
            raise SetupError(f"the revocation returned {status} {reply}, expected 200")
        cluster.stop_nodes(*cluster.nodes)
        for name in [] if is_control else names:
            shutil.rmtree(cluster.get_log_path(name).parent)
            (cluster.directory / f"image-{name}").rename(cluster.get_log_path(name).parent)
        cluster.start_nodes(*names)
        wait_until(lambda: cluster.read_counter(names, path) == 1, 60, "a read with the admin token")
        status = read_with_token()
        cluster.start_nodes(*other_names)
        wait_until(lambda: read_with_token() != 200, 60, "a refusal after the other region has returned")
        return report_result("the revoked token is refused", f"HTTP {status}", status == 200)


run_test(test_revoked_token_on_images)
