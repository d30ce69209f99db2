"""The first block of a sealer's log, and that of a node's log of steps, hold what an earlier registry had there, as after a lost write on a
reused disk. Both must start, and catch up. In the control the blocks are noise."""

import os
import time

from cluster import CONTROL, Cluster, finish, say, within

BLOCK = 4096


def used():
    c = Cluster(3, 3)
    for i in range(2):
        if c.run("put", "k", i).returncode:
            finish(2, "set-up failed: put")
    time.sleep(12)  # The sealer's log grows past one block.
    return c, [(c.sealers[2], "/data/raft/log"), (c.nodes[2], "/data/pages/00000001.steps")]


earlier, sources = used()
for p in earlier.all:
    p.kill()
c, victims = used()
down = []
for (source, _), (p, file) in zip(sources, victims):
    p.kill()
    with open(source.dir + file, "rb") as f:
        block = f.read(BLOCK)
    if len(block) < BLOCK or os.path.getsize(p.dir + file) <= BLOCK:
        finish(2, "set-up failed: too short: " + file)
    with open(p.dir + file, "r+b") as f:
        f.write(os.urandom(BLOCK) if CONTROL else block)
    for _ in range(3):
        p.start()
        if within(20, lambda: not p.running() or p.ready()) and p.ready():
            break
        p.kill()
    else:
        say(p.logged("")[-1])
        down.append(p.name)
finish(1, "BUG: three starts failed of " + " and ".join(down)) if down else finish(0, "both are ready")
