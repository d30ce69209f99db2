"""Another program fills one node's disk just after a seal, while all shards are being written. Its replicas are made anew on other nodes. Once their epochs have left the window,
it must delete its copies, which gives it room again. In the control the writes pause while the disk fills."""

import os
import subprocess
import threading
import time

import disks
from cluster import CONTROL, SR, Cluster, finish, get, say, within

disks.isolate()
c = Cluster(6, 1, "--shards", 4, "--max-shards", 4, "--slots", 64, "--window", 4, "--replace-after", "5s", start=False)
disks.start(c)
KEYS = [f"{first:02x}" for first in range(32, 256, 64)]
HEADER = "key_hex\tvalue\n"
table = HEADER + "".join(f"{key}{i:04x}\t{os.urandom(1 << 18).hex()}\n" for i in range(120) for key in KEYS)
if (done := c.run("import", "--format", "tsv", "-", input=table)).returncode:
    finish(2, "set-up failed: import: " + done.stderr[:300])
writing = threading.Event()


def write():
    stream = subprocess.Popen([SR, "--config", c.config, "import", "--format", "tsv", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    os.write(stream.stdin.fileno(), HEADER.encode())
    while writing.wait():
        os.write(stream.stdin.fileno(), "".join(f"{key}ff{os.urandom(4).hex()}\tv\n" for key in KEYS).encode())
        time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
if not CONTROL:
    writing.set()
time.sleep(7)
node = max(c.nodes, key=disks.used)
before = disks.used(node) >> 20
epoch = get(node.url + "/v1/root")["epoch"]
while get(node.url + "/v1/root")["epoch"] == epoch:
    pass
disks.fill(node)
say(node.name, "is full, with", before, "MiB")
time.sleep(3)
writing.set()
if not within(45, lambda: c.status().get("shards_under_replicated") == 0):
    finish(2, "set-up failed: its replicas were not made anew")
say("all shards have three other members")
if within(60, lambda: disks.used(node) >> 20 < before / 2):
    finish(0, f"it has deleted its copies, and takes {disks.used(node) >> 20} MiB")
say(c.run("status").stdout, c.run("members").stdout)
finish(1, f"BUG: 60 s after its shards have moved, with a window of 8 s, {node.name} still takes {disks.used(node) >> 20} of {before} MiB")
