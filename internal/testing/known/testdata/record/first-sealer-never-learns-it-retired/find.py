"""sealer-1 is replaced while it is paused, and then returns. In the control it is sealer-2."""

import time

from machines import CONTROL, finish, log, must, say, within
from sealers import create, pause, processes, resume, succeed

create()
old = 5 if CONTROL else 4
pause(old)
time.sleep(8)  # Its connections time out, and nothing more is queued for it.
succeed(old, 9)
resume(old)
say("it was replaced, and has returned")
must("put", "k", "v")
if within(45, lambda: not processes(old)):
    finish(0, "the retired sealer has stopped")
print(*log(old)[-2:], sep="\n")
finish(1, "BUG: the retired sealer still runs after 45 s, and has not said that it was replaced")
