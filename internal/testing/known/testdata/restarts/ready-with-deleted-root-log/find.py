import shutil
import time

from cluster import CONTROL, Cluster, fetch, finish, need, within

c = Cluster(3, 3)
need(30, lambda: c.epoch() > 3, "some epochs")
c.age()
url = c.nodes[0].url + "/v1/root?epoch=1"
need(10, lambda: fetch(url)[0] == 200, "the root of epoch 1")

for s in c.sealers:
    shutil.rmtree(s.dir + "/data/roots")
    if CONTROL:
        s.kill()
    time.sleep(6)
    end = time.monotonic() + 12
    while True:
        if not s.running():  # As `serve` does.
            s.start()
        if c.run("ready", s.machine, "--timeout", "1s").returncode == 0:
            break
        if time.monotonic() > end:
            finish(0, f"{s.name} is not ready without its root log")

c.restart()
c.whole()
if within(10, lambda: fetch(url)[0] == 200):
    finish(0, "the root of epoch 1 is still served")
finish(1, f"BUG: `ready` passed after each loss, and {c.sealers[0].metric('sealer_lost')} old records are gone from every sealer: {fetch(url)}")
