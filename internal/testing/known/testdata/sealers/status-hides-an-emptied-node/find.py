"""Sealers on old disks wait for an absent node, since another is emptied. Asking that one for the status must not end the wait.
In the control nobody asks."""

import json
import os
import shutil
import signal
import time

from cluster import CONTROL, Cluster, fetch, finish, get, need, say, within

c = Cluster(4, 3)
route = next(r for r in get(c.nodes[0].url + "/v1/map")["routes"] if {3, 4} <= set(r["members"]))
key = route["lo_hex"] + "41"
a, b, keeper, away = c.nodes
away.kill()
time.sleep(12)
a.kill()
b.kill()
for s in c.sealers:
    s.child.send_signal(signal.SIGSTOP)
for s in c.sealers:
    shutil.copytree(s.dir + "/data", s.dir + "/copy")
for s in c.sealers:
    s.child.send_signal(signal.SIGCONT)
away.start()
epoch = need(60, lambda: (d := c.run("--hex", "--json", "put", key, "confirmed")).returncode == 0 and json.loads(d.stdout)["epoch"], "a write")
first = need(10, lambda: (r := get(keeper.url + f"/v1/root?epoch={epoch}")).get("epoch") and r, "its root")
say(f"nodes 3 and 4 have acknowledged a write in epoch {epoch}")

for p in c.all:
    p.kill()
for s in c.sealers:
    shutil.rmtree(s.dir + "/data")
    os.rename(s.dir + "/copy", s.dir + "/data")
shutil.rmtree(keeper.dir + "/data")
for p in c.sealers + [a, b, keeper]:
    p.start()
time.sleep(8)
say("the sealers log:", [line[-80:] for s in c.sealers for line in s.logged("waiting for nodes")[-1:]])
if not CONTROL:
    say("the emptied node answers /v1/status with", fetch(keeper.url + "/v1/status")[0])
if not within(30, lambda: get(a.url + "/v1/root").get("epoch", 0) > epoch):
    finish(0, "the sealers sign nothing more")
second = need(10, lambda: (r := get(a.url + f"/v1/root?epoch={epoch}")).get("epoch") == epoch and r, "the root again")
if second["root"] == first["root"]:
    finish(0, "one root")
finish(1, f"BUG: epoch {epoch} has two signed roots, and get of the acknowledged key exits with {c.run('--hex', 'get', key).returncode}")
