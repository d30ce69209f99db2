#!/usr/bin/env python3
"""Lists each round's late reads, and then its worst stalls. Its arguments are the folder of the logs, and how many stalls to list.

A stall is late reads that overlap. Its line has where most of their time went, and then, for the load generator and the node
that was asked most: the latest timer, the most CPU time outside and inside the kernel in a tenth of a second, the collections,
and the calls in which blocked.py found threads.
"""
import bisect
import collections
import glob
import os
import sys

LATE_US = 25_000


def load(folder: str) -> tuple[dict, dict, dict]:
    reads, steps, own = collections.defaultdict(list), collections.defaultdict(list), collections.defaultdict(list)
    for path in glob.glob(folder + "/*"):
        pid = os.path.basename(path)
        with open(path) as f:
            for w in (line.split() for line in f if line.endswith("\n")):
                if pid == "blocked":
                    own[w[0]].append((int(w[1]), int(w[1]), pid, w[2:]))
                elif w[0] == "read":
                    reads[pid] += [(int(w[2]), int(w[3]), int(w[4]), w[1])] * (w[5] == "1")
                else:
                    (own[pid] if w[1] == "k" else steps[w[1]]).append((int(w[2]), int(w[3]), w[0], w[4:], pid))
    for each in steps.values():
        each.sort()
    return reads, steps, own


def parts_of(read: tuple, steps: dict) -> tuple[collections.Counter, str]:
    due, done, started, key = read
    during = steps[key][bisect.bisect(steps[key], (started,)):bisect.bisect(steps[key], (done + 1,))]
    requests = [s for s in during if s[2] == "request"]
    if not requests:
        return collections.Counter(unsent=done - due), ""
    at, ended, _, (*_, code), _ = requests[0]
    parts = collections.Counter(unbegun=started - due, queue=at - started)
    served = [s for s in during if s[2] in ("round", "alone") and at <= s[0] <= ended]
    served = [s for s in served if s[4] == served[0][4]]
    for began, over, kind, more, _ in served:
        parts["way-in"] += max(0, min(began, done) - at)
        parts[{"round0": "round", "round1": "disk", "alonetrue": "epoch", "alonefalse": "alone"}[kind + more[0]]] += max(0, min(over, done) - max(began, at))
        at = min(max(at, over), done)
    parts["way-out" if served else "unseen"] += min(ended, done) - at
    parts["after" if code.isdigit() else "after-" + code] += max(0, done - ended)
    return parts, served[0][4] if served else ""


def state(own: list, start: int, end: int) -> str:
    during = [s for s in own if s[1] >= start and s[0] <= end]
    beats = [[int(n) for n in s[3]] for s in during if s[2] == "beat"] or [[0] * 4]
    late, user, kernel, cycles = zip(*beats)
    blocked = collections.Counter(s[3][0][:36] for s in during if s[2] == "blocked")
    return f"{max(late)} {max(user)}+{max(kernel)} gc{max(cycles) - min(cycles)} " + " ".join(f"{call}*{n}" for call, n in blocked.most_common(2))


def shares(spent: collections.Counter) -> str:
    return " ".join(f"{name} {100 * us // spent.total()}" for name, us in spent.most_common(3) if us * 12 > spent.total())


def main(folder: str, listed: int) -> None:
    reads, steps, own = load(folder)
    stalls = []
    for number, (pid, each) in enumerate(sorted(((pid, sorted(each)) for pid, each in reads.items() if each), key=lambda p: p[1][0]), 1):
        late, spent, until = [r for r in each if r[1] - r[0] > LATE_US], collections.Counter(), 0
        for r in late:
            if r[0] > until:
                stalls.append((f"{number}@{(r[0] - each[0][0]) / 1e6:.1f}", pid, [], collections.Counter(), collections.Counter()))
            until, (parts, node) = max(until, r[1]), parts_of(r, steps)
            stalls[-1][2].append(r)
            stalls[-1][3].update(parts)
            stalls[-1][4][node] += 1
            spent.update(parts)
        print(f"round {number}: {100 * len(late) / len(each):.2f}% late; {shares(spent)}")
    for name, pid, late, spent, nodes in sorted(stalls, key=lambda s: -len(s[2]))[:listed]:
        start, end, (node, count) = late[0][0], max(r[1] for r in late), nodes.most_common(1)[0]
        print(f"{name} {(end - start) // 1000}ms n{len(late)} {shares(spent)} | {state(own[pid], start, end)}| {100 * count // len(late)}% {state(own[node], start, end)}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
