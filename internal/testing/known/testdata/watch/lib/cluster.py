"""A registry made by `init`, for the finds of this area. Machine N is 127.0.0.N, with one process."""

import atexit
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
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
    def __init__(self, nodes, sealers, *flags, start=True):
        self.dir, self.all = tempfile.mkdtemp(), []
        atexit.register(self.close)
        with open(self.dir + "/machines.csv", "w") as f:
            f.write("host,nodes,sealers,port\n")
            for i in range(1, nodes + sealers + 1):
                f.write(f"127.0.0.{i},{int(i <= nodes)},{int(i > nodes)},{PORT + 5 * i}\n")
        self.config = self.dir + "/reg/client.json"
        made = self.run("init", "--dir", self.dir + "/reg", "--machines", self.dir + "/machines.csv", *(flags or ("--shards", 8, "--slots", 64)), timeout=170)
        if made.returncode:
            finish(2, "set-up failed: init: " + made.stderr)
        for i in range(1, nodes + sealers + 1):
            self.adopt(f"{self.dir}/reg/machines/127.0.0.{i}")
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
