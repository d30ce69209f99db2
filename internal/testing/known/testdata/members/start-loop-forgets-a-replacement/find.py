import os
import re

from machines import CONTROL, create, finish, log, must, replace, run, serving, start, stop, unpack, within, words

# The flags of the manual's own line, so that a fix may be there.
with open(os.environ["REPO"] + "/docs/operations.md") as f:
    flags = re.search(r"machines/\$host .*tar -C /var/lib/shardroot ([^']*)'", f.read())[1]

create(4)
hosts = [n for n in range(1, 5) if any("process=sealer" in line for line in log(n))]
replace(hosts[2], 13)
must("put", "k", "v")
if not CONTROL:
    for n in hosts[:2]:
        unpack(n, flags)
must("put", "k", "v")

for n in list(serving):
    stop(n)
for n in 1, 2, 3, 4, 13:
    start(n)
if within(25, lambda: run("put", "k", "w").returncode == 0):
    finish(0, "the registry returns from its restart")
print(*[line for line in log(hosts[0]) if "WARN" in line][-2:], sep="\n")
finish(1, "BUG: every sealer and node is up with its data, and nothing is sealed; put: " + words(run("put", "k", "w")))
