"""One member of a shard is dead. Another program fills the disks of the other two, just as they acknowledge a write. Thirteen nodes have room,
so after --replace-after the shard must be made anew there, and take writes. In the control the disks fill 1.5 s after the write.
With ALL=1 no member is dead, and all three disks fill."""

import atexit
import ctypes
import os
import subprocess
import sys
import time

from cluster import CONTROL, SR, Cluster, fetch, finish, get, say, sh, within

if not os.environ.get("MOUNTS"):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        finish(2, "set-up failed: this needs root, for mounts")
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], {**os.environ, "MOUNTS": "1"})

c = Cluster(16, 1, "--shards", 16, "--max-shards", 16, "--slots", 64, "--replace-after", "5s", start=False)
for n in c.nodes:
    sh(f"mv {n.dir} {n.dir}.0; mkdir {n.dir}; mount -t tmpfs -o size=400m disk {n.dir}; cp -a {n.dir}.0/. {n.dir}; rm -r {n.dir}.0")
    atexit.register(sh, f"umount -l {n.dir}")
for p in c.all:
    p.start()
c.whole()
if c.run("put", "k", "old").returncode:
    finish(2, "set-up failed: put")


def resize(node, size):
    remount = 32
    assert ctypes.CDLL(None).mount(b"disk", node.dir.encode(), b"tmpfs", ctypes.c_ulong(remount), f"size={size}".encode()) == 0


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
    disk = os.statvfs(n.dir)
    resize(n, (disk.f_blocks - disk.f_bfree) * disk.f_frsize)
if put.wait():
    finish(2, "set-up failed: put")
say("of", *[n.name for n in members], "these are full:", *[n.name for n in full])

if within(60, lambda: set(provers()) - set(members) and c.run("put", "k", "newer").returncode == 0):
    finish(0, "the shard takes writes again, on " + " ".join(n.name for n in provers()))
say(c.run("status").stdout)
held, refusal = provers(), c.run("put", "k", "newer")
for n in full:
    resize(n, 400 << 20)
say("with room again, a put succeeds:", within(30, lambda: c.run("put", "k", "newer").returncode == 0))
finish(1, f"BUG: after 60 s only {[n.name for n in held]} have the shard, and a put ends with {(refusal.stdout + refusal.stderr).strip()}")
