"""A deployment that also reads the replicas' states."""

import shutil
import signal

from deployment import SetupError, wait_until
from operator_cluster import OperatorCluster


class MembershipCluster(OperatorCluster):
    def kill_nodes(self, *nodes):
        self.stop_nodes(*nodes, signal_number=signal.SIGKILL)

    def list_replicas(self, node):
        return self.send_request(node, "GET", "/v1/node/status")[1].get("replicas", [])

    def list_leaders(self):
        """Returns the running leaders by shard."""
        leaders = {}
        for node in self.processes:
            for replica in self.list_replicas(node):
                if replica["role"] == "leader":
                    leaders.setdefault(replica["shard"], []).append(node)
        return leaders

    def print_replicas(self):
        for node in sorted(self.processes):
            for replica in self.list_replicas(node):
                print(
                    "   ",
                    node,
                    *(
                        f"{name}={replica.get(name)}"
                        for name in ("shard", "role", "term", "voters", "waiting_for", "last_entry", "commit_index")
                    ),
                )

    def erase_node(self, node):
        for name in ("data", "watermarks"):
            shutil.rmtree(self.machines[node] / name, ignore_errors=True)

    def commit_value(self, node, value):
        if (result := self.write_value(node, "game", value)) != "committed":
            raise SetupError(f"commit of {value!r} through {node}: {result}, expected committed")

    def wait_for_voters(self, node, voters):
        def has_voters():
            replicas = self.list_replicas(node)
            return replicas and all(sorted(replica["voters"]) == voters for replica in replicas)

        if not wait_until(has_voters, 70):
            raise SetupError(f"{node} has the replicas {self.list_replicas(node)}, expected the voters {voters}")
