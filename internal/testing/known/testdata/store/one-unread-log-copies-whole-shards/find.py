"""A node starts with one small log of rows unreadable, and is a few writes behind. It must keep to --memory.
In the control the file can be read."""

import os

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, until, within

RECORDS = 250000


def name(i):
    return key(i) * 30  # Long keys reach the size with fewer records.


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1, "--slots", 4096, "--window", 10, memory="512MiB")
c.load(map(name, range(RECORDS)), 8, timeout=300)
node = c.members()[2]
node.stop()
node.command[node.command.index("--memory") + 1] = "128MiB"
node.start()
c.whole()
c.wait_epochs(12)
node.stop()
node.start()
c.whole()

# One record in a hundred is replaced. Those rows are all that the newest log has.
c.load(map(name, range(0, RECORDS, 100)), 8, "again")
c.wait_epochs(36)  # A checkpoint empties the WAL.
say(f"so far the node has had {node.peak_mib()} MiB resident")
node.stop()
for turn in range(4):
    c.load([name(1 + turn)], 8, "later")
log, before = node.files("pages/*.rows")[-1], node.mib()
say(f"the log has {os.path.getsize(log) >> 10} KiB, and the store {before} MiB")
node.start("-P", log, "-e", "trace=pread64", *([] if CONTROL else ["-e", "inject=pread64:error=EIO"]))
until(node.has_started, 90, "the node to start")
c.wait_epochs(5)
whole = within(90, c.is_whole)
peak = node.peak_mib()
finish(1 if peak > 160 else 0, f"with --memory 128MiB the node had {peak} MiB resident, and its store went from {before} to {node.mib()} MiB; whole: {whole}")
