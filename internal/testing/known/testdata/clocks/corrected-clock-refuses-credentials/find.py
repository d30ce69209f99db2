"""The clock of one node of three is two years slow, as after a start with a flat battery, and is then set right.
No write of a valid credential may be refused as forbidden. In the control the clock was an hour slow."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import clock
from cluster import CONTROL, SR, Cluster, finish, need, say

BEHIND = 3600 if CONTROL else 2 * 365 * 86400

c = Cluster(3, 3, start=False)
wrong = c.nodes[0]
with open(wrong.log, "ab") as log:
    wrong.child = clock.start(-BEHIND, [SR, "node", "--dir", wrong.dir, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log)
for p in c.all[1:]:
    p.start()
c.whole()
if c.run("issue", "publisher", "acme", "--all-keys", "--out", c.dir + "/acme").returncode:
    finish(2, "set-up failed: issue")


def put(first_byte):
    return subprocess.run([SR, "--config", c.dir + "/acme/client.json", "--hex", "put", f"{first_byte:02x}", "v"], capture_output=True, text=True)


def failures():
    """Writes to each shard at once."""
    return [done for done in ThreadPoolExecutor(8).map(put, range(16, 256, 32)) if done.returncode]


for attempt in range(1, 6):
    clock.step(wrong.child, -BEHIND)
    need(10, lambda: abs((wrong.metric("clock_error_seconds") or 0) + BEHIND) < 5, "a wrong clock")
    need(30, lambda: not failures(), "writes beside the wrong clock")
    time.sleep(0.3)  # Those ended with a root, so the next is far off.
    clock.step(wrong.child, 0)
    refused = [said for done in failures() if "forbidden" in (said := (done.stdout + done.stderr).strip())]
    say(f"attempt {attempt}: {len(refused)} of 8 writes are forbidden")
    if refused:
        finish(1, f"BUG: once a node's clock was set right, a valid credential got: {refused[0]}")
finish(0, "no write was forbidden")
