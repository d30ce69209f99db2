"""Gives each node a disk whose size can change, which is how another program's files would fill it."""

import atexit
import ctypes
import os
import subprocess
import sys

from cluster import finish, sh

SIZE = 600 << 20


def isolate():
    """Runs the script again in a mount namespace of its own."""
    if not os.environ.get("MOUNTS"):
        if subprocess.run(["unshare", "-m", "true"]).returncode:
            finish(2, "set-up failed: this needs root, for mounts")
        os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "MOUNTS": "1"})


def start(cluster):
    for n in cluster.nodes:
        sh(f"mv {n.dir} {n.dir}.0; mkdir {n.dir}; mount -t tmpfs -o size={SIZE} disk {n.dir}; cp -a {n.dir}.0/. {n.dir}; rm -r {n.dir}.0")
        atexit.register(sh, f"umount -l {n.dir}")
    for p in cluster.all:
        p.start()
    cluster.whole()


def used(node):
    disk = os.statvfs(node.dir)
    return (disk.f_blocks - disk.f_bfree) * disk.f_frsize


def resize(node, size):
    remount = 32
    return ctypes.CDLL(None).mount(b"disk", node.dir.encode(), b"tmpfs", ctypes.c_ulong(remount), f"size={size}".encode()) == 0


def fill(node):
    while not resize(node, used(node)):  # It fails if a file has just grown.
        pass
