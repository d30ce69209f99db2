"""Every sealer has been replaced. During a full stop, nodes first, node-3's machine loses its folder. In the control it keeps it."""

import shutil
import time

from machines import CONTROL, finish, folder, log, must, need, run, say, start, stop, unpack, up, within, words
from sealers import create, succeed

create(sealers=3)
must("put", "k", "v")
for old in 4, 5, 6:
    succeed(old, old + 3)
    stop(old)
    time.sleep(3)
machines = [1, 2, 3, 7, 8, 9]
need(30, lambda: all(map(up, machines)), "the machines")
must("put", "k", "v")
for n in machines:
    stop(n)
    if n == 3:
        time.sleep(3)  # The sealers make a root that no node gets.
if not CONTROL:
    shutil.rmtree(folder(3))
    unpack(3)
for n in machines:
    start(n)
say("every machine has been started again")

if within(45, lambda: run("put", "k", "w").returncode == 0):
    finish(0, "writes are sealed again")
print(*[line for n in (7, 8, 9) for line in log(n) if "waiting for" in line][-1:], *log(3)[-1:], sep="\n")
finish(1, "BUG: every machine is up, and nothing is sealed; put: " + words(run("put", "k", "w")))
