"""One member of a shard is dead. Another program fills the disks of the other two, just as they acknowledge a write. Thirteen nodes have room,
so after --replace-after the shard must be made anew there, and take writes. In the control the disks fill 1.5 s after the write.
With ALL=1 no member is dead, and all three disks fill."""

import os
import subprocess
import time

import disks
from cluster import CONTROL, SR, Cluster, fetch, finish, get, say, within

disks.isolate()
c = Cluster(16, 1, "--shards", 16, "--max-shards", 16, "--slots", 64, "--replace-after", "5s", start=False)
disks.start(c)
if c.run("put", "k", "old").returncode:
    finish(2, "set-up failed: put")


def provers():
    return [n for n in c.nodes if n.running() and fetch(n.url + "/v1/key?key=k&local=1")[0] == 200]


members = within(10, lambda: len(found := provers()) == 3 and found) or finish(2, "set-up failed: no three members")
full = members if os.environ.get("ALL") else members[1:]
if members[0] not in full:
    members[0].kill()
put = subprocess.Popen([SR, "--config", c.config, "put", "k", "new"], stdout=subprocess.DEVNULL)
while not any(get(n.url + "/v1/key?key=k&local=1").get("value") == "new" for n in full):
    if put.poll():
        finish(2, "set-up failed: put")
time.sleep(1.5 if CONTROL else 0)
for n in full:
    disks.fill(n)
if put.wait():
    finish(2, "set-up failed: put")
say("of", *[n.name for n in members], "these are full:", *[n.name for n in full])

if within(60, lambda: set(provers()) - set(members) and c.run("put", "k", "newer").returncode == 0):
    finish(0, "the shard takes writes again, on " + " ".join(n.name for n in provers()))
say(c.run("status").stdout)
held, refusal = provers(), c.run("put", "k", "newer")
for n in full:
    disks.resize(n, disks.SIZE)
say("with room again, a put succeeds:", within(30, lambda: c.run("put", "k", "newer").returncode == 0))
finish(1, f"BUG: after 60 s only {[n.name for n in held]} have the shard, and a put ends with {(refusal.stdout + refusal.stderr).strip()}")
