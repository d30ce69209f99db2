#!/usr/bin/env python3
"""Times reads and writes in three sites that are 90, 150 and 220 ms apart (journal/nearest-copy.md).

Each site is a network namespace, and this script delays the packets between them. It needs Linux and root.
Every program that is named takes turns as the client. A cut moves the primaries, so give each cut a run of its own.
"""

import argparse
import fcntl
import heapq
import itertools
import json
import os
import select
import struct
import subprocess
import tempfile
import threading
import time

SITES = (1, 2, 3)
ROUND_TRIP_S = {(1, 2): 0.090, (1, 3): 0.150, (2, 3): 0.220, (1, 4): 0.1, (2, 4): 0.15, (3, 4): 0.2}
OUTSIDE = 4  # a site without nodes
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


class Network:
    def __init__(self):
        self.holders, self.devices, self.cut = {}, {}, None
        for site in (*SITES, OUTSIDE):
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=-1, stdout=-1)
            holder.stdout.readline()
            device, name = os.open("/dev/net/tun", os.O_RDWR), f"site{holder.pid}"
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
            subprocess.run(["ip", "link", "set", name, "netns", str(holder.pid)], check=True)
            self.holders[site], self.devices[site] = holder, device
            addresses = "".join(f"ip addr add 10.9.{site}.{m}/16 dev {name};" for m in range(1, 33))
            self.run(site, "sh", "-ec", f"ip link set lo up; ip link set {name} mtu 9000 up; {addresses}")
        threading.Thread(target=self.forward, daemon=True).start()

    def inside(self, site, *command):
        return ["nsenter", "-n", "-t", str(self.holders[site].pid), *map(str, command)]

    def run(self, site, *command, check=True):
        return subprocess.run(self.inside(site, *command), check=check, capture_output=True, text=True).stdout

    def forward(self):
        sources, packets, order = {device: site for site, device in self.devices.items()}, [], itertools.count()
        while True:
            wait = max(0, packets[0][0] - time.monotonic()) if packets else None
            for device in select.select(list(sources), [], [], wait)[0]:
                packet = os.read(device, 1 << 16)
                pair = tuple(sorted((sources[device], packet[18])))
                if packet[0] >> 4 == 4 and pair in ROUND_TRIP_S and self.cut not in pair:
                    heapq.heappush(packets, (time.monotonic() + ROUND_TRIP_S[pair] / 2, next(order), packet))
            while packets and packets[0][0] <= time.monotonic():
                packet = heapq.heappop(packets)[2]
                os.write(self.devices[packet[18]], packet)


def bench(net, program, site, seconds, cut):
    """Loads the registry from a site. A third of the way through, it cuts another off, unless that is 0."""
    command = [program, "bench", "--json", "--records", 2000, "--rate", 200, "--read-rate", 50, "--interval", "1s"]
    with subprocess.Popen(net.inside(site, *command, "--duration", f"{seconds}s"), stdout=-1, stderr=-3) as load:
        for second, line in enumerate(load.stdout):
            report = json.loads(line)
            if cut and second == seconds // 3:
                time.sleep(time.monotonic() * 1000 % 1)  # at any moment of an epoch
                net.cut = cut
    net.cut = None
    return {k: v for k, v in report.items() if k.startswith(("read_p", "ack_", "write_", "late_", "wrong", "range_p"))}


def time_gets(net, program, site):
    def one(key):
        began = time.monotonic()
        net.run(site, program, "--hex", "get", key, check=False)
        return round(1000 * (time.monotonic() - began))

    return sorted(one(f"{i:02x}") for i in range(5, 256, 28))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=os.path.abspath)
    parser.add_argument("--server", type=os.path.abspath, help="by default the last program")
    parser.add_argument("--machines", type=int, default=1, help="in each site")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--cases", nargs="*", default=["1/0", "get"], help="get, or the load's site/the site to cut off")
    parser.add_argument("--log", default=os.devnull, help="of the servers")
    args = parser.parse_args()
    net, server = Network(), args.server or args.programs[-1]
    hosts = [(site, f"10.9.{site}.{m + 1}") for m in range(args.machines) for site in SITES]
    with tempfile.TemporaryDirectory() as work, open(args.log, "w") as log:
        with open(f"{work}/machines.csv", "w") as file:
            file.write("host,site\n" + "".join(f"{host},site{site}\n" for site, host in hosts))
        shape = ["--shards", 10 * len(hosts), "--slots", 64]
        net.run(1, server, "init", "--dir", f"{work}/r", "--machines", f"{work}/machines.csv", *shape)
        os.environ["SHARDROOT_CONFIG"] = f"{work}/r/client.json"
        machines = [(site, f"{work}/r/machines/{host}") for site, host in hosts]
        serving = [
            subprocess.Popen(net.inside(site, server, "serve", folder, "--memory", "512MiB"), stderr=log)
            for site, folder in machines
        ]
        try:
            while not net.run(1, server, "root", check=False):
                time.sleep(1)
            time.sleep(5)
            for _, case, program in itertools.product(range(args.turns), args.cases, args.programs):
                if case == "get":
                    result = {"near_ms": time_gets(net, program, 1), "outside_ms": time_gets(net, program, OUTSIDE)}
                else:
                    site, cut = map(int, case.split("/"))
                    result = bench(net, program, site, args.seconds, cut)
                print(os.path.basename(program), case, json.dumps(result), flush=True)
        finally:
            for process in serving:
                process.terminate()
            for process in serving:
                process.wait()


if __name__ == "__main__":
    main()
