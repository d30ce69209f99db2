import json
import subprocess
import time

from cluster import CONTROL, fetch, main, say, until

RECORDS = 20_000 if CONTROL else 300_000


def script(c):
    c.memory = "128MiB"
    c.create([""] * 3, "--shards", 8, "--slots", 16384, "--page-records", 4, "--max-shards", 8)
    c.start_all()
    with open(c.dir / "records.jsonl", "w") as out:
        for i in range(RECORDS):
            print(json.dumps({"key_hex": f"{i * 2654435761 % 2**32:08x}", "value": "v"}), file=out)
    load = c.spawn(c.command("import", c.dir / "records.jsonl"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    refusing = lambda: any(c.metric(n, 'shardroot_http_writes_total{outcome="refused",reason="memory_full"}') for n in c.nodes)
    until("the import to end or be refused", lambda: load.poll() is not None or refusing(), 120, 1)
    time.sleep(5)
    load.kill()
    time.sleep(5)
    status = c.status()
    pages = sum(s["slots_used"] for s in status["detail"])
    say(f"{status['records']} records in {pages} pages; puts are {'' if refusing() else 'not '}refused with memory_full")
    serves = lambda node: fetch(c.url(node) + "/v1/key?key_hex=00000000&local=1")[0] == 200
    until("every node to serve a proof", lambda: all(map(serves, c.nodes)), 30)
    for node in c.nodes:
        c.kill(node)
        c.start(node)
    ended = lambda node: c.running[node].poll() is not None
    until("each node to serve or exit", lambda: all(ended(n) or serves(n) for n in c.nodes), 60)
    if gone := list(filter(ended, c.nodes)):
        return True, f"{len(gone)} of 3 nodes that served proofs did not start again with the same --memory: {c.log(gone[0]).strip().splitlines()[-1][-200:]}"
    return False, f"all three nodes started again with {pages} pages, and serve proofs"


main(script)
