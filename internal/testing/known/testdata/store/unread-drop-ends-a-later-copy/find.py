"""A shard moves off a node, which then starts with its newest file of steps unreadable. The shard moves back, and the node is
one of the two that confirm a write. The other loses its disk, and the read comes back. Every record must still prove.
In the control the file can be read."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within


def must(*args):
    got = c.run(*args, timeout=240)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


forbid_aio()
c = Cluster("--nodes", 4, "--shards", 1, "--max-shards", 1, "--window", 10)
c.load(map(key, range(200)), 20)
lost, behind, node = c.members()
spare = next(n for n in c.nodes if n not in (lost, behind, node))
c.wait_epochs(2)
node.stop()  # Each start begins a file of steps.
node.start()
c.whole()
must("drain", node.name)
c.wait_epochs(3)
must("drain", "--undo", node.name)
node.kill()
must("drain", "--no-wait", spare.name)  # The move begins before the node is missed.
node.start("-P", node.files("pages/*.steps")[-1], "-e", "trace=pread64", *([] if CONTROL else ["-e", "inject=pread64:error=EIO"]))
until(node.has_started, 90, "the node to start")
must("drain", spare.name)
c.whole()
say("the shard is back on the node, which is ready, and has three replicas")

behind.stop()
say("with one other member stopped: " + short(must("put", "confirmed", "yes")))
c.wait_epochs(36)  # A checkpoint empties the WAL.
lost.kill()
shutil.rmtree(lost.data_dir)
if node.heal():
    until(lambda: not node.alive(), 30, "the node to notice that its reads succeed")
node.stop()
for n in (node, behind, lost):
    n.start()
whole = within(90, c.is_whole)
got, listed = c.run("get", "confirmed"), c.run("range", "", "", "--keys-only")
if whole and got.returncode == 0 and listed.returncode == 0:
    finish(0, "the shard is whole, and the confirmed write and all other records prove")
with open(node.log) as log:
    log.seek(node.log_start)
    say(short(next((line for line in log if "level=INFO" not in line), "the node logs no warning"), 400))
finish(1, f"one disk was lost, and 90 s later the confirmed write does not prove: {short(got.stderr or listed.stderr)}")
