"""One block in the middle of a stopped node's WAL is overwritten with the first block of another of its files. The node must start, and catch up.
In the control the block is noise."""

import glob
import os

from cluster import CONTROL, Cluster, finish, say, within

c = Cluster(3, 1)
for i in range(2):
    if c.run("put", "k", i).returncode:
        finish(2, "set-up failed: put")
node = c.nodes[2]
node.kill()
with open(sorted(glob.glob(node.dir + "/data/" + os.environ.get("SOURCE", "pages/*.steps")))[0], "rb") as f:
    block = os.urandom(4096) if CONTROL else f.read(4096).ljust(4096, b"\0")
with open(max(glob.glob(node.dir + "/data/wal/*.wal"), key=os.path.getsize), "r+b") as f:
    # A block at which an append starts, with an empty frame. On a quiet node every block is one.
    data = f.read()
    at = next((at for at in range(4096, len(data), 4096) if data[at:at + 12] == data[8:20]), None)
    if at is None:
        finish(2, "set-up failed: this file system does not take direct writes")
    f.seek(at)
    f.write(block)
say("overwrote the block at byte", at, "of", len(data))

for _ in range(3):
    node.start()
    if within(30, lambda: not node.running() or node.ready()) and node.running():
        finish(0, "the node is ready")
finish(1, "BUG: three starts failed: " + node.logged("")[-1])
