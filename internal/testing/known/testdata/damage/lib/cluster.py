"""A registry made by `init`, for the finds of this area. Machine N is 127.0.0.N, with one process."""

import atexit
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time

SR = os.environ["SR"]
PORT = int(os.environ.get("PORT", "18000"))
CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()


def say(*what):
    print(f"[{time.monotonic() - BEGAN:5.1f} s]", *what, flush=True)


def finish(code, text):
    atexit._run_exitfuncs()
    print(text, flush=True)
    os._exit(code)


def _failed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    finish(2, f"set-up failed: {error!r}")


sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *_: finish(2, "stopped"))


def sh(command):
    subprocess.run(command, shell=True, check=True)


def isolate():
    """Runs the script again in a network namespace of its own, where it may have a firewall."""
    if not os.environ.get("ISOLATED"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            finish(2, "set-up failed: this needs root, for a network namespace")
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "ISOLATED": "1"})
    sh("ip link set lo up")


def firewall(*rules):
    """Replaces the rules for outgoing packets. Each process has a group of its own, for `meta skgid`."""
    assert os.environ.get("ISOLATED")
    text = "flush ruleset\nadd table ip t\nadd chain ip t out {type filter hook output priority 0;}\n"
    subprocess.run(["nft", "-f", "-"], input=text + "".join(f"add rule ip t out {r}\n" for r in rules), text=True, check=True)


def fetch(url, timeout=3):
    """Returns the status and body of a reply. The status is 0 if there was none."""
    host, _, path = url.removeprefix("http://").partition("/")
    conn = http.client.HTTPConnection(host, timeout=timeout)
    try:
        conn.request("GET", "/" + path)
        reply = conn.getresponse()
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode()
    finally:
        conn.close()


def get(url, timeout=3):
    try:
        return json.loads(fetch(url, timeout)[1])
    except ValueError:
        return {}


def within(seconds, test):
    end = time.monotonic() + seconds
    while not (got := test()) and time.monotonic() < end:
        time.sleep(0.1)
    return got


def need(seconds, test, what):
    return within(seconds, test) or finish(2, f"set-up failed: waited {seconds} s for {what}")


class Process:
    def __init__(self, cluster, folder):
        self.dir, self.child, self.machine = folder, None, os.path.dirname(folder)
        self.name = os.path.basename(folder)
        self.role = self.name.split("-")[0]
        self.group = 40000 + len(cluster.all)
        self.log = f"{cluster.dir}/{self.name}.{len(cluster.all)}.log"
        with open(folder + "/process.json") as f:
            me = {k.lower(): v for k, v in json.load(f)["self"].items()}
        self.url = me["url"]
        self.host, port = self.url.removeprefix("http://").split(":")
        self.peer_port = int(port) + (2 if self.role == "node" else 1)
        cluster.all.append(self)

    def start(self, *flags, serve=False, under=()):
        """Starts the process itself, or `serve` on its machine's folder."""
        command = ["serve", self.machine] if serve else [self.role, "--dir", self.dir]
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen([*under, SR, *command, "--memory", "256MiB", "--cores", "2", *flags], stdout=log, stderr=log,
                                          group=self.group if os.environ.get("ISOLATED") else None)

    def kill(self, how=signal.SIGKILL):
        if self.child:
            self.child.send_signal(how)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait()
            self.child = None

    def running(self):
        return self.child is not None and self.child.poll() is None

    def ready(self):
        return fetch(self.url + "/readyz")[0] == 200

    def metric(self, name):
        for line in fetch(self.url + "/metrics")[1].decode().splitlines():
            if line.startswith(f"shardroot_{name} "):
                return float(line.split()[1])

    def logged(self, text):
        with open(self.log) as f:
            return [line.strip() for line in f if text in line]


