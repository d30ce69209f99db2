import re
import shutil
import time

from machines import CONTROL, DIR, PORT, finish, folder, get, log, must, names, need, run, say, start, stop, unpack, up, url, within, words

# Machines 1 to 7 have a sealer each, and 8 to 10 a node.
with open(DIR + "/machines.csv", "w") as f:
    f.write("host,nodes,sealers\n" + "".join(f"127.0.0.{n},{int(n > 7)},{int(n <= 7)}\n" for n in range(1, 11)))
must("init", "--dir", DIR + "/reg", "--machines", DIR + "/machines.csv", "--port", PORT, "--shards", 8, "--slots", 64)
for n in range(1, 11):
    unpack(n)
    start(n)
need(60, lambda: all(up(n) for n in range(1, 11)), "the machines")

# Three seats go to new machines, whose services are started afterwards. The control starts each at once.
joined = []
for n in 1, 2, 3:
    invitation = must("invite", f"127.0.0.{20 + n}", "--port", PORT, "--replace", names(n, "sealer-")[0])
    time.sleep(3)
    done = run("join", "--no-serve", folder(20 + n), invitation)
    say(words(done))
    if done.returncode:
        finish(0 if "not ready" in done.stderr or "is down" in done.stderr else 2, "the replacement is refused")
    need(30, lambda: any("was removed or replaced" in line for line in log(n)), "the old sealer to stop")
    stop(n)
    shutil.rmtree(folder(n))
    joined.append(20 + n)
    if CONTROL:
        start(20 + n)
        need(30, lambda: up(20 + n), "the successor")
if not CONTROL:
    for n in joined:
        start(n)
need(60, lambda: all(up(n) for n in joined), "the successors")


def lost(n):
    return float(re.search(rb"^shardroot_sealer_lost (\S+)", get(url(n, names(n, "sealer-")[0]) + "/metrics"), re.M)[1])


if within(15, lambda: not any(lost(n) for n in joined)):
    finish(0, "the sealers have the whole opening key")
print([line for line in log(21) if "no sealer has a slice" in line][-1])
finish(1, f"BUG: no machine failed, join passed three times, and no sealer has {lost(21):.0f} slices of the opening key; ready: {words(run('ready', folder(21)))}")
