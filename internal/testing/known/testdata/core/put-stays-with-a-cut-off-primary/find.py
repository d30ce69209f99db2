"""One node of three is cut off from the other processes, but clients still reach it. Its shards fail over within seconds, so each `put` that
begins around then must be sealed within 7 s. In the control clients cannot reach it either."""

import threading
import time

from cluster import CONTROL, Cluster, finish, firewall, isolate, say

isolate()
c = Cluster(3, 3, "--shards", 10, "--max-shards", 10, "--slots", 64)
results = []


def put(key):
    began = time.monotonic()
    done = c.run("--hex", "put", key, "v")
    results.append((round(began - cut_at, 1), round(time.monotonic() - began, 1), done.returncode, (done.stdout + done.stderr).strip()[:60]))


for node in (c.nodes * 2)[:4]:
    c.whole()
    cut_at, puts, cut = time.monotonic() + 1, [], False
    for i in range(240):
        puts.append(threading.Thread(target=put, args=(f"{i % 10 * 25 + 12:02x}{i:02x}",)))
        puts[-1].start()
        if not cut and time.monotonic() >= cut_at:
            others = ", ".join(str(p.peer_port) for p in c.all if p is not node)
            cut = [f"meta skgid {node.group} tcp dport {{ {others} }} drop", f"tcp dport {node.peer_port} drop"]
            firewall(*cut, *[f"tcp dport {node.peer_port - 2}-{node.peer_port} drop"] * CONTROL)
        time.sleep(0.015)
    for thread in puts:
        thread.join()
    firewall()
    failed = [r for r in results if r[2] or r[1] > 7]
    say(node.name, "was cut off:", len(failed), "of", len(results), "puts failed or took over 7 s; the slowest:", *sorted(results, key=lambda r: -r[1])[:3])
    if failed:
        finish(1, f"BUG: {len(failed)} puts failed or took over 7 s, although their shards had new primaries: after {failed[0][1]} s, {failed[0][3]}")
    time.sleep(10)
finish(0, "every put was sealed in time")
