"""sealer-5 is paused while sealer-2 is replaced. In the control it is paused only afterwards."""

import time

from machines import CONTROL, finish, folder, log, must, need, run, say, stop, up, within, words
from sealers import create, elect, pause, resume, succeed

create()
succeed(4, 9)
stop(4)
need(30, lambda: all(map(up, range(5, 10))), "the sealers")
say("one sealer was replaced while all were up")

if not CONTROL:
    pause(8)
    time.sleep(8)  # Its connections time out, and nothing more is queued for it.
succeed(5, 10)
stop(5)
need(30, lambda: all(map(up, [6, 7, 9, 10] + [8] * CONTROL)), "the sealers")
pause(8)
elect(10, [6, 7, 9])
say("a second was replaced, and its successor leads")
resume(8)

time.sleep(6)
must("put", "k", "v")
if within(40, lambda: up(8)):
    finish(0, "the paused sealer has caught up")
print(*log(8)[-2:], must("status"), sep="\n")
finish(1, "BUG: every machine is up, and the sealer that was paused stays behind; ready: " + words(run("ready", folder(8), "--timeout", "2s")))