class Cluster:
    def __init__(self, nodes, sealers, *flags, start=True, net="127.0.0"):
        self.dir, self.all = tempfile.mkdtemp(), []
        atexit.register(self.close)
        with open(self.dir + "/machines.csv", "w") as f:
            f.write("host,nodes,sealers,port\n")
            for i in range(1, nodes + sealers + 1):
                f.write(f"{net}.{i},{int(i <= nodes)},{int(i > nodes)},{PORT + 5 * i}\n")
        self.config = self.dir + "/reg/client.json"
        made = self.run("init", "--dir", self.dir + "/reg", "--machines", self.dir + "/machines.csv", *(flags or ("--shards", 8, "--slots", 64)), timeout=170)
        if made.returncode:
            finish(2, "set-up failed: init: " + made.stderr)
        for i in range(1, nodes + sealers + 1):
            self.adopt(f"{self.dir}/reg/machines/{net}.{i}")
        self.nodes, self.sealers = self.all[:nodes], self.all[nodes:]
        if start:
            for p in self.all:
                p.start()
            self.whole()

    def adopt(self, machine):
        return Process(self, next(f"{machine}/{name}" for name in os.listdir(machine) if name.startswith(("node-", "sealer-"))))

    def close(self):
        for p in self.all:
            p.kill()
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *args, timeout=90, **more):
        return subprocess.run([SR, "--config", self.config, *map(str, args)], capture_output=True, text=True, timeout=timeout, **more)

    def status(self):
        return next((s for n in self.nodes if n.running() and "shards_without_primary" in (s := get(n.url + "/v1/status"))), {})

    def whole(self):
        def test():
            s = self.status()
            return s.get("shards_under_replicated") == 0 and s.get("shards_without_primary") == 0 and all(p.ready() for p in self.all if p.running())

        need(90, test, "a whole cluster")

    def epoch(self):
        """Returns the newest epoch that any node shows."""
        return max([get(n.url + "/v1/root").get("epoch", 0) for n in self.nodes if n.running()] + [0])

    def leader(self):
        return need(20, lambda: next((s for s in self.sealers if s.running() and s.metric("sealer_leading") == 1), None), "a leader")

    def invite(self, seat, n):
        done = self.run("invite", f"127.0.0.{n}", "--port", PORT + 5 * n, "--replace", seat)
        return done.stdout.strip() if done.returncode == 0 else finish(2, "set-up failed: invite: " + done.stderr)

    def join(self, invitation, n):
        """Returns the command's result, and the new process if there is one."""
        machine = f"{self.dir}/joined-{n}"
        done = self.run("join", "--no-serve", machine, invitation)
        return done, self.adopt(machine) if done.returncode == 0 else None

    def gaps(self, seconds):
        """Watches the roots, and returns how many came and the longest wait for one."""
        first = last = self.epoch()
        at = began = time.monotonic()
        longest = 0
        while (now := time.monotonic()) < began + seconds:
            longest = max(longest, now - at)
            if (epoch := self.epoch()) > last:
                last, at = epoch, now
            time.sleep(0.1)
        return last - first, round(longest, 1)

    def trickle(self, keys):
        """Keeps writing each key with `put`. Returns a list that gets (began, seconds, exit code, key, output)."""
        results = []

        def write(key):
            while True:
                began = time.monotonic()
                done = self.run("put", key, str(began))
                results.append((began, time.monotonic() - began, done.returncode, key, (done.stdout + done.stderr).strip()))
                time.sleep(0.2)

        for key in keys:
            threading.Thread(target=write, args=(key,), daemon=True).start()
        return results


class Proxy:
    """For `--peer-proxy`. It loses nothing and keeps the order. `delay(sender, receiver)` gives each link's
    seconds one way, by the processes' names, and `rate()` the bytes a second, or None, of each connection for calls.
    Those carry what is fetched in bulk; the sealers' log goes over the others."""

    def __init__(self, cluster, delay=lambda a, b: 0, rate=lambda: None):
        self.cluster, self.delay, self.rate = cluster, delay, rate
        self.listener = socket.create_server(("127.0.0.1", PORT + 199))
        self.flags = ("--peer-proxy", f"127.0.0.1:{PORT + 199}")
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            threading.Thread(target=self._open, args=(self.listener.accept()[0],), daemon=True).start()

    def _open(self, near):
        try:
            a, b = (f"sealer-{n - 2**31}" if n > 2**31 else f"node-{n}" for n in struct.unpack(">xII", near.recv(9, socket.MSG_WAITALL)))
            p = next(p for p in self.cluster.nodes + self.cluster.sealers if p.name == b)
            far = socket.create_connection((p.host, p.peer_port))
            calls = b"shardroot-call" in near.recv(16384, socket.MSG_PEEK)
        except (OSError, struct.error, StopIteration):
            return near.close()
        for source, sink, names in (near, far, (a, b)), (far, near, (b, a)):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            line = queue.SimpleQueue()
            threading.Thread(target=self._read, args=(source, line, names), daemon=True).start()
            threading.Thread(target=self._write, args=(sink, line, calls), daemon=True).start()

    def _read(self, source, line, names):
        data = True
        while data:
            try:
                data = source.recv(16384)
            except OSError:
                data = b""
            line.put((time.monotonic() + self.delay(*names), data))

    def _write(self, sink, line, calls):
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    break
                if calls and (rate := self.rate()):
                    time.sleep(len(data) / rate)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
