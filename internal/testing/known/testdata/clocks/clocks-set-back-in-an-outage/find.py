"""The sealers' clocks are 30 s fast, and are set right during an outage of 35 s. Once roots are back,
a credential that has not expired must be able to write. In the control the clocks were always right."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import clock
from cluster import CONTROL, SR, Cluster, finish, need, say

AHEAD, OUTAGE, LIFE = 0 if CONTROL else 30, 35, 58

c = Cluster(3, 3, start=False)
for p in c.sealers:
    with open(p.log, "ab") as log:
        p.child = clock.start(AHEAD, [SR, "sealer", "--dir", p.dir, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log)
for p in c.nodes:
    p.start()
c.whole()
# The shortest life is a day, so it is issued as if nearly a day ago.
issue = clock.start(LIFE - 86400, [SR, "--config", c.config, "--json", "issue", "publisher", "acme", "--all-keys", "--days", "1", "--out", c.dir + "/acme"], stdout=subprocess.PIPE)
expires = datetime.fromisoformat(json.loads(issue.communicate()[0])["expires"]).timestamp()


def put(first_byte):
    done = subprocess.run([SR, "--config", c.dir + "/acme/client.json", "--hex", "put", f"{first_byte:02x}", "v"], capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()


for p in c.sealers[:2]:
    p.kill()
clock.step(c.sealers[2].child, 0)
time.sleep(OUTAGE)
last = c.epoch()
for p in c.sealers[:2]:
    p.start()
need(20, lambda: c.epoch() >= last + 3, "three roots")
say("the nodes' roots are", [round(n.metric("root_age_seconds")) for n in c.nodes], "s old")
refused = [said for said in ThreadPoolExecutor(8).map(put, range(16, 256, 32)) if "forbidden" in said]
if (left := expires - time.time()) < 1:
    finish(2, "set-up failed: the credential has expired")
if refused:
    finish(1, f"BUG: {left:.0f} s before their credential expires, {len(refused)} of 8 writes got: {refused[0]}")
finish(0, "no write was forbidden")
