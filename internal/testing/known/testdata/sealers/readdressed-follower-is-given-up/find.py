"""A running sealer of three is given a new address, and goes on as a follower. Later it is paused, and a short cut of the leader's network moves the lead to the other follower.
Then it resumes and the first leader dies. Two sealers that never restarted are left, so roots must go on. In the control there is no `readdress`."""

import signal
import time

from cluster import CONTROL, Cluster, finish, firewall, isolate, need, say, sh, within

isolate()
sh("ip addr add 10.77.0.1/24 dev lo")  # A process that listens on loopback would need a restart.
c = Cluster(3, 3, net="10.77.0")


def seals(seconds):
    epoch = c.epoch()
    return within(seconds, lambda: c.epoch() > epoch + 1)


def leads(sealer):
    return sealer.metric("sealer_leading") == 1


need(20, lambda: seals(10), "roots")
first = c.leader()
other, moved = (s for s in c.sealers if s is not first)
if not CONTROL:
    need(20, lambda: c.run("readdress", moved.host, "10.77.0.99").returncode == 0, "readdress")
time.sleep(10)
c.whole()
if not leads(first):
    finish(2, "set-up failed: the lead moved early")

moved.child.send_signal(signal.SIGSTOP)
time.sleep(1)
for _ in range(30):
    firewall(f"meta skgid {first.group} tcp sport != {first.peer_port - 1} drop")
    need(10, lambda: not leads(first), "the leader to step down")
    time.sleep(1)
    firewall()
    if need(20, lambda: next(filter(leads, (first, other)), None), "a leader") is other:
        break
else:
    finish(2, "set-up failed: the lead did not move")
time.sleep(6)
need(20, lambda: seals(10), "roots")
first.kill()
moved.child.send_signal(signal.SIGCONT)
time.sleep(1)
if seals(30):
    finish(0, "roots go on")
say(other.logged("counts as stopped"), moved.logged("WARN")[-1:])
finish(1, "BUG: two sealers of three run, and neither has restarted, yet no root has come for 30 s")
