"""Machines 1 to 3 have a node each, and those from 4 on have a sealer each, in the order of the seats."""

import glob
import os
import signal
import time

from machines import DIR, PORT, finish, folder, get, must, names, need, run, serving, start, unpack, up, url, within


def create(sealers=5):
    machines = range(1, 4 + sealers)
    with open(DIR + "/machines.csv", "w") as f:
        f.write("host,nodes,sealers\n" + "".join(f"127.0.0.{n},{int(n < 4)},{int(n > 3)}\n" for n in machines))
    must("init", "--dir", DIR + "/reg", "--port", PORT, "--shards", 8, "--slots", 64, "--machines", DIR + "/machines.csv")
    for n in machines:
        unpack(n)
        start(n)
    need(60, lambda: all(map(up, machines)), "the machines")


def processes(n):
    """Returns the ids of the processes that a machine's `serve` runs."""
    found = []
    for path in glob.glob(f"/proc/{serving[n].pid}/task/*/children"):
        with open(path) as f:
            found += map(int, f.read().split())
    return found


def send(what, *machines):
    for n in machines:
        for pid in processes(n):
            os.kill(pid, what)


def pause(*machines):
    send(signal.SIGSTOP, *machines)


def resume(*machines):
    send(signal.SIGCONT, *machines)


def succeed(old, new):
    """Gives one machine's seat to another, and leaves the old machine as it is."""
    invitation = must("invite", f"127.0.0.{new}", "--port", PORT, "--replace", *names(old, "sealer-"))
    need(30, lambda: run("join", "--no-serve", folder(new), invitation).returncode == 0, "the join")
    start(new)
    need(40, lambda: up(new), "the successor")


def leads(n):
    return b"\nshardroot_sealer_leading 1" in (get(url(n, *names(n, "sealer-")) + "/metrics") or b"")


def elect(wanted, others):
    """Pauses each other leader until it has a successor. The rest must be a majority."""
    for _ in range(40):
        leader = need(20, lambda: next(filter(leads, [wanted, *others]), None), "a leader")
        if leader == wanted:
            return
        pause(leader)
        within(6, lambda: any(leads(n) for n in [wanted, *others] if n != leader))
        resume(leader)
        time.sleep(0.5)
    finish(2, "set-up failed: the wanted sealer was never elected")
