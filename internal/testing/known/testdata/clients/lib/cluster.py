"""A registry of three machines, 127.0.0.1 to 127.0.0.3, and a credential for unsigned writes."""

import atexit
import glob
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile

SR = os.environ["SR"]
PORT = int(os.environ.get("PORT", "18000"))
CONTROL = os.environ.get("CONTROL") == "1"
DIR = tempfile.mkdtemp()
CERT, CA = DIR + "/scripts/publisher.pem", DIR + "/scripts/ca.pem"
serving = []


def finish(code, text):
    atexit._run_exitfuncs()
    print(text, flush=True)
    os._exit(code)


@atexit.register
def _close():
    for child in serving:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()
    shutil.rmtree(DIR, ignore_errors=True)


def _failed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    finish(2, f"set-up failed: {error!r}")


sys.excepthook = _failed
signal.signal(signal.SIGTERM, lambda *_: finish(2, "stopped"))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def must(*args):
    done = subprocess.run([SR, "--config", DIR + "/reg/client.json", *map(str, args)], capture_output=True, text=True, timeout=100)
    return done.stdout if done.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {done.stderr.strip()}")


def curl(port, key, *flags):
    return ["curl", "-sS", "--noproxy", "*", "-m", "20", "-o", os.devnull, "-w", "%{http_code}", "--cacert", CA, "--cert", CERT,
            *flags, "-X", "PUT", "-d", "v", f"https://127.0.0.1:{port}/v1/key?key={key}"]


def create(under=()):
    """Starts the registry. Returns the write port of the first node, and a prefix of keys that it leads."""
    must("init", "--dir", DIR + "/reg", "--port", PORT, "--shards", 6, "--max-shards", 6, "--slots", 64, "127.0.0.1", "127.0.0.2", "127.0.0.3")
    machines = sorted(glob.glob(DIR + "/reg/machines/*"))
    for machine in machines:
        with open(machine + ".log", "ab") as log:
            serving.append(subprocess.Popen([*under, SR, "serve", machine, "--memory", "256MiB", "--cores", "2"], stdout=log, stderr=log, start_new_session=True))
    for machine in machines:
        must("ready", machine, "--timeout", "60s")
    must("put", "ready", "yes")
    must("issue", "publisher", "scripts", "--all-keys", "--unsigned", "--out", DIR + "/scripts")
    with open(glob.glob(machines[0] + "/node-*/process.json")[0]) as f:
        port = int(json.load(f)["self"]["WriteURL"].rsplit(":", 1)[1])
    for first in list(range(1, 256, 8)) * 5:
        if subprocess.run(curl(port, f"%{first:02x}m/"), capture_output=True).stdout == b"200":
            return port, f"%{first:02x}m/"
    finish(2, "set-up failed: the first node leads no shard")


def publisher_tls():
    context = ssl.create_default_context(cafile=CA)
    context.load_cert_chain(CERT)
    return context
