"""The disk loses one write to a node's log of steps, and the block keeps what an earlier registry had in that place of the same file.
The node must catch up, and the shard must then survive the loss of another. In the control the block is noise."""

import os
import time

from cluster import CONTROL, Cluster, finish, say, within

FILE, BLOCK, SIZE = "/data/pages/00000001.steps", 4096, ("--shards", 8, "--slots", 64)

earlier = Cluster(3, 1, *SIZE)
if earlier.run("bench", "--records", 1, "--rate", 100, "--duration", "20s").returncode:
    finish(2, "set-up failed: bench")
for p in earlier.all:
    p.kill()
with open(earlier.nodes[2].dir + FILE, "rb") as f:
    stale = f.read()

c = Cluster(3, 1, *SIZE)
for i in range(7):
    if c.run("put", "k", i).returncode:
        finish(2, "set-up failed: put")
time.sleep(3)
node = c.nodes[2]
node.kill()
with open(node.dir + FILE, "rb") as f:
    sound = f.read()
if len(sound) < 6 * BLOCK or len(sound) % BLOCK or len(stale) < len(sound):
    finish(2, "set-up failed: the files are too short, or this file system does not take direct writes")

# Only a step that lists all its pages counts on its own, so each place is tried, one at a time.
for at in range(len(sound) - BLOCK, 0, -BLOCK):
    node.kill()
    with open(node.dir + FILE, "wb") as f:
        f.write(sound[:at] + (os.urandom(BLOCK) if CONTROL else stale[at:at + BLOCK]) + sound[at + BLOCK:])
    warnings = len(node.logged("WARN"))
    node.start()
    ready = within(25, node.ready)
    warnings = len(node.logged("WARN")) - warnings
    say("block at byte", at, "ready:", ready)
    if not ready:
        break
c.nodes[0].kill()
for first in range(0x10, 0x100, 0x20):  # one key in each shard
    if (put := c.run("put", "--hex", f"{first:x}", "00")).returncode:
        break
if ready and not put.returncode:
    finish(0, "the node is ready, and the shards take writes without another")
finish(1, f"BUG: ready: {ready}, with {warnings} warnings; without another node, put exits with {put.returncode}: {(put.stdout + put.stderr).strip()}")
