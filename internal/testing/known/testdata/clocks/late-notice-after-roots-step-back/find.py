"""The sealers' clocks are a minute fast, and are set right. A node is paused just before the next root, and two sealers of three are killed just after it. A credential expires.
Within 4 s the node goes on, and then the sealers start. No write that begins after the expiry may be sealed. In the control the clocks were always right."""

import json
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import clock
from cluster import CONTROL, SR, Cluster, finish, get, say

LIFE, PAUSE = 20, 3.8
KEYS = [f"{first_byte:02x}" for first_byte in range(16, 256, 32)]

c = Cluster(3, 3, start=False)
for p in c.sealers:
    with open(p.log, "ab") as log:
        p.child = clock.start(0, [SR, "sealer", "--dir", p.dir, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log)
for p in c.nodes:
    p.start()
c.whole()
acme, node, leader = c.dir + "/acme", c.nodes[0], c.leader()
stopped = [leader, next(s for s in c.sealers if s is not leader)]
# The shortest life is a day, so it is issued as if nearly a day ago.
issue = clock.start(LIFE - 86400, [SR, "--config", c.config, "--json", "issue", "publisher", "acme", "--all-keys", "--days", "1", "--out", acme], stdout=subprocess.PIPE)
expires = datetime.fromisoformat(json.loads(issue.communicate()[0])["expires"]).timestamp()
if c.run("credential", "allow-unsigned", acme + "/publisher.pem").returncode:
    finish(2, "set-up failed: allow-unsigned")


def put(key, value):
    return subprocess.run(["curl", "-sSL", "--noproxy", "*", "--cert", acme + "/publisher.pem", "--cacert", acme + "/ca.pem", "-XPUT", "-d", value,
                           f"https://{node.host}:{node.peer_port - 1}/v1/key?key_hex={key}"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.strip()


def await_root():
    url = c.nodes[1].url + "/v1/root"
    last = get(url).get("epoch")
    while get(url).get("epoch") == last:
        time.sleep(0.005)


pool = ThreadPoolExecutor(8)
if failed := [said for said in pool.map(put, KEYS, ["valid"] * 8) if "sealed" not in said]:
    finish(2, "set-up failed: " + failed[0])
for p in c.sealers:
    clock.step(p.child, 0 if CONTROL else 60)
time.sleep(expires - time.time() - 4)
await_root()
for p in c.sealers:
    clock.step(p.child, 0)
time.sleep(1.8)
node.child.send_signal(signal.SIGSTOP)
await_root()
time.sleep(0.05)
for p in stopped:
    p.kill()
time.sleep(PAUSE)
node.child.send_signal(signal.SIGCONT)
time.sleep(0.1)
say("the nodes' roots are", [round(n.metric("root_age_seconds")) for n in c.nodes], "s old, at epochs", [n.metric("served_epoch") for n in c.nodes])
if (over := time.time() - expires) < 1:
    finish(2, "set-up failed: the credential has hardly expired")
answers = pool.map(put, KEYS, ["expired"] * 8)
time.sleep(2)
for p in stopped:
    p.start()
for key, said in zip(KEYS, answers):
    say(key, " ".join(said.split()))
c.whole()
await_root()
if proven := [key for key in KEYS if "expired" in c.run("--hex", "get", key).stdout]:
    finish(1, f"BUG: {len(proven)} of 8 writes that began {over:.1f} s after their credential expired are proven present")
finish(0, "no write of the expired credential was sealed")
