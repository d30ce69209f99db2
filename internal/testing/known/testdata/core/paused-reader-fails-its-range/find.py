"""Exports from a healthy cluster are stopped for 12 s, as by Ctrl-Z, after their first segments.
In the control they are stopped for 6 s."""

import glob
import os
import signal
import subprocess
import time

from cluster import CONTROL, KIB, SR, Cluster, finish, key, short, within

c = Cluster("--shards", 1, "--slots", 32)
c.load(map(key, range(3000)), 16 * KIB)
exports = []
try:
    for i in range(8):
        folder = f"{c.dir}/export-{i}"
        exports.append(subprocess.Popen([SR, "--config", c.config, "export", folder], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
        if not within(20, lambda: any(os.path.getsize(f) > 1024 * KIB for f in glob.glob(folder + "/shard-*")), 0.005):
            finish(2, "set-up failed: an export wrote nothing")
        exports[-1].send_signal(signal.SIGSTOP)
        if CONTROL:
            time.sleep(6)
            exports[-1].send_signal(signal.SIGCONT)
    time.sleep(12)
    failed = []
    for export in exports:
        export.send_signal(signal.SIGCONT)
        error = export.communicate(timeout=60)[1]
        failed += [short(error)] * bool(export.returncode)
finally:
    for export in exports:
        export.kill()
finish(int(bool(failed)), f"{len(failed)} of {len(exports)} exports failed {failed[:1]}")
