"""A node is drained, and deletes its shards. The drain is undone, and the node hangs and is restarted as they come back.
The control restarts it before the drain is undone."""

import signal
import time

from cluster import CONTROL, Cluster, finish, request, say, short, until

c = Cluster("--nodes", 4, "--shards", 16, "--slots", 16, "--window", 2)
node = c.nodes[0]
c.load([f"{i:02x}" for i in range(256)], 8)
segments = node.files("wal/*.wal")
until(lambda: segments[-1] not in node.files("wal/*.wal"), 75, "a checkpoint")
c.run("drain", node.name, check=True)
c.wait_epochs(2)
say(f"{node.name} is empty")
if CONTROL:
    node.kill()
    node.start()
    c.whole()
    c.wait_epochs(2)
c.run("drain", node.name, "--undo", check=True)
if not CONTROL:
    node.child.send_signal(signal.SIGSTOP)
    time.sleep(3)
    node.kill()
    node.start()
c.whole()
c.wait_epochs(6)
counted = [line for line in request(node.url + "/metrics")[1]["text"].splitlines() if "damage" in line and not line.startswith("#")]
with open(node.log) as log:
    warned = [line for line in log if "damaged" in line]
finish(int(bool(warned)), f"with a sound disk, {node.name} has {counted}, and logged {len(warned)} warnings: {short(''.join(warned[:1]))}")
