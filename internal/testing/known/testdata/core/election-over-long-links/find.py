import time

from longlinks import CONTROL, Cluster, finish, until

LIMIT, PATIENCE = 8, 30  # seconds without a root

c = Cluster("--nodes", 3, "--sealers", 5, "--shards", 2)
c.links.delay = lambda a, b: 0.15 if a.role == b.role == "sealer" and not CONTROL else 0


def next_root():
    """Returns how long the next root took to come, up to PATIENCE."""
    epoch, began = c.epoch(), time.monotonic()
    while c.epoch() == epoch and time.monotonic() - began < PATIENCE:
        time.sleep(0.1)
    return time.monotonic() - began


gaps = []
for _ in range(4):
    if max(next_root(), next_root()) > 4:
        finish(2, "set-up failed: roots were late before the fault")
    name = until(lambda: c.status().get("leader"), 30, "a leader")
    leader = next(p for p in c.sealers if p.name == name)
    leader.kill()
    gaps.append(next_root())
    if gaps[-1] > LIMIT:
        finish(1, f"with four of five sealers up, no root came for {'over ' * (gaps[-1] >= PATIENCE)}{gaps[-1]:.0f} s after the leader was killed")
    # A sealer's start brings an election too. That one gets no delay.
    delay, c.links.delay = c.links.delay, lambda a, b: 0
    leader.start()
    c.whole()
    c.links.delay = delay
finish(0, f"after each of {len(gaps)} kills of the leader, a root came within {max(gaps):.1f} s")
