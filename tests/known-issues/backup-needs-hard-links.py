"""`backup` to a directory on a file system without hard links (exFAT) scans the whole database and then fails.

Needs root, exfatprogs and exfat-fuse. With --control the directory is on ext4.
"""

import subprocess
import sys

from storage_cluster import BINARY, MIB, Cluster, run_script


def main():
    mkfs_program, file_system = ("mkfs.ext4", "ext4") if "--control" in sys.argv else ("mkfs.exfat", "exfat-fuse")
    with Cluster(21020, (1,)) as cluster:
        image_path, mount_path = cluster.directory / "volume.img", cluster.directory / "backups"
        with open(image_path, "wb") as image:
            image.truncate(64 * MIB)
        mount_path.mkdir()
        subprocess.run([mkfs_program, image_path], check=True, capture_output=True)
        subprocess.run(
            ["mount", "-t", file_system, "-o", "loop", image_path, mount_path], check=True, stdout=subprocess.DEVNULL
        )
        cluster.mounts.append(mount_path)
        cluster.commit_mutations(cluster.create_database("game"), [{"op": "add", "key": ["gold"], "amount": 1}])
        result = subprocess.run(
            [
                BINARY,
                "backup",
                "game",
                "--to",
                mount_path / "game",
                "--cluster",
                cluster.directory / "cluster" / "cluster.json",
            ],
            capture_output=True,
            text=True,
            timeout=60,
            check=False,
        )
        print("expected: exit code 0")
        print(
            f"actual: exit code {result.returncode}, files {[path.name for path in mount_path.rglob('*') if path.is_file()]}, {result.stderr.strip()!r}"
        )
        return int(result.returncode != 0)


run_script(main)
