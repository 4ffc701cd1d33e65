"""After an upgrade of the nodes from 08ba9a9b, the command line of that release must still rotate the admin token.

CHANGELOG.md upgrades the command line after the nodes. A `cluster confirm` precedes the rotation, except with --control.
Needs KUROSHIO_08BA9A9B_BINARY.
"""

from upgrade_cluster import Deployment, get_release_binary, run_scenario


def test_rotation(workspace, is_control):
    old_binary, new_binary = get_release_binary("08ba9a9b"), get_release_binary("current")
    cluster = Deployment(workspace, {"a": "abc"}, old_binary).start_cluster()
    cluster.upgrade_cluster(new_binary)
    cluster.wait_until_healthy()
    if not is_control:
        cluster.run_command("cluster", "confirm")

    def run_step(binary, step):
        exit_code, output = cluster.try_command("cluster", "rotate", "admin-token", step, binary=binary)
        print(f"{'08ba9a9b' if binary == old_binary else 'current'} {step}: {exit_code} {output[-160:]!r}", flush=True)
        cluster.distribute_files()
        return exit_code

    exit_codes = [run_step(old_binary, step) for step in ("prepare", "switch", "finish")]
    if any(exit_codes):
        for step in ("prepare", "switch", "finish"):
            run_step(new_binary, step)
    return [0, 0, 0], exit_codes


run_scenario(test_rotation)
