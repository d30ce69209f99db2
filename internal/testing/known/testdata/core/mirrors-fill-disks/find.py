import json
import shutil
import threading
import time

from longlinks import CONTROL, Cluster, finish, request

c = Cluster("--nodes", 6, "--shards", 2, "--max-shards", 2, "--mirror-reads", 10)
(hot, hot_key), (other, other_key) = ((r, bytes.fromhex(r["lo_hex"]) + b"a") for r in c.routes())
small = [c.nodes[i - 1] for i in other["members"] if i not in hot["members"]]
if len(small) < 2:
    finish(2, "set-up failed: the two shards share two nodes")
# They hold one record, and need 200 MiB for that by docs/sizing.md.
for node in small:
    node.give_disk("205m")
c.whole()

lines = "".join(json.dumps({"key": f"a{i}", "value": "v" * 500_000}) + "\n" for i in range(230))
if c.run("import", "-", input=lines).returncode or c.run("--hex", "put", other_key.hex(), "v").returncode:
    finish(2, "set-up failed: the records were not written")


def read(node):
    while True:
        request(f"{node.url}/v1/key?key_hex={hot_key.hex()}&local=1")
        time.sleep(0.01)


for i in [] if CONTROL else hot["members"]:
    threading.Thread(target=read, args=(c.nodes[i - 1],), daemon=True).start()

began = time.monotonic()
while time.monotonic() - began < 20:
    put = c.run("--hex", "put", other_key.hex(), "w")
    if put.returncode:
        free = [shutil.disk_usage(n.data).free >> 20 for n in small]
        finish(1, f"after reads gave one shard the mirrors {c.routes()[0].get('mirrors')}, which have {free} MiB free, "
               f"a put to the other ended: {(put.stdout + put.stderr).strip()[:160]}")
finish(0, f"every put was sealed; the shard that was read has the mirrors {c.routes()[0].get('mirrors')}")
