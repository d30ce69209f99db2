import os
import re

from machines import CONTROL, create, finish, log, must, replace, run, serving, start, stop, unpack, within, words

# The flags of the manual's own line, so that a fix may be there.
with open(os.environ["REPO"] + "/docs/operations.md") as f:
    flags = re.search(r"machines/\$host .*tar -C /var/lib/shardroot ([^']*)'", f.read())[1]

create(3)
must("put", "k", "confirmed")
if not CONTROL:
    for n in 1, 2, 3:
        replace(n, n)
for n in 1, 2, 3:
    unpack(n, flags)
must("put", "k2", "confirmed")  # Nothing shows yet.

for n in list(serving):
    stop(n)
for n in 1, 2, 3:
    start(n)
if within(30, lambda: run("get", "k2").returncode == 0 and run("put", "k3", "v").returncode == 0):
    finish(0, "the registry returns from its restart")
print(*[line for line in log(1) if "sealer-1" in line][-3:], sep="\n")
finish(1, "BUG: the sealers' keys are gone, and the registry does not return from its restart; get: " + words(run("get", "k2")))
