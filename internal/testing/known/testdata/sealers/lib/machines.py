"""A registry as the manual sets it up: machine N is 127.0.0.N, and `serve` runs its node and its sealer."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

SR = os.environ["SR"]
PORT = int(os.environ.get("PORT", "18000"))
CONTROL = os.environ.get("CONTROL") == "1"
DIR = tempfile.mkdtemp()
BEGAN = time.monotonic()
serving = {}


def say(*what):
    print(f"[{time.monotonic() - BEGAN:5.1f} s]", *what, flush=True)


def finish(code, text):
    atexit._run_exitfuncs()
    print(text, flush=True)
    os._exit(code)


def _failed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    finish(2, f"set-up failed: {error!r}")


@atexit.register
def _close():
    for n in list(serving):
        stop(n)
    if os.environ.get("KEEP"):
        print("kept", DIR)
    else:
        shutil.rmtree(DIR, ignore_errors=True)


sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *_: finish(2, "stopped"))


def run(*args):
    return subprocess.run([SR, "--config", DIR + "/reg/client.json", *map(str, args)], capture_output=True, text=True, timeout=120)


def words(done):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()[-300:]}"


def must(*args):
    done = run(*args)
    return done.stdout.strip() if done.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {words(done)}")


def within(seconds, test):
    end = time.monotonic() + seconds
    while not (got := test()) and time.monotonic() < end:
        time.sleep(0.2)
    return got


def need(seconds, test, what):
    return within(seconds, test) or finish(2, f"set-up failed: waited {seconds} s for {what}")


def folder(n):
    return f"{DIR}/host-{n}"


def log(n):
    with open(folder(n) + ".log") as f:
        return f.read().splitlines()


def names(n, role):
    return sorted(name for name in os.listdir(folder(n)) if name.startswith(role))


def unpack(n, flags="-x"):
    """Sends a machine its first folder, as docs/operations.md does."""
    subprocess.run(f"tar -C {DIR}/reg/machines/127.0.0.{n} -c . | (mkdir -p {folder(n)} && tar -C {folder(n)} {flags})", shell=True)


def start(n, *flags):
    with open(folder(n) + ".log", "ab") as out:
        serving[n] = subprocess.Popen([SR, "serve", folder(n), "--memory", "256MiB", "--cores", "2", *flags], stdout=out, stderr=out, start_new_session=True)


def stop(n):
    child = serving.pop(n)
    try:
        os.killpg(child.pid, signal.SIGKILL)
    except ProcessLookupError:
        pass
    child.wait()
    time.sleep(0.2)


def get(url):
    """Returns the body of a reply with the status 200, or None."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=3) as reply:
            return reply.read() or b" "
    except OSError:
        return None


def url(n, name):
    with open(f"{folder(n)}/{name}/process.json") as f:
        return {k.lower(): v for k, v in json.load(f)["self"].items()}["url"]


def up(n):
    """Whether all of a machine's processes answer /readyz. It is quicker than `ready`."""
    return all(get(url(n, name) + "/readyz") for name in names(n, ("node-", "sealer-")))


def create(count, *flags):
    hosts = range(1, count + 1)
    must("init", "--dir", DIR + "/reg", "--port", PORT, "--shards", 8, "--slots", 64, *flags, *(f"127.0.0.{n}" for n in hosts))
    for n in hosts:
        unpack(n)
        start(n)
    need(60, lambda: all(up(n) for n in hosts), "the machines")
