"""The clock of one sealer of three is two years slow, as after a start with a flat battery, and is set right just before a root.
No write of a valid credential may be refused as forbidden. In the control the clock was an hour slow."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import clock
from cluster import CONTROL, SR, Cluster, finish, get, need, say

BEHIND = 3600 if CONTROL else 2 * 365 * 86400

c = Cluster(3, 3, start=False)
for p in c.sealers:
    with open(p.log, "ab") as log:
        p.child = clock.start(0, [SR, "sealer", "--dir", p.dir, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log)
for p in c.nodes:
    p.start()
c.whole()
if c.run("issue", "publisher", "acme", "--all-keys", "--out", c.dir + "/acme").returncode:
    finish(2, "set-up failed: issue")


def put(first_byte):
    done = subprocess.run([SR, "--config", c.dir + "/acme/client.json", "--hex", "put", f"{first_byte:02x}", "v"], capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()


def await_root():
    url = c.nodes[0].url + "/v1/root"
    last = get(url).get("epoch")
    while get(url).get("epoch") == last:
        time.sleep(0.005)


# Only a sealer that sends some node its notices matters, so each has a turn.
for wrong in c.sealers * 2:
    clock.step(wrong.child, -BEHIND)
    need(10, lambda: abs((wrong.metric("clock_error_seconds") or 0) + BEHIND) < 5, "a wrong clock")
    await_root()
    time.sleep(1.94)
    clock.step(wrong.child, 0)
    time.sleep(0.2)
    ages = [round(n.metric("root_age_seconds")) for n in c.nodes]
    refused = [said for said in ThreadPoolExecutor(8).map(put, range(16, 256, 32)) if "forbidden" in said]
    say(f"{wrong.name}, while {c.leader().name} leads: the nodes' roots are {ages} s old, and {len(refused)} of 8 writes are forbidden")
    if refused:
        finish(1, f"BUG: once a sealer's clock was set right, a valid credential got: {refused[0]}")
finish(0, "no write was forbidden")
