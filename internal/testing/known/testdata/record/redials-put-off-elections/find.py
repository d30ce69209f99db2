import time

from longlinks import CONTROL, Cluster, finish, until

PATIENCE = 25  # seconds without a root

c = Cluster("--nodes", 3, "--sealers", 5, "--shards", 2)


def leading():
    name = until(lambda: c.status().get("leader"), 30, "a leader")
    return next(p for p in c.sealers if p.name == name)


def roots_come(seconds):
    want, end = c.epoch() + 2, time.monotonic() + seconds
    while c.epoch() < want and time.monotonic() < end:
        time.sleep(0.1)
    return c.epoch() >= want


time.sleep(5)
leader = leading()
far = c.sealers[(c.sealers.index(leader) + 1) % 5]
if not CONTROL:
    c.links.delay = lambda a, b: 0.15 if far in (a, b) else 0
time.sleep(4)
far.kill()
if not roots_come(15) or leading() is not leader:
    finish(2, "set-up failed: the leader did not outlast the far sealer")

leader.kill()
if not roots_come(PATIENCE):
    finish(1, f"with three of five sealers up, and no delay between them, roots stopped for over {PATIENCE} s")
finish(0, "another sealer took over, and roots went on")
