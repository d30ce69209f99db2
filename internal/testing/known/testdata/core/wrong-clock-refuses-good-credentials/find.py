"""A registry is a month old, and the clock of one node of three is two days slow. A credential that is issued now must write to every shard.
With AHEAD=172800 the clock is two days fast, and the credential lasts one. In the control the clock is a minute slow."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import clock
from cluster import CONTROL, SR, Cluster, finish, say, within

DAY = 86400
AHEAD = -60 if CONTROL else int(os.environ.get("AHEAD", -2 * DAY))


class MonthOld(Cluster):
    def run(self, *args, **more):
        if args[0] != "init":
            return super().run(*args, **more)
        init = clock.start(-30 * DAY, [SR, *map(str, args)], stdout=subprocess.DEVNULL)
        return subprocess.CompletedProcess(args, init.wait(), "", "")


c = MonthOld(3, 3, start=False)
wrong = c.nodes[0]
with open(wrong.log, "ab") as log:
    wrong.child = clock.start(AHEAD, [SR, "node", "--dir", wrong.dir, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log)
for p in c.all[1:]:
    p.start()
c.whole()
if not within(10, lambda: abs((wrong.metric("clock_error_seconds") or 0) - AHEAD) < 5):
    finish(2, "set-up failed: the node's clock is not wrong")
if c.run("issue", "publisher", "acme", "--all-keys", "--days", 1 if AHEAD > 0 else 365, "--out", c.dir + "/acme").returncode:
    finish(2, "set-up failed: issue")


def put(first_byte):
    return subprocess.run([SR, "--config", c.dir + "/acme/client.json", "--hex", "put", f"{first_byte:02x}", "v"], capture_output=True, text=True)


def all_sealed():
    global failed
    failed = [done for done in ThreadPoolExecutor(8).map(put, range(16, 256, 32)) if done.returncode]
    return not failed


if within(45, all_sealed):
    finish(0, "every shard takes the new publisher's writes")
say(c.run("status").stdout)
finish(1, f"BUG: after 45 s, {len(failed)} of 8 shards still fail a valid credential, with exit code {failed[0].returncode}: {(failed[0].stdout + failed[0].stderr).strip()}")
