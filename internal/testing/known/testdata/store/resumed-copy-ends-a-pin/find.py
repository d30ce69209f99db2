"""A shard moves off a node and back, and two epochs are pinned. The node starts once with the files since its previous start
unreadable, and nothing is written. When the reads come back, the other members lose their disks. Both pins must still prove.
In the control the files can be read."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within


def must(*args):
    got = c.run(*args, timeout=240)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


def listed(*flags):
    return c.run("range", "", "", "--keys-only", *flags)


forbid_aio()
c = Cluster("--nodes", 4, "--shards", 1, "--max-shards", 1, "--window", 10)
c.load(map(key, range(200)), 20)
*others, node = c.members()
spare = next(n for n in c.nodes if n not in (*others, node))
c.wait_epochs(2)
node.stop()  # Each start begins new files.
earlier = node.files("pages/*")
node.start()
c.whole()
must("drain", node.name)
c.wait_epochs(3)
must("drain", "--undo", node.name)
must("drain", spare.name)
c.whole()
pins = []
for name in "ab":
    must("put", name, "pinned")
    c.wait_epochs(1)
    pins.append(c.epoch())
    must("pin", pins[-1])
must("put", "c", "later")
c.wait_epochs(36)  # A checkpoint empties the WAL.
say(f"the shard is back on the node: {c.status().get('pins')}")

node.stop()
hidden = [f for f in node.files("pages/*") if f not in earlier]
say(f"hidden: {[f.rsplit('/')[-1] for f in hidden]} of {len(node.files('pages/*'))} files")
node.start(*(w for f in hidden for w in ("-P", f)), "-e", "trace=pread64", *([] if CONTROL else ["-e", "inject=pread64:error=EIO"]))
until(node.has_started, 90, "the node to start")
c.wait_epochs(5)
if node.heal():
    until(lambda: not node.alive(), 30, "the node to notice that its reads succeed")
node.stop()
for n in others:
    n.kill()
    shutil.rmtree(n.data_dir)
for n in (node, *others):
    n.start()
until(lambda: listed().returncode == 0, 90, "the newest records")
if within(45, lambda: all(listed("--epoch", e).returncode == 0 for e in pins)):
    finish(0, "both pins prove")
say(f"{c.status().get('pins')}")
finish(1, f"the node's disk lost no byte, and a pin does not prove: {short(listed('--epoch', pins[-1]).stderr)}")
