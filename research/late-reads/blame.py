#!/usr/bin/env python3
"""Says where the time of slow reads went. Its arguments are the folder of the logs, and the milliseconds from which a read is slow."""
import bisect
import collections
import glob
import sys


def main(folder: str, limit_ms: float) -> None:
    reads, steps, publishes = [], collections.defaultdict(list), collections.defaultdict(list)
    for path in glob.glob(folder + "/*"):
        with open(path) as f:
            for line in f:
                w = line.split()
                if len(w) < 5 or not line.endswith("\n"):
                    continue
                step = (int(w[2]), int(w[3]), w[0], w[4:], path)
                (reads if w[0] == "read" else publishes[path] if w[0] == "publish" else steps[w[1]]).append(step + (w[1],))
    reads = sorted(r for r in reads if r[3][1] == "1")
    reads = [r for r in reads if r[0] > reads[0][0] + 3e6]
    spent, worst, phases = collections.Counter(), collections.Counter(), collections.Counter()
    slow, hedged, at_node = 0, 0, []
    for each in steps.values():
        each.sort()

    def between(key: str, start: int, end: int) -> list:
        return steps[key][bisect.bisect(steps[key], (start,)):bisect.bisect(steps[key], (end + 1,))]

    for due, done, _, (started, _), _, key in reads:
        requests = [s for s in between(key, int(started), done) if s[2] == "request"]
        hedged += len({r[3][0] for r in requests}) > 1
        if not requests:
            continue
        parts = collections.Counter({"the load machine, before": int(started) - due, "the client's queue": requests[0][0] - int(started)})
        served = [s for s in between(key, *requests[0][:2]) if s[2] != "request"]
        served = [s for s in served if s[4] == served[0][4]]
        at = requests[0][0]
        for i, (began, ended, kind, more, _, _) in enumerate(served):
            parts["between a node's steps" if i else "the socket, until the node looks"] += max(0, min(began, done) - at)
            name = {"round0": "a round", "round1": "a round with the disk", "alonetrue": "waiting for the epoch", "alonefalse": "alone"}[kind + more[0]]
            parts[name] += max(0, min(ended, done) - max(began, at))
            at = min(max(at, ended), done)
        parts["the reply, and the load machine after"] += done - at
        at_node.append(at - requests[0][0])
        if done - due < limit_ms * 1000:
            continue
        slow += 1
        spent.update(parts)
        worst[parts.most_common(1)[0][0]] += 1
        if served:
            phases[min((due - p[0] + 50_000 for p in publishes[served[0][4]] if p[0] <= due + 50_000), default=0) // 100_000] += 1
    times = sorted(r[1] - r[0] for r in reads)
    print(f"{len(reads)} reads, {100 * slow / len(reads):.2f}% slow, {100 * hedged / len(reads):.2f}% hedged; ms at 50, 90, 99, 99.9%:",
          [times[int(q * len(times))] / 1000 for q in (0.5, 0.9, 0.99, 0.999)])
    print("From the request to its proof:", [sorted(at_node)[int(q * len(at_node))] / 1000 for q in (0.5, 0.9, 0.99, 0.999)])
    for name, us in spent.most_common():
        print(f"{100 * us / sum(spent.values()):5.1f}% of their time, and most of it for {worst[name]:5}: {name}")
    print("By tenths of a second from 50 ms before the notice:", [phases[i] for i in range(11)])
    took = sorted(p[1] - p[0] for each in publishes.values() for p in each)
    print("Publishing, ms at 50, 90, 100%:", [took[int(q * (len(took) - 1))] / 1000 for q in (0.5, 0.9, 1)])


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
