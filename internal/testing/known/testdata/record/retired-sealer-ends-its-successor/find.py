"""sealer-1 and sealer-5 are paused, sealer-5 is replaced, and both return. In the control the retired one stays away."""

import time

from machines import CONTROL, finish, log, must, need, say, stop, up, within
from sealers import create, elect, pause, processes, resume, succeed

create()
old, mate = 8, 4
for new in 9, 10:
    pause(old, mate)
    time.sleep(8)  # Their connections time out, and nothing more is queued for them.
    succeed(old, new)
    elect(new, [5, 6, 7])  # That makes it likelier.
    if CONTROL:
        stop(old)
        resume(mate)
    else:
        resume(old, mate)
    say("the successor leads, and the pause has ended")
    if within(10, lambda: not processes(new)) and not within(15, lambda: up(new)):
        print(*log(new)[-3:], must("status"), sep="\n")
        finish(1, "BUG: the successor has exited, and serve leaves it down")
    if not within(5, lambda: up(mate)):
        pause(new)  # See sealer-misses-a-replacement.
        need(30, lambda: up(mate), "the sealer that was paused")
        resume(new)
    old = new
finish(0, "each successor kept running")
