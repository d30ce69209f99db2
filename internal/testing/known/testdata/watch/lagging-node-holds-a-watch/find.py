"""The sealer is down, one node has missed the last root, and another is dead. The third proves everything at that root.
A watch that resumes from before the window must reach it. In the control no node misses the root."""

import subprocess
import time

from cluster import CONTROL, SR, Cluster, finish, firewall, get, isolate, need, say

isolate()
c = Cluster(3, 1, "--shards", 16, "--slots", 16, "--window", 3)
good, behind, dead = c.nodes
watch = ["watch", "--prefix", "", "--state", c.dir + "/state"]
if c.run(*watch, "--until", c.epoch() + 1).returncode or c.run("put", "pkg/a", "1").returncode:
    finish(2, "set-up failed: the first watch, or put")
time.sleep(8)


def newest(node):
    return get(node.url + "/v1/root").get("epoch", 0)


at = newest(good)
need(10, lambda: newest(good) > at, "a root")
time.sleep(0.5)
if not CONTROL:
    firewall(f"meta skgid {behind.group} ip daddr {c.sealers[0].host} ct mark set 1", "ct mark 1 drop",
             f"meta skgid {c.sealers[0].group} ip daddr {behind.host} drop")
need(10, lambda: newest(good) > at + 2, "the last root")
time.sleep(0.3)
c.sealers[0].kill()
dead.kill()
last = newest(good)
say("the two nodes are at epochs", last, "and", newest(behind))
if "pkg/a" not in c.run("range", "--prefix", "", "--epoch", last).stdout:
    finish(2, "set-up failed: range fails too")
done = subprocess.run(["timeout", "20", SR, "--config", c.config, *watch, "--until", str(last)], capture_output=True, text=True)
if "pkg/a" in done.stdout:
    finish(0, "the watch printed the change")
finish(1, f"BUG: range proves epoch {last}, but the watch does not get there: {done.stderr[-300:]}")
