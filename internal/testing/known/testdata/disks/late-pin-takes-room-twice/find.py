from cluster import CONTROL, KIB, Cluster, finish, isolate, key, short, until, within

isolate()
# 400 MiB of records, on disks of 1.6 times that and 210 MiB.
c = Cluster("--shards", 1, "--window", 5, disks=[850] * 3, memory="1GiB")
until(lambda: c.write("first", b"1") == "sealed", 30, "a write")
_, other, late = c.members()
late.stop()
c.load([key(i) for i in range(6400)], 64 * KIB)
c.wait_epochs(1)
if not CONTROL and c.run("pin", c.epoch()).returncode:
    finish(2, "set-up failed: no pin")
until(lambda: c.write("second", b"2") == "sealed", 30, "a write")
c.wait_epochs(1)

late.start()
c.wait_epochs(3)
whole = within(40, c.is_whole)
sizes = f"the node that was down stores {late.mib()} MiB and has {late.free_mib()} free, its peer {other.mib()} and {other.free_mib()}"
ready = c.run("ready", late.data_dir + "/../..", "--timeout", "1s")
finish(0 if whole else 1, f"{sizes}; whole: {whole}; ready says: {short(ready.stdout + ready.stderr)}")
