"""Limits of memory, CPU time and disk space for nodes that share a host. They need root, and work with cgroup v1 and v2."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
CPU_PERIOD_US = 20_000


def find_parent_cgroup(controller: str) -> Path:
    """With v1, a child of this process's cgroup keeps that one's limits. With v2, a cgroup with processes can have no such child."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controller in controllers.split(","):
            return CGROUP_ROOT / controller / path.lstrip("/")
    return CGROUP_ROOT


@contextlib.contextmanager
def create_cgroup(controller: str, name: str) -> Iterator[Path]:
    """At the end of the context, kills the processes that were added, and removes the cgroup."""
    cgroup = find_parent_cgroup(controller) / f"kuroshio-{os.getpid()}-{name}"
    cgroup.mkdir()
    try:
        yield cgroup
    finally:
        while pids := (cgroup / "cgroup.procs").read_text().split():
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(int(pid), signal.SIGKILL)
            time.sleep(0.1)
        cgroup.rmdir()


def add_process(cgroup: Path, pid: int) -> None:
    (cgroup / "cgroup.procs").write_text(str(pid))


def limit_memory(cgroup: Path, limit_mib: int) -> None:
    """The limit includes the page cache."""
    file_name = "memory.max" if (cgroup / "memory.max").exists() else "memory.limit_in_bytes"
    (cgroup / file_name).write_text(str(limit_mib << 20))


def limit_cpu(cgroup: Path, core_percent: float | None) -> None:
    """`None` removes the limit."""
    quota_us = core_percent and round(CPU_PERIOD_US * core_percent / 100)
    if (cgroup / "cpu.max").exists():
        (cgroup / "cpu.max").write_text(f"{quota_us or 'max'} {CPU_PERIOD_US}")
    else:
        (cgroup / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
        (cgroup / "cpu.cfs_quota_us").write_text(str(quota_us or -1))


@contextlib.contextmanager
def mount_file_system(directory: Path, size_bytes: int) -> Iterator[None]:
    """Mounts a new ext4 on `directory`. Its image is a sparse file beside it, which takes only the space in use."""
    image_path = directory.with_suffix(".image")
    directory.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        with image_path.open("wb") as image:
            image.truncate(size_bytes)
        stack.callback(image_path.unlink)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-T", "largefile", image_path], check=True)
        # Without direct I/O, the host would cache the image, and no read would be cold.
        command = ["losetup", "--find", "--show", "--direct-io=on", str(image_path)]
        device = subprocess.check_output(command, text=True).strip()
        stack.callback(subprocess.check_call, ["losetup", "--detach", device])
        subprocess.run(["mount", "-o", "discard", device, directory], check=True)
        stack.callback(subprocess.check_call, ["umount", str(directory)])
        yield
