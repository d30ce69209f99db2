"""An epoch is pinned, writes are sealed, and their shard splits. Each node then gets a new disk in turn, and an epoch from before that is
pinned once it is whole. The writes are repeated under their ids. The control has no first pin."""

import collections
import json
import os
import random
import shutil
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import CONTROL, Cluster, finish, key, request, say, until

c = Cluster("--shards", 1, "--slots", 16, "--page-records", 8)
credential = c.dir + "/scripts/publisher.pem"
c.run("issue", "publisher", "scripts", "--all-keys", "--unsigned", "--out", os.path.dirname(credential), check=True)
with open(c.config) as f:
    tls = ssl.create_default_context(cadata=json.load(f)["ca"])
tls.load_cert_chain(credential)


def put_all():
    def put(i):
        reply = request(f"{c.nodes[0].write_url}/v1/key?key={key(i)}&id={ids[i]}&if_absent=1&wait_ms=3000", "PUT", b"value", tls)[1]
        return f"{reply.get('outcome')} {reply.get('reason', '')}".strip()

    with ThreadPoolExecutor(len(ids)) as pool:
        return collections.Counter(pool.map(put, range(len(ids))))


c.load(["first"], 8)
if not CONTROL:
    c.run("pin", c.epoch(), check=True)
began, ids = time.monotonic(), [f"{epoch:016x}{random.getrandbits(128):032x}" for epoch in [c.epoch()] * 40]
until(lambda: put_all()["sealed"] == len(ids), 15, "the writes")
c.wait_epochs(16)  # A peer sends the ids of 16 epochs at a time.
until(lambda: c.load([key(random.random()) for _ in range(150)], 8) and len(request(c.up().url + "/v1/map")[1]["routes"]) >= 6, 40, "splits")
for node in c.nodes:
    before = c.epoch()
    c.load(["0"], 8, node.name)
    node.stop()
    shutil.rmtree(node.data_dir)
    node.start()
    c.whole()
    c.run("pin", before, check=True)
    say(f"{node.name} has a new disk, and is whole")
got = until(lambda: (got := put_all())["sealed"] + got["unknown id_too_old"] == len(ids) and got, 25, "answers")
if (age := time.monotonic() - began) > 110:
    finish(2, f"set-up failed: it took {age:.0f} s")
finish(int(got["sealed"] < len(ids)), f"sealed writes that were repeated after {age:.0f} s got {dict(got)}")
