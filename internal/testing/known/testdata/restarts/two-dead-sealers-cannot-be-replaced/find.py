import time

from cluster import CONTROL, Cluster, finish, need, within

c = Cluster(3, 5)
need(30, lambda: c.epoch() > 3, "some epochs")
c.age()


def damage():
    """Flips a bit of epoch 1's header on every sealer. The control spares one that survives."""
    for s in c.sealers[1 if CONTROL else 0:]:
        with open(s.dir + "/data/roots/headers", "r+b") as f:
            data = bytearray(f.read())
            data[80] ^= 4
            f.seek(0)
            f.write(data)


c.restart(damage)
c.whole()

for s in c.sealers[3:]:
    s.kill()
time.sleep(14)  # The scrub passes over the old roots.
epoch = c.epoch()
need(10, lambda: c.epoch() > epoch, "roots from three sealers")

invitations = {n: c.invite(f"sealer-{n - 10}", n) for n in (14, 15)}
tries = []
if within(15, lambda: any(tries.append(c.join(i, n)[0]) or tries[-1].returncode == 0 for n, i in invitations.items())):
    finish(0, "a dead sealer's seat is filled")
finish(1, f"BUG: neither dead sealer can be replaced; join exits with {tries[-1].returncode}: {tries[-1].stderr.strip()}")
