"""With one member stopped, two records are put and one of them is deleted. A second member starts with the logs of both changes
unreadable, and is repaired. The third loses its disk, and only the log of the puts comes back. Every record must still prove.
In the control neither log comes back."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within

CONFIRMED = key(0) + "x"  # It shares a page with the deleted record.


def must(*args):
    got = c.run(*args)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


def start(files):
    node.start(*(word for name in files for word in ("-P", name)), "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
    until(node.has_started, 90, "the node to start")


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1)
c.load(map(key, range(1, 200)), 20)
lost, behind, node = c.members()
c.wait_epochs(2)
behind.stop()
c.load([key(0), CONFIRMED], 20)
c.wait_epochs(2)
node.stop()  # Each start begins a log.
node.start()
until(node.ready, 60, "the node")
must("delete", key(0))
c.wait_epochs(36)  # A checkpoint empties the WAL.
node.stop()
puts, deletes = node.files("pages/*.rows")
start([puts, deletes])
c.wait_epochs(3)
until(lambda: node.ready() and c.run("get", CONFIRMED, "--node", node.url).returncode == 0, 60, "the repair")
say("the node has been repaired, is ready, and proves the confirmed write")

lost.kill()
shutil.rmtree(lost.data_dir)
node.stop()
start([puts, deletes] if CONTROL else [deletes])
behind.start()
lost.start()
whole = within(90, c.is_whole)
got, listed = c.run("get", CONFIRMED), c.run("range", "", "", "--keys-only")
if whole and got.returncode == 0 and listed.returncode == 0:
    finish(0, "the shard is whole, and the confirmed write and all other records prove")
with open(node.log) as log:
    log.seek(node.log_start)
    say(short(next((line for line in log if "digest" in line), "no damage is logged"), 400))
finish(1, f"one disk was lost, and 90 s later the confirmed write does not prove: {short(got.stderr or listed.stderr)}")
