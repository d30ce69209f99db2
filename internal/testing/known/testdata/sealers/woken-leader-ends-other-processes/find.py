"""The leading sealer is paused, another machine gets a new address, and the sealer wakes. The control leaves the pause out."""

import os
import signal
import time

from machines import CONTROL, create, finish, get, log, must, names, need, run, say, serving, start, stop, up, url

HOSTS = range(1, 6)
address = {n: f"127.0.0.{n}" for n in HOSTS}


def metric(n, name, process):
    lines = (get(url(n, process) + "/metrics") or b"").decode().splitlines()
    return next((float(line.split()[1]) for line in lines if line.startswith(f"shardroot_{name} ")), None)


def children(n):
    """Returns the command line of each process that a machine's `serve` runs, by its id."""
    found, tasks = {}, f"/proc/{serving[n].pid}/task"
    for task in os.listdir(tasks):
        with open(f"{tasks}/{task}/children") as f:
            for pid in f.read().split():
                with open(f"/proc/{pid}/cmdline") as line:
                    found[int(pid)] = line.read()
    return found


def move(n, to):
    need(30, lambda: run("readdress", address[n], to).returncode == 0, "readdress")
    address[n] = to
    time.sleep(3)
    stop(n)
    start(n)
    need(40, lambda: up(n), "the machine at its new address")


create(5, "--sealers", 5)
move(5, "127.0.0.20")  # Sealers make visits only once some seat has changed.
for attempt in range(1, 5):
    leader = need(20, lambda: next((n for n in HOSTS if metric(n, "sealer_leading", *names(n, "sealer-")) == 1), None), "a leader")
    time.sleep(3)
    sealer, = (pid for pid, line in children(leader).items() if "/sealer-" in line)
    if not CONTROL:
        os.kill(sealer, signal.SIGSTOP)
    time.sleep(2)
    move(4 if leader == 5 else 5, f"127.0.0.{20 + attempt}")
    time.sleep(5)
    must("put", "k", "v")
    before = {pid: f"machine {n}" for n in HOSTS for pid in children(n)}
    os.kill(sealer, signal.SIGCONT)
    time.sleep(0.5)
    began = time.monotonic()
    done = run("put", "k", "w")
    say(f"attempt {attempt}: a put exits with {done.returncode} after {time.monotonic() - began:.1f} s")
    time.sleep(2)
    if ended := [pid for pid in before if not os.path.exists(f"/proc/{pid}")]:
        say(next((line for n in HOSTS for line in log(n) if "level=ERROR" in line), ""))
        need(60, lambda: all(up(n) for n in HOSTS), "the machines to return")
        finish(1, f"BUG: {len(ended)} of {len(before)} processes exited when a paused sealer woke")
finish(0, "no process exited")
