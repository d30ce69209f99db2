"""One Node.js publisher writes to every shard, while two nodes of five are cut off from all the other nodes and the sealers.
It reads through deploy/nginx.conf, which lists those two and one more. In the control it has seeds."""

import collections
import json
import os
import re
import shutil
import subprocess
import sys
import time

from cluster import CONTROL, PORT, Cluster, Process, finish, request, until

if not os.environ.get("ISOLATED"):
    if subprocess.run(["unshare", "-n", "true"]).returncode:
        finish(2, "set-up failed: this needs root, for a network namespace")
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "ISOLATED": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

GROUP = "4242"
c = Cluster("--nodes", 5, "--shards", 10, "--slots", 16)
cut = c.members()[:2]
rules = [f"meta skgid {GROUP} tcp dport {PORT}-{PORT + 199}"]
for node in cut:
    node.stop()
    node.command = ["setpriv", "--regid", GROUP, "--keep-groups", *node.command]
    node.start()
    port = int(node.url.rsplit(":", 1)[1])
    rules += [f"tcp dport {port + 2}", f"tcp sport {port + 2}"]
c.whole()
c.wait_epochs(6)  # They get their primaries back.
routes = until(lambda: request(c.up().url + "/v1/map")[1].get("routes"), 10, "the map")
keys = {r.get("lo_hex", r.get("lo", "").encode().hex()) + "00": sum(c.nodes[i - 1] in cut for i in r["members"]) for r in routes}

listed = [n.url.removeprefix("http://") for n in cut + [n for n in c.nodes if n not in cut]]
with open(os.environ["REPO"] + "/deploy/nginx.conf") as f:
    shipped = "".join(line for line in f if "ssl" not in line).replace("listen 80", f"listen 127.0.0.1:{PORT + 150}").replace("/var/cache", c.dir)
shipped = re.sub(r"10\.0\.0\.(\d):7400", lambda m: listed[int(m[1]) - 1], shipped)
temporary = "".join(f"{kind}_temp_path {kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
with open(c.dir + "/nginx.conf", "w") as f:
    f.write(f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {temporary}\n{shipped}}}")
nginx = shutil.which("nginx") or "/usr/sbin/nginx"
c.all.append(Process({"command": [nginx, "-p", c.dir, "-c", "nginx.conf", "-e", "stderr"], "log": c.dir + "/nginx.log"}))
c.all[-1].start()
front = f"http://127.0.0.1:{PORT + 150}"
until(lambda: request(front + "/v1/root")[0] == 200, 10, "nginx")
if not CONTROL:
    with open(c.config) as f:
        config = json.load(f)
    with open(c.config, "w") as f:
        json.dump({**config, "front": front}, f)

load = subprocess.Popen(["node", os.path.dirname(__file__) + "/writer.mjs", os.environ["JS"], c.config, *keys], stdout=subprocess.PIPE, text=True)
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
