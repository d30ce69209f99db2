"""The first sealer of three is cut off from the other two, so roots go on. An operator's full audit that outlasts the window must still pass.
In the control it is the last sealer."""

import json
import os
import signal
import subprocess
import time

from cluster import CONTROL, SR, Cluster, finish, firewall, isolate, need, say

isolate()
c = Cluster(3, 3, "--shards", 64, "--slots", 256, "--page-records", 16, "--window", 5)
records = "".join(json.dumps({"key_hex": os.urandom(8).hex(), "value": os.urandom(100).hex()}) + "\n" for _ in range(100000))
if c.run("import", "-", input=records).returncode:
    finish(2, "set-up failed: import")
alone = c.sealers[2 if CONTROL else 0]
firewall(*(f"meta skgid {x.group} ip daddr {y.host} drop" for s in c.sealers if s is not alone for x, y in ((alone, s), (s, alone))))
time.sleep(10)
need(20, lambda: c.run("put", "a", "b").returncode == 0, "a write")

# Once it has begun to fetch records, it gets about a hundredth of a core for 25 s. That stands in for a registry that takes long to read.
audit = subprocess.Popen([SR, "--config", c.config, "audit", "--full"], env={**os.environ, "GOMAXPROCS": "1"},
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def fetched():
    with open(f"/proc/{audit.pid}/io") as f:
        return int(f.readline().split()[1])


while audit.poll() is None and fetched() < 1000000:
    time.sleep(0.02)
if audit.poll() is not None:
    finish(2, "set-up failed: the audit ended early: " + audit.stdout.read())
for _ in range(30):
    audit.send_signal(signal.SIGSTOP)
    time.sleep(0.8)
    audit.send_signal(signal.SIGCONT)
    time.sleep(0.01)
say("the audit runs freely again")
said = " ".join(audit.communicate()[0].split())
if audit.returncode == 0:
    finish(0, said)
finish(*((1, "BUG: " + said) if "window" in said else (2, "set-up failed: " + said)))
