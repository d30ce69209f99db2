#!/usr/bin/env python3
"""Says why a load machine's reads were late, from its own log alone. Arguments: the log, and the seconds to pass over."""
import bisect
import collections
import sys

LIMIT, GAP = 25_000, 4_000


def quantiles(values: list[int]) -> list[float]:
    values = sorted(values) or [0]
    return [round(values[int(q * len(values))] / 1000, 1) for q in (0.1, 0.5, 0.75, 0.9, 0.95, 0.99)]


def main(path: str, skipped_s: float) -> None:
    reads, requests, roots = [], collections.defaultdict(list), []
    with open(path) as f:
        for w in (line.split() for line in f if line.endswith("\n")):
            if w[0] == "read" and w[5] == "1":
                reads.append((int(w[2]), int(w[4]), int(w[3]), w[1]))
            elif w[0] == "request":
                requests[w[1]].append((int(w[2]), int(w[3]), w[4], int(w[5]), int(w[6])))
            elif w[0] == "root":
                roots.append(int(w[3]) - int(w[2]))
    every = sorted(r for each in requests.values() for r in each)
    replies = sorted(r[1] for r in every)
    deaf = [(a, b) for a, b in zip(replies, replies[1:]) if b - a > GAP]
    first_at = {}  # when each node first answered at each epoch
    for _, ended, node, _, epoch in every:
        first_at[node, epoch] = min(ended, first_at.get((node, epoch), ended))
    for each in requests.values():
        each.sort()
    start = min(reads)[0] + skipped_s * 1e6
    reads = [r for r in reads if r[0] > start]
    causes, hedge_delays, hedge_times, wins = collections.Counter(), [], [], 0
    for due, began, done, key in reads:
        each = requests[key]
        mine = list({r[2]: r for r in reversed(each[bisect.bisect(each, (began,)):bisect.bisect(each, (done,))])}.values())
        mine.sort()
        if len(mine) > 1:
            hedge_delays.append(mine[1][0] - began)
            hedge_times.append(mine[1][1] - mine[1][0])
            wins += mine[1][1] < mine[0][1]
        if done - due <= LIMIT or not mine:
            continue
        near = deaf[max(0, bisect.bisect(deaf, (began,)) - 1):bisect.bisect(deaf, (done,))]
        own = began - due + sum(max(0, min(b, done) - max(a, began)) for a, b in near) + max(0, done - min(r[1] for r in mine))
        waited = [r[4] == r[3] and r[1] - first_at[r[2], r[4]] < GAP for r in mine]
        if done - due - own <= LIMIT / 2:
            causes["the load machine"] += 1
        elif mine[0][0] - began > LIMIT / 2:
            causes["the client's queue"] += 1
        else:
            hedge = "no hedge" if len(mine) == 1 else "a late hedge" if mine[1][0] - due > 17_000 else "a hedge that waited too" if waited[1] else "a slow hedge"
            causes[("a node lacked the epoch, " if waited[0] else "a slow node, ") + hedge] += 1
    print(f"{len(reads)} reads, {100 * causes.total() / len(reads):.2f}% late, {100 * len(hedge_times) / len(reads):.1f}% hedged, {100 * wins / len(reads):.1f}% won")
    print("ms at 10, 50, 75, 90, 95 and 99%")
    for name, values in {"reads": [r[2] - r[0] for r in reads], "own delays": [r[1] - r[0] for r in reads], "requests": [r[1] - r[0] for r in every if r[0] > start],
                         "hedges' delays": hedge_delays, "hedges": hedge_times, "roots held": roots}.items():
        print(f"  {name}: {quantiles(values)}")
    for name, count in causes.most_common():
        print(f"{100 * count / len(reads):5.2f}% {name}")


if __name__ == "__main__":
    main(sys.argv[1], float(sys.argv[2]))
