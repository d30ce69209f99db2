"""A local cluster of the real program, whose links between processes can be given a delay."""

import asyncio
import atexit
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse

SR = os.environ["SR"]
PORT = int(os.environ.get("PORT", "16000"))
CONTROL = os.environ.get("CONTROL") == "1"


def finish(code, text):
    print(text, flush=True)
    sys.exit(code)


def _failed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    atexit._run_exitfuncs()
    print(f"set-up failed: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *_: finish(2, "stopped"))


def request(url, timeout=15):
    """Returns the status and the JSON of a reply. The status is 0 if there was none."""
    u = urllib.parse.urlsplit(url)
    conn = http.client.HTTPConnection(u.netloc, timeout=timeout)
    try:
        conn.request("GET", u.path + "?" + u.query if u.query else u.path)
        reply = conn.getresponse()
        data = reply.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, {"error": repr(e)}
    finally:
        conn.close()
    try:
        return reply.status, json.loads(data)
    except ValueError:
        return reply.status, {"text": data.decode(errors="replace")}


def until(test, seconds, what):
    end = time.monotonic() + seconds
    while not (got := test()):
        if time.monotonic() > end:
            finish(2, f"set-up failed: waited {seconds} s for {what}")
        time.sleep(0.2)
    return got


class Links:
    """The proxy for --peer-proxy. It holds what a sends to b for delay(a, b) seconds, and loses nothing."""

    def __init__(self, port, processes):
        self.port, self.delay = port, lambda a, b: 0
        self.by_id = {int(p.name.split("-")[1]) | (p.role == "sealer") << 31: p for p in processes}
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(asyncio.start_server(self.serve, "127.0.0.1", port))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def serve(self, reader, writer):
        try:
            _, a, b = struct.unpack(">BII", await reader.readexactly(9))
            a, b = self.by_id[a], self.by_id[b]
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", b.peer_port)
            await asyncio.gather(self.carry(reader, far_writer, a, b), self.carry(far_reader, writer, b, a))
        except (OSError, EOFError):
            writer.close()

    async def carry(self, reader, writer, a, b):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await queue.get()
                await asyncio.sleep(due - time.monotonic())
                if not data or writer.is_closing():
                    return writer.close()
                writer.write(data)

        task, data = asyncio.create_task(deliver()), True
        while data:
            try:
                data = await reader.read(1 << 16)
            except OSError:
                data = b""
            queue.put_nowait((time.monotonic() + self.delay(a, b), data))
        await task


class Process:
    def __init__(self, entry):
        self.__dict__.update(entry)
        self.child = None
        self.peer_port = int(self.url.rsplit(":", 1)[1]) + (2 if self.role == "node" else 1)

    def start(self):
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen([*self.command, "--peer-proxy", f"127.0.0.1:{PORT + 199}"], stdout=log, stderr=log)

    def kill(self, how=signal.SIGKILL):
        if self.child:
            self.child.send_signal(how)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait()
            self.child = None

    def signal(self, which):
        self.child.send_signal(which)

    def ready(self):
        return request(self.url + "/readyz", timeout=2)[0] == 200


class Cluster:
    """Made by `shardroot dev`, which is then stopped so that the processes can be this script's."""

    def __init__(self, *flags):
        self.dir, self.all = tempfile.mkdtemp(), []
        atexit.register(self.close)
        home = self.dir + "/dev"
        flags = ["--dir", home, "--port", PORT, "--memory", "256MiB", "--cores", 2, *flags]
        dev = subprocess.Popen([SR, "dev", *map(str, flags)], stdout=subprocess.PIPE, text=True)
        try:
            if not dev.stdout.readline().startswith("ready"):
                finish(2, "set-up failed: dev did not start")
            with open(home + "/processes.json") as f:
                self.all = [Process(p) for p in json.load(f)]
        finally:
            dev.terminate()
            dev.wait()
        self.config = home + "/client.json"
        self.nodes = [p for p in self.all if p.role == "node"]
        self.sealers = [p for p in self.all if p.role == "sealer"]
        self.links = Links(PORT + 199, self.all)
        for p in self.all:
            p.start()
        self.whole()

    def close(self):
        for p in self.all:
            p.kill()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *args, timeout=90, **more):
        return subprocess.run([SR, "--config", self.config, *map(str, args)], capture_output=True, text=True, timeout=timeout, **more)

    def status(self, node=None):
        return request((node or self.nodes[-1]).url + "/v1/status", timeout=3)[1]

    def whole(self):
        def test():
            s = self.status()
            return s.get("shards_under_replicated") == 0 and s.get("shards_without_primary") == 0 and all(p.ready() for p in self.all)

        until(test, 90, "a whole cluster")

    def epoch(self, node=None):
        return until(lambda: request((node or self.nodes[-1]).url + "/v1/root")[1].get("epoch"), 30, "a root")
