"""A power cut ends all, and one sealer of three for good. The others go on with --lost, and a successor is invited. Then one of them
restarts as its service has it, without the flag. The dead one should count as stopped. In the control it dies only after the power cut."""

import time

from cluster import CONTROL, Cluster, finish, say, within

c = Cluster(3, 3)
a, b, dead = c.sealers
for p in c.all:
    p.kill()
for p in c.nodes + [dead] * CONTROL:
    p.start()
for p in a, b:
    p.start(*([] if CONTROL else ["--lost", dead.name]))
c.whole()
dead.kill()
c.invite(dead.name, 11)
time.sleep(12)
b.kill()
b.start()
epoch = c.epoch()
if within(30, lambda: c.epoch() > epoch + 2):
    finish(0, "roots go on")
say(b.logged("WARN")[-1:])
finish(1, "BUG: the dead sealer's port is closed and its successor invited, yet a restart of a second has stopped roots for 30 s")
