"""One shard's pages grow until its puts are refused. Deletes must still work, since only they can shrink it."""

from cluster import CONTROL, Cluster, finish, key, say, until, within

# No shard can split. In the control every shard is on the same three nodes.
c = Cluster("--nodes", 3 if CONTROL else 5, "--shards", 32, "--max-shards", 32, "--slots", 4, memory="128MiB")
# The keys ascend, so the last page takes nearly all of them.
names = sorted("a" + (key(i) * 32)[:1000] for i in range(20000))
until(lambda: c.write(names[0], b"1") == "sealed", 30, "a write")
c.load(names, 8, must=False, timeout=15)
put = c.write("a-new-key", b"1")
say(f"with {c.status()['records']} records a put gets: {put}")
if put not in ("sealed", "memory_full"):
    finish(2, "set-up failed: the put got " + put)

outcomes = []
deleted = within(40, lambda: outcomes.append(c.write(names[0])) or outcomes[-1] == "sealed", 2)
finish(
    0 if deleted else 1,
    f"{len(outcomes)} tries of a delete got {sorted(set(outcomes))}; {c.status()['shards_without_quorum']} shards have no quorum; "
    f"disk_stuck: {[n.metric('disk_stuck') for n in c.nodes]}",
)
