import os
import threading

from cluster import CONTROL, KIB, Cluster, finish, key, say, until, within

BUDGET = 128
c = Cluster("--shards", 1, memory=f"{BUDGET}MiB")
node = c.members()[-1]
# The store's syncs take over a second each on one backup, as on a busy disk. The WAL is as fast as ever.
if not CONTROL:
    paths = [word for i in range(1, 200) for kind in ("rows", "steps") for word in ("-P", f"{node.data_dir}/pages/{i:08x}.{kind}")]
    node.harm("-e", "trace=fdatasync", *paths, "-e", "inject=fdatasync:delay_exit=1100ms")
stop = threading.Event()


def write(i):
    while not stop.is_set():
        c.write(key(i), os.urandom(256 * KIB))


for i in range(24):
    threading.Thread(target=write, args=(i,), daemon=True).start()
for _ in range(10):
    if within(10, lambda: node.mib("wal/*") >= 100):
        break
    say(f"MiB in the WALs: {[n.mib('wal/*') for n in c.nodes]}; peak {[n.peak_mib() for n in c.nodes]}; repairs {node.metric('repairs_total')}")
before = node.peak_mib()
node.kill()
stop.set()
wal = node.mib("wal/*")
node.start()
until(node.ready, 60, "the node")
peak = node.peak_mib()
finish(1 if peak > BUDGET * 1.5 else 0, f"{node.name} had {wal} MiB of WAL and at most {before} MiB resident; its start took {peak} MiB, of a budget of {BUDGET}")
