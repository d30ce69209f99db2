#!/usr/bin/env python3
"""Stops processes now and then, as a host does that takes a machine's core. Arguments: SECONDS PID[,PID...]:PERCENT...

Processes that are named together stop together. The stops are log-normal, with a median of 4 ms and one in thirty over 25 ms.
"""
import heapq
import math
import os
import random
import signal
import sys
import time

MEDIAN_S = 0.004


def send(pids: str, what: signal.Signals) -> None:
    for pid in pids.split(","):
        os.kill(int(pid), what)


def main(seconds: float, shares: dict[str, float]) -> None:
    def gap(pid: str) -> float:
        return random.expovariate(shares[pid] / (100 - shares[pid]) / (MEDIAN_S * math.exp(0.5)))

    end = time.monotonic() + seconds
    due = sorted((time.monotonic() + gap(pid), pid, True) for pid in shares)
    try:
        while due[0][0] < end:
            at, pid, stops = heapq.heappop(due)
            time.sleep(max(0, at - time.monotonic()))
            send(pid, signal.SIGSTOP if stops else signal.SIGCONT)
            heapq.heappush(due, (at + (MEDIAN_S * random.lognormvariate(0, 1) if stops else gap(pid)), pid, not stops))
    finally:
        for pid in shares:
            send(pid, signal.SIGCONT)


if __name__ == "__main__":
    main(float(sys.argv[1]), {a.split(":")[0]: float(a.split(":")[1]) for a in sys.argv[2:]})
