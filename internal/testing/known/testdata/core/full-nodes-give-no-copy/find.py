import os
import shutil
import time

from longlinks import CONTROL, Cluster, finish, request, until

PATIENCE = 30

c = Cluster("--nodes", 5, "--shards", 1, "--max-shards", 1, "--window", 3)
a, b, dead = (c.nodes[i - 1] for i in c.routes()[0]["members"])

for node in a, b:
    node.give_disk("300m")
c.whole()
if c.run("put", "key", "value").returncode:
    finish(2, "set-up failed: the put was not sealed")
time.sleep(2)

for node in [a] if CONTROL else [a, b]:
    with open(node.data + "/somebody's log", "wb") as f:
        os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(node.data).free - (8 << 20))
dead.kill()
time.sleep(8)
for node in a, b:
    until(lambda: c.run("get", "key", "--node", node.url).returncode == 0, 10, f"a proof from {node.name}")
if c.run("drain", dead.name, "--no-wait").returncode:
    finish(2, "set-up failed: drain was refused")

spare = [n for n in c.nodes if n not in (a, b, dead)]
began = time.monotonic()
while time.monotonic() - began < PATIENCE:
    if any(request(n.url + "/v1/key?key=key&local=1")[0] == 200 for n in spare):
        finish(0, f"a node with room had the shard after {time.monotonic() - began:.0f} s")
    time.sleep(0.5)
finish(1, f"two full members prove the record, but after {PATIENCE} s neither empty node has a copy")
