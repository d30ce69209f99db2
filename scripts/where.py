#!/usr/bin/env python3
"""Says where the time of a run of machines.sh went, between two Unix times.

  where.py VIEW FROM TO FOLDER...

Each FOLDER is one machine's. Its files, plain or gzipped, have what that machine's steps printed,
and its log. The view `epochs` needs the log of `serve --log-level debug`.

  use      the shares of the servers' time, and what the load met
  epochs   when half of the machines, 90% and the last had finished each stage of an epoch, and who was last
  preload  when they held 99% of the records that they ended with
  start    when they answered, and when 95% of their replicas served
  line     the late and refused requests, ten seconds at a time
"""
import gzip
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

Row = dict[str, Any]
STAGES = ("first_closed", "closed", "durable", "computed", "backed", "notice", "readable")


@dataclass
class Machine:
    name: str
    samples: list[Row] = field(default_factory=list)
    intervals: list[Row] = field(default_factory=list)
    epochs: list[Row] = field(default_factory=list)

    def rise(self, name: str) -> float:
        """Sums a counter's rises, since a process that restarts counts from zero again."""
        counts = [s.get(name, s["first_node"].get(name, 0)) for s in self.samples]
        return float(sum(max(b - a, 0) for a, b in zip(counts, counts[1:])))

    def percent(self, name: str) -> float:
        return 100 * self.rise(name) / self.rise("ticks")

    def seconds(self) -> float:
        return float(self.samples[-1]["time"] - self.samples[0]["time"])


def read(folder: Path, start: float, end: float) -> Machine:
    machine = Machine(folder.name)
    for path in (p for p in folder.iterdir() if ".pb" not in p.suffixes):
        data = path.read_bytes()
        for line in (gzip.decompress(data) if path.suffix == ".gz" else data).decode(errors="replace").splitlines():
            if line.startswith('{"machine"'):
                row, rows = json.loads(line), machine.samples
            elif line.startswith('{"shape"') and '"started_at"' not in line:
                row, rows = json.loads(line), machine.intervals
                row["time"] = row["start"] + row["seconds"]
            elif 'msg="the stages of an epoch"' in line:
                row, rows = {k: int(v) for k, v in re.findall(r" (\w+)=(-?\d+)\b", line)}, machine.epochs
                row["time"] = datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp()
            else:
                continue
            if start < row["time"] <= end:
                rows.append(row)
    return machine


def at(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)]


def spread(values: Sequence[float]) -> str:
    return " | ".join(f"{at(values, share):.0f}" for share in (0.5, 0.9, 1))


def describe(m: Machine) -> str:
    first = m.samples[-1]["first_node"]
    return (f"{m.name}: {m.percent('busy_ticks'):.0f}% busy, {m.percent('stolen_ticks'):.0f}% stolen, "
            f"{m.percent('disk_wait_ticks'):.0f}% waiting for the disk, {first.get('primaries')} primaries, "
            f"{first.get('replicas')} replicas, {m.rise('proofs_total') / m.seconds():.0f} proofs a second")


def service(rows: list[Row], seconds: float) -> str:
    def late(kind: str) -> float:
        return float(100 * sum(r["timed"][kind]["late"] for r in rows) / max(sum(r["timed"][kind]["count"] for r in rows), 1))

    def typical(name: str) -> float:
        return float(median(r[name] for r in rows))

    requests = sum(t["count"] for r in rows for t in r["timed"].values())
    return (f"{sum(2 * r['sealed_per_s'] for r in rows) / seconds:.0f} sealed and "
            f"{sum(2 * r['reads_per_s'] for r in rows) / seconds:.0f} reads a second; "
            f"late: {late('acks'):.2f}% of acks, {late('reads'):.2f}% of reads, {late('old_reads'):.2f}% of old reads; "
            f"{100 * sum(r['refused'] for r in rows) / max(requests, 1):.2f}% refused; "
            f"ack {typical('ack_p50_ms'):.0f}/{typical('ack_p99_ms'):.0f}/{max(r['ack_max_ms'] for r in rows):.0f} ms, "
            f"read {typical('read_p50_ms'):.1f}/{typical('read_p99_ms'):.1f} ms, gap {max(r['max_root_gap_ms'] for r in rows):.0f} ms")


def show_service(machines: list[Machine], start: float, end: float, label: str = "") -> None:
    by_shape = defaultdict(list)
    for row in (r for m in machines for r in m.intervals if start < r["time"] <= end):
        by_shape[row["shape"]].append(row)
    for shape, rows in sorted(by_shape.items()):
        print(f"{label}{shape}: {service(rows, end - start)}")


