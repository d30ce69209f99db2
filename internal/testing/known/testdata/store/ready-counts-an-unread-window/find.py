"""A node starts with its log of rows unreadable, and is repaired. The other two then get new disks, each after `ready` has passed
on the one before. An epoch that is still in the proof window must prove. In the control the file can be read."""

import os
import shutil
import time

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within

WINDOW = 100


def ready(n):
    folder, began = f"{c.dir}/machine-of-{n.name}", time.monotonic()
    shutil.copytree(os.path.dirname(n.data_dir), f"{folder}/{n.name}", ignore=shutil.ignore_patterns("data"))
    c.wait_epochs(4)  # The leader's view is a few seconds late.
    got = c.run("ready", folder, timeout=400)
    if got.returncode:
        finish(2, "set-up failed: ready: " + short(got.stderr))
    say(f"{n.name} is ready after {time.monotonic() - began:.0f} s")


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1, "--window", WINDOW)
c.load(map(key, range(200)), 20)
c.wait_epochs(2)
epoch = c.epoch()
c.load(map(key, range(200)), 20, "again")
c.wait_epochs(2)
*others, node = c.members()
node.stop()
node.start("-P", node.files("pages/*.rows")[-1], "-e", "trace=pread64", *([] if CONTROL else ["-e", "inject=pread64:error=EIO"]))
until(node.has_started, 90, "the node to start")
for before, n in zip([node, *others], others):
    ready(before)
    n.stop()
    shutil.rmtree(n.data_dir)
    n.start()
c.whole()
if within(30, lambda: c.run("get", key(0), "--epoch", epoch).returncode == 0):
    finish(0, f"epoch {epoch} still proves")
got, now = c.run("get", key(0), "--epoch", epoch), c.epoch()
if now - epoch >= WINDOW:
    finish(0, f"ready waited until epoch {epoch} had left the window")
finish(1, f"in epoch {now}, with a window of {WINDOW}, no node proves epoch {epoch}: {short(got.stderr)}")
