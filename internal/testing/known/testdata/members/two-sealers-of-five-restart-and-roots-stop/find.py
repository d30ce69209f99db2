import time

from machines import CONTROL, create, finish, log, must, need, run, start, stop, up, within, words

create(5)
must("put", "k", "v")
stop(5)
time.sleep(4)
must("put", "k", "v")

if CONTROL:
    for n in 1, 2:
        stop(n)
        start(n)
        need(30, lambda: up(n), "the machine")
else:
    stop(1)
    stop(2)
    start(1)
    start(2)

if within(30, lambda: run("put", "k", "w").returncode == 0):
    finish(0, "writes are sealed again")
print(*[line for n in range(1, 5) for line in log(n) if "waiting for" in line][-1:])
finish(1, "BUG: four machines of five are up, two sealers never stopped, and nothing is sealed; put: " + words(run("put", "k", "w")))
