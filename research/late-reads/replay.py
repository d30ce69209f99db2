#!/usr/bin/env python3
"""Replays load machines' logs under other rules for hedging. Arguments: the logs.

A read's first request takes what it took. A hedge takes what the next request to another node took, and a backup's extra time on top.
"""
import bisect
import collections
import random
import sys
from collections.abc import Callable

LIMIT, TRIP = 25_000, 1500
Request = tuple[int, int, str]  # sent, answered, node


def load(path: str) -> tuple[list[tuple[int, Request]], list[Request]]:
    reads, requests = [], collections.defaultdict(list)
    with open(path) as f:
        for w in (line.split() for line in f if line.endswith("\n")):
            if w[0] == "read" and w[5] == "1":
                reads.append((int(w[2]), int(w[4]), w[1]))
            elif w[0] == "request":
                requests[w[1]].append((int(w[2]), int(w[3]), w[4]))
    for each in requests.values():
        each.sort()
    firsts = [(due, requests[key][i]) for due, began, key in sorted(reads) if (i := bisect.bisect(requests[key], (began,))) < len(requests[key])]
    return firsts, sorted(r for _, r in firsts)


def replay(firsts: list[tuple[int, Request]], every: list[Request], delay: Callable[[float], float], cost: int, burst: int, heeds: bool) -> str:
    """A hedge costs so many reads. One that heeds waits until its node has been silent to all for the delay."""
    random.seed(1)
    heard = collections.defaultdict(list)
    for _, answered, node in sorted(every, key=lambda r: r[1]):
        heard[node].append(answered)
    usual, debt, late, hedges = 5000.0, 0, 0, 0
    for due, (sent, done, node) in firsts:
        wait = delay(usual)
        at = sent + wait
        while heeds and at < done and (last := heard[node][max(0, bisect.bisect(heard[node], at) - 1)]) + wait > at >= last:
            at = last + wait + 1
        i, took = bisect.bisect(every, (at,)), done - sent
        while i < len(every) and every[i][2] == node:
            i += 1
        if i < len(every) and every[i][0] < done and debt < cost * burst:
            debt, hedges = debt + cost, hedges + 1
            answered = every[i][1] + 700 * random.lognormvariate(0, 1.6)
            if answered < done:
                done, took = answered, answered - every[i][0]
        usual += (min(took, 2 * usual + 1000) - usual) / 8
        debt, late = max(0, debt - 1), late + (done - due > LIMIT)
    return f"{100 * late / len(firsts):.2f} ({100 * hedges / len(firsts):.1f})"


RULES: dict[str, Callable[[float], float]] = {
    "never": lambda usual: 1e9,
    "3 x usual, from 10 ms": lambda usual: TRIP + max(10_000, 3 * usual),
    "usual + 5 ms, from 10 ms": lambda usual: TRIP + max(10_000, usual + 5000 if usual < 10_000 else 3 * usual),
    "usual + 5 ms, from 8 ms": lambda usual: TRIP + max(8000, usual + 5000 if usual < 10_000 else 3 * usual),
}

if __name__ == "__main__":
    logs = [load(path) for path in sys.argv[1:]]
    print("Late reads in % for each log, and hedges in brackets")
    for name, rule in RULES.items():
        for cost, burst, heeds in (20, 50, True), (10, 50, True), (10, 50, False):
            print(f"{name}; one in {cost}; {'heeds' if heeds else 'deaf '}:", *(replay(*log, rule, cost, burst, heeds) for log in logs))
