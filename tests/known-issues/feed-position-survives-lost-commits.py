"""After a start on old disks without their watermarks, a feed position in the lost history must not silently skip events.

`--control` takes the images after the first commit.
"""

from deployment import SetupError, run_scenario
from operator_cluster import OperatorCluster


def run_test(workspace, is_control):
    cluster = OperatorCluster(workspace, "production", {"east": "abc"}).start_cluster()
    nodes = list(cluster.ports)

    def commit_value(value):
        if (result := cluster.write_value("east-1", "game", value)) != "committed":
            raise SetupError(f"the commit returned {result}, expected committed")

    cluster.run_command("db", "create", "game", "--home-region", "east")
    if not is_control:
        cluster.save_images(nodes)
    commit_value("first")
    position = cluster.send_request("east-1", "GET", "/v1/databases/game/changes?after=0")[1]["next_after"]
    if is_control:
        cluster.save_images(nodes)
    cluster.restore_images(nodes, deletes_watermarks=True)
    cluster.wait_until_healthy()
    commit_value("second")
    commit_value("third")
    status, page = cluster.send_request("east-1", "GET", f"/v1/databases/game/changes?after={position}")
    expected = ["second", "third"]
    if status in (409, 410):
        return expected, expected
    return expected, [change["value"]["string"] for event in page["events"] for change in event["changes"]]


run_scenario(run_test)