def show_use(servers: list[Machine]) -> None:
    shares: dict[str, Callable[[Machine], float]] = {
        "computing": lambda m: m.percent("node_ticks") - m.percent("node_kernel_ticks"),
        "in the nodes' system calls": lambda m: m.percent("node_kernel_ticks"),
        "other processes, and the kernel": lambda m: m.percent("busy_ticks") - m.percent("node_ticks"),
        "stolen by the host": lambda m: m.percent("stolen_ticks"),
        "idle, with a read or write at the disk": lambda m: m.percent("disk_wait_ticks"),
        "idle otherwise": lambda m: 100 - sum(m.percent(t + "_ticks") for t in ("busy", "stolen", "disk_wait")),
        "(something waits for a core)": lambda m: m.rise("cpu_stall_us") / 1e4 / m.seconds(),
        "(the disk is at work)": lambda m: m.rise("disk_busy_ms") / 10 / m.seconds(),
    }
    print(f"| Percent of {len(servers)} machines' time | Mean | Half | 90% | Most |")
    for name, share in shares.items():
        values = [share(m) for m in servers]
        print(f"| {name} | {sum(values) / len(values):.1f} | {spread(values)} |")
    for name, unit in ("node_ticks", 100), ("sent_bytes", 1), ("read_bytes", 1), ("written_bytes", 1), ("batches_total", 1):
        print(f"{name}: {sum(m.rise(name) / m.seconds() for m in servers) / unit:.1f} a second in all")


def show_epochs(servers: list[Machine]) -> None:
    by_epoch: dict[int, list[tuple[Machine, Row]]] = defaultdict(list)
    for m in servers:
        for row in m.epochs:
            row["heard"] = 1000 * row["time"] - row["readable"]
            by_epoch[row["epoch"]].append((m, row))
    sealed = {epoch: median(r["heard"] + r["sealed"] for _, r in rows) for epoch, rows in by_epoch.items()}
    # What a machine's notices are always early or late by is taken for the error of its clock.
    error = {m.name: median(r["heard"] + r["sealed"] - sealed[r["epoch"]] for r in m.epochs) for m in servers if m.epochs}
    print(f"| Milliseconds from the seal, in the median of {len(by_epoch)} epochs | Half | 90% | Last |")
    for stage in STAGES:
        times = [[r["heard"] - error[m.name] - sealed[epoch] + r.get(stage, 0) for m, r in rows if stage in r or stage == "notice"]
                 for epoch, rows in by_epoch.items()]
        print(f"| {stage} | " + " | ".join(f"{median(at(t, share) for t in times if t):.0f}" for share in (0.5, 0.9, 1)) + " |")
    missed = Counter({i: sum(r["missed"] for r in m.epochs) for i, m in enumerate(servers)})
    worst = missed.most_common(max(len(servers) // 10, 1))
    print(f"{missed.total()} batches missed a seal, of {sum(r['batches'] for m in servers for r in m.epochs)}; "
          f"{sum(count for _, count in worst)} on the worst tenth of the machines")
    for name, group in ("that tenth", [servers[i] for i, _ in worst]), ("all", servers):
        print(f"{name}: " + ", ".join(f"{median(m.percent(t + '_ticks') for m in group):.1f}% {t}" for t in ("busy", "stolen", "disk_wait")))
    for i, count in worst[:6]:
        print(f"{count} on {describe(servers[i])}")


def show_phase(name: str, servers: list[Machine], start: float, done: Callable[[Row, Row], object]) -> None:
    """Prints when the machines had finished. Done is given a node's metrics, and the last that it gave."""
    ends = []
    for m in servers:
        answered = [s for s in m.samples if s["first_node"]]
        finished = (s["time"] - start for s in answered if done(s["first_node"], answered[-1]["first_node"]))
        ends.append((next(finished, float("inf")), describe(m)))
    print(f"| {name}, seconds | {spread([seconds for seconds, _ in ends])} |")
    for seconds, machine in sorted(ends)[-4:]:
        print(f"  {seconds:.0f} s on {machine}")


def main(view: str, start: float, end: float, folders: list[str]) -> None:
    machines = [read(Path(f), start, end) for f in folders]
    servers = [m for m in machines if len(m.samples) > 1 and any(s["first_node"] for s in m.samples)]
    if view == "use":
        show_use(servers)
        show_service(machines, start, end)
    elif view == "epochs":
        show_epochs(servers)
    elif view == "preload":
        show_phase("Hold their records", servers, start, lambda node, last: node["served_records"] >= 0.99 * last["served_records"])
    elif view == "start":
        show_phase("Answer", servers, start, lambda node, last: True)
        show_phase("Serve their replicas", servers, start, lambda node, last: node["served_replicas"] >= 0.95 * node["replicas"] > 0)
    elif view == "line":
        for time in range(int(start), int(end), 10):
            show_service(machines, time, time + 10, f"{time + 10 - start:.0f} s, ")
    else:
        sys.exit(__doc__)


if __name__ == "__main__":
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    main(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]), sys.argv[4:])
