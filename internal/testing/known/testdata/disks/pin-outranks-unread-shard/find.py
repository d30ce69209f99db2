import signal
import time
from pathlib import Path

from cluster import CONTROL, KIB, Cluster, finish, forbid_aio, key, say, until, within

forbid_aio()
c = Cluster("--shards", 1, memory="128MiB")
until(lambda: c.write("first", b"1") == "sealed", 30, "a write")
c.wait_epochs(1)
if not CONTROL and c.run("pin", c.epoch()).returncode:
    finish(2, "set-up failed: no pin")
c.wait_epochs(1)
node, dead, behind = c.members()

# One node is paused, so the other two seal the records. Then one of those dies for good.
behind.child.send_signal(signal.SIGSTOP)
c.nodes.remove(behind)
c.nodes.insert(0, behind)  # Nothing is asked of it.
names = [key(i) for i in range(400)]
c.load(names, 64 * KIB)
c.wait_epochs(2)
node.stop()
dead.stop()
before = node.mib()

# The last copy's node starts while its store cannot be read. Not a byte of that is changed.
paths = [word for name in node.files("pages/*") for word in ("-P", name)]
earlier = len(Path(node.log).read_text())
node.start("-e", "trace=pread64", *paths, "-e", "inject=pread64:error=EIO")
# The paused node comes back just after this one has learned of its shard, and first dials its peers.
within(20, lambda: f"peer={dead.name}" in Path(node.log).read_text()[earlier:], 0.05)
time.sleep(0.7)
behind.child.send_signal(signal.SIGCONT)
time.sleep(4)
say(f"reads that failed: {node.heal()}")
within(5, lambda: not node.alive())
node.stop()
node.start()
within(12, lambda: node.ready() and behind.ready())
wrong = c.unreadable(names, 64 * KIB)
finish(1 if wrong else 0, f"the node's store had {before} MiB, and has {node.mib()}; {wrong or 'all records are proven'}")
