import shutil
import time

from cluster import CONTROL, Cluster, finish, need, within

c = Cluster(3, 3, start=False)
lost = c.sealers[0]
shutil.copytree(lost.dir, c.dir + "/first", symlinks=True)
for p in c.all:
    p.start()
c.whole()

for seat in (2,) if CONTROL else (1, 2):
    done, successor = c.join(c.invite(c.sealers[seat].name, 10 + seat), 10 + seat)
    if not successor:
        finish(2, "set-up failed: join: " + done.stderr)
    successor.start()
    need(30, lambda: c.run("ready", successor.machine).returncode == 0, "the successor")
    c.sealers[seat].kill()
    c.sealers[seat] = successor

# Sealer 1 loses its folder. Before it is back, another sealer restarts.
lost.kill()
shutil.rmtree(lost.dir)
c.sealers[1].kill()
c.sealers[1].start()
time.sleep(5)
shutil.copytree(c.dir + "/first", lost.dir, symlinks=True)
lost.start()

epoch = c.epoch()
if within(40, lambda: c.epoch() > epoch + 1 and lost.ready()):
    finish(0, "roots resume, and sealer-1 is ready")
if not all(p.running() for p in c.nodes + c.sealers):
    finish(2, "set-up failed: a process has ended")
finish(1, f"BUG: every sealer and node has run for 40 s, and roots stay at epoch {c.epoch()}; sealer-1 logs {lost.logged('')[-1]}")
