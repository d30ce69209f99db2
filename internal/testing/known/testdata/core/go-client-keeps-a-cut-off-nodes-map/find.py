"""One Go client writes to every shard, while two nodes of five are cut off from all the other nodes and the sealers.
Clients still reach them. In the control they do not."""

import collections
import os
import subprocess
import sys
import time

from cluster import CONTROL, PORT, Cluster, finish, request, until

if not os.environ.get("ISOLATED"):
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        finish(2, "set-up failed: this needs root, for a network namespace")
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

GROUP = "4242"
c = Cluster("--nodes", 5, "--shards", 20, "--slots", 16)
writer = c.dir + "/writer"
subprocess.run(["go", "build", "-o", writer, os.path.dirname(__file__) + "/writer.go"], cwd=os.environ["REPO"], check=True)
cut = c.members()[:2]
rules = [f"meta skgid {GROUP} tcp dport {PORT}-{PORT + 199}"]
for node in cut:
    node.stop()
    node.command = ["setpriv", "--regid", GROUP, "--keep-groups", *node.command]
    node.start()
    port = int(node.url.rsplit(":", 1)[1])
    rules += [f"tcp dport {port + 2}", f"tcp sport {port + 2}"] + [f"tcp dport {port}-{port + 1}"] * CONTROL
c.whole()
c.wait_epochs(6)  # They get their primaries back.
routes = until(lambda: request(c.up().url + "/v1/map")[1].get("routes"), 10, "the map")
keys = {r.get("lo_hex", r.get("lo", "").encode().hex()) + "00": sum(c.nodes[i - 1] in cut for i in r["members"]) for r in routes}

load = subprocess.Popen([writer, c.config, *keys], stdout=subprocess.PIPE, text=True)
try:
    time.sleep(4)
    text = "add table ip t\nadd chain ip t out {type filter hook output priority 0;}\n" + "".join(f"add rule ip t out {r} drop\n" for r in rules)
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    lines = [line.split() for line in load.communicate(timeout=150)[0].splitlines()]
finally:
    load.kill()
got = collections.Counter(" ".join(outcome) for second, key, *outcome in lines if int(second) >= 10 and keys[key] < 2)
if load.returncode or len(keys) < len(routes):
    finish(2, "set-up failed: the writer did not write to every shard")
finish(int(got["sealed"] < got.total()), f"from 6 s after the cut, writes to shards with two members beside the sealers got {dict(got)}")
