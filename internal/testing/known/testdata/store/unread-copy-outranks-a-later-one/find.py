"""A node starts with its store's files unreadable, and copies its shard. At its next start those can be read, but not the
new ones. It is one of the two that confirm a write. The other loses its disk, and the reads come back. Every record must still prove.
In the control the second start can read all its files."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within


def must(*args):
    got = c.run(*args)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


def start(files, fail):
    node.start(*(word for name in files for word in ("-P", name)), "-e", "trace=pread64", *(["-e", "inject=pread64:error=EIO"] if fail else []))
    until(node.has_started, 90, "the node to start")
    c.wait_epochs(3)
    c.whole()


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1, "--window", 10)
c.load(map(key, range(200)), 20)
lost, behind, node = c.members()
c.wait_epochs(2)
node.stop()
old = node.files("pages/*")
start(old, fail=True)
node.stop()
must("put", "missed", "yes")
start([name for name in node.files("pages/*") if name not in old], fail=not CONTROL)
say("the node is ready after its second start, and the shard has three replicas")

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
