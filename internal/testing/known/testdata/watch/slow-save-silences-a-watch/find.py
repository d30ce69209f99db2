"""A watch is paused for eight seconds while it saves its state. It must then print new changes as promptly as before.
In the control the pause falls between two saves."""

import atexit
import os
import signal
import subprocess
import time

from cluster import CONTROL, SR, Cluster, finish, need, say, within

c = Cluster(3, 1)
folder, out = c.dir + "/watch", c.dir + "/watch.out"
os.mkdir(folder)
with open(out, "w") as f:
    watch = subprocess.Popen([SR, "--config", c.config, "watch", "--prefix", "pkg/", "--state", folder + "/state"], stdout=f, stderr=f)
atexit.register(watch.kill)


def printed(text):
    with open(out) as f:
        return text in f.read()


def put(key):
    if c.run("put", key, "1").returncode:
        finish(2, "set-up failed: put")


def saving():
    return bool(set(os.listdir(folder)) - {"state", "state.lock"})


def pause():
    """Reports whether it has paused the watch at the wanted moment."""
    end = time.monotonic() + 3
    while not saving() and time.monotonic() < end:
        pass
    if CONTROL:
        time.sleep(1)
    watch.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    if saving() != CONTROL:
        return True
    watch.send_signal(signal.SIGCONT)
    return False


need(20, lambda: printed("watching"), "the watch to start")
put("pkg/before")
need(20, lambda: printed("pkg/before"), "the first change")
need(30, pause, "a save")
time.sleep(8)
watch.send_signal(signal.SIGCONT)
put("pkg/after")
began = time.monotonic()
say("the watch runs again, and a write is sealed")
if within(int(os.environ.get("PATIENCE", "25")), lambda: printed("pkg/after")):
    finish(0, f"the watch printed it after {time.monotonic() - began:.1f} s")
if watch.poll() is not None:
    finish(2, "set-up failed: the watch has ended")
finish(1, f"BUG: {time.monotonic() - began:.0f} s later the watch has printed neither the change nor a warning")
