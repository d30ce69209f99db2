"""On each running node, the WAL and the logs of the store are replaced by exact copies, as a defragmenter or a rebalancing script does it.
No byte is destroyed, and no process is killed. A write that is confirmed afterwards must stay. In the control the copies are not moved into place."""

import glob
import os
import shutil
import threading
import time

from cluster import CONTROL, Cluster, finish, need, say, within

c = Cluster(3, 1)


def supervise():
    """Starts a node again once it has exited, as `serve` does."""
    for n in c.nodes:
        if not n.running():
            say(n.name, "exited:", n.logged("")[-1][-160:])
            n.start()


def shows(value):
    supervise()
    return value in c.run("get", "k").stdout


for attempt in range(3):
    need(30, lambda: supervise() or c.run("put", "k", "before").returncode == 0, "a write")
    # Just after a root nothing is being written, so the copies are exact.
    time.sleep(2)
    epoch = c.epoch()
    need(10, lambda: c.epoch() > epoch, "a root")
    time.sleep(0.4)
    paths = [p for n in c.nodes for pattern in ("wal/*.wal", "pages/*.steps", "pages/*.rows") for p in glob.glob(f"{n.dir}/data/{pattern}")]
    for path in paths:
        shutil.copy(path, c.dir + "/copy")
        with open(c.dir + "/copy", "rb") as copy, open(path, "rb") as original:
            os.fsync(copy.fileno())
            if copy.read() != original.read():
                finish(2, "set-up failed: a file grew while it was copied")
        if not CONTROL:
            os.rename(c.dir + "/copy", path)

    value, done = f"after-{attempt}", []
    put = threading.Thread(target=lambda: done.append(c.run("put", "k", value)))
    put.start()
    need(100, lambda: supervise() or done, "the put")
    say("put:", done[0].returncode, (done[0].stdout + done[0].stderr).strip())
    within(3, supervise)
    if done[0].returncode == 0 and not within(40, lambda: shows(value)):
        finish(1, f"BUG: a confirmed write is lost, and {c.status().get('shards_without_primary')} shards have no primary: " + c.run("get", "k").stderr.strip()[-200:])
    if done[0].returncode and not within(40, lambda: shows("before") or shows(value)):
        finish(1, "BUG: the key can no longer be read: " + c.run("get", "k").stderr.strip()[-200:])
finish(0, "every confirmed write stayed")
