"""A sealer is replaced, with the second of two invitations. Later its successor is paused for a while, and then the leader dies.
Two whole sealers of three run, so roots must go on. In the control there is one invitation."""

import signal
import time

from cluster import CONTROL, Cluster, finish, need, say, within

c = Cluster(3, 3)
old = next(s for s in c.sealers if s is not c.leader())
if not CONTROL:
    c.invite(old.name, 11)
invitation = c.invite(old.name, 11)
new = need(40, lambda: c.join(invitation, 11)[1], "the join")
c.sealers[c.sealers.index(old)] = new
old.kill()
new.start()
c.whole()

new.child.send_signal(signal.SIGSTOP)
time.sleep(8)
leader = need(20, lambda: next((s for s in c.sealers if s is not new and s.metric("sealer_leading") == 1), None), "a leader")
leader.kill()
new.child.send_signal(signal.SIGCONT)
epoch = c.epoch()
if within(30, lambda: c.epoch() > epoch + 2):
    finish(0, "roots go on")
say([line for s in c.sealers for line in s.logged("counts as stopped")[-1:] + s.logged("WARN")[-1:]])
finish(1, "BUG: two sealers of three run, neither has restarted or is being replaced, and no root has come for 30 s")
