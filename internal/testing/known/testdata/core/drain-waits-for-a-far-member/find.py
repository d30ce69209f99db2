import subprocess
import time

from longlinks import CONTROL, Cluster, finish

PATIENCE = 55

c = Cluster("--nodes", 4, "--shards", 24, "--max-shards", 24, "--window", 3)
drained, far = c.nodes[2], c.nodes[3]
c.links.delay = lambda a, b: 0.2 if far in (a, b) and not CONTROL else 0
keys = [bytes.fromhex(r["lo_hex"]) + b"\x00" for r in c.routes()]
c.trickle(keys)
time.sleep(6)
if c.run("--hex", "get", keys[-1].hex()).returncode:
    finish(2, "set-up failed: no write was sealed")

began = time.monotonic()
try:
    result = c.run("drain", drained.name, timeout=PATIENCE)
except subprocess.TimeoutExpired:
    left = [r for r in c.routes() if 3 in r["members"]]
    if not left:
        finish(0, "every shard has left the node, which only keeps old epochs")
    if any(r["primary"] != 3 for r in left):
        finish(2, "set-up failed: the moves are slow for another reason")
    finish(1, f"after {PATIENCE} s the drained node still leads {len(left)} one-record shards; "
           f"the members that they wait for are {[r['members'][0] for r in left]}, and the far node is 4")
if result.returncode:
    finish(2, f"set-up failed: drain: {result.stderr.strip()}")
finish(0, f"the node was drained in {time.monotonic() - began:.0f} s")
