"""A node starts twice while it can read none of its store's files, and copies its shard each time. A record is deleted in between.
The other members lose their disks, and the reads come back. Every record must still prove.
In the control the first of those starts can read its files."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within

CONFIRMED = key(0) + "x"  # It shares a page with the deleted record.


def must(*args):
    got = c.run(*args)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


def start(fail):
    paths = [word for name in node.files("pages/*") for word in ("-P", name)]
    node.start(*paths, "-e", "trace=pread64", *(["-e", "inject=pread64:error=EIO"] if fail else []))
    until(node.has_started, 90, "the node to start")
    c.wait_epochs(3)
    c.whole()


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1, "--window", 10)
c.load(map(key, range(200)), 20)
lost, behind, node = c.members()
node.stop()
start(fail=not CONTROL)
node.stop()
must("delete", key(0))
start(fail=True)
say("the node is ready after its second start, and the shard has three replicas")

must("put", CONFIRMED, "yes")
c.wait_epochs(2)
for n in (lost, behind):
    n.kill()
    shutil.rmtree(n.data_dir)
node.heal()
until(lambda: not node.alive(), 30, "the node to notice that its reads succeed")
for n in c.nodes:
    n.start()
whole = within(90, c.is_whole)
got, listed = c.run("get", CONFIRMED), c.run("range", "", "", "--keys-only")
if whole and got.returncode == 0 and listed.returncode == 0:
    finish(0, "the shard is whole, and the confirmed write and all other records prove")
with open(node.log) as log:
    say(short(next((line for line in reversed(log.readlines()) if "digest" in line), "no damage is logged"), 400))
finish(1, f"the other two disks were lost, and 90 s later the confirmed write does not prove: {short(got.stderr or listed.stderr)}")
