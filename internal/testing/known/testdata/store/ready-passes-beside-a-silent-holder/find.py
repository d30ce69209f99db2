"""Disks are replaced in turn, each after `ready`. The third node restarts while `ready` waits for its copy of the window.
In the control it keeps running."""

import atexit
import os
import shutil
import subprocess
import tempfile
import time

from cluster import CONTROL, PORT, SR, Cluster, Process, finish, request, say, short


class Machines(Cluster):
    """Three machines, each with a node and a sealer, since `ready` takes a machine's folder."""

    def __init__(self):
        self.dir, self.all = tempfile.mkdtemp(), []
        atexit.register(self.close)
        hosts, home = ["127.0.0.2", "127.0.0.3", "127.0.0.4"], self.dir + "/reg"
        subprocess.run([SR, "init", "--dir", home, "--port", str(PORT), "--shards", "1", "--slots", "16", *hosts], check=True, capture_output=True)
        for host in hosts:
            machine = f"{home}/machines/{host}"
            for name in sorted(os.listdir(machine)):
                role, folder = name.split("-")[0], f"{machine}/{name}"
                command = [SR, role, "--dir", folder, "--memory", "256MiB", "--cores", "2"]
                url = f"http://{host}:{PORT + 3 * (role == 'sealer')}"
                self.all.append(Process(dict(name=name, role=role, machine=machine, command=command, url=url, data_dir=folder + "/data", log=f"{self.dir}/{name}.log")))
                self.all[-1].start()
        self.config, self.nodes = home + "/client.json", [p for p in self.all if p.role == "node"]
        self.whole()


def new_disk(node):
    node.stop()
    shutil.rmtree(node.data_dir)
    node.start()
    return subprocess.Popen([SR, "ready", node.machine, "--timeout", "24s"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


c = Machines()
c.load(["key"], 8)
epoch = c.epoch()
c.load(["key"], 8, "later")
first, second, third = c.nodes
if new_disk(first).wait():
    finish(2, "set-up failed: the first node is not ready")
ready = new_disk(second)
time.sleep(13)
if ready.poll() is not None:
    finish(2, "set-up failed: ready did not wait")
if not CONTROL:
    third.kill()
    time.sleep(1)
    third.start()
said = short(ready.communicate()[0])
c.whole()
copies = [n.name for n in c.nodes if request(f"{n.url}/v1/key?key=key&epoch={epoch}&local=1")[0] == 200]
say(f"epoch {epoch} is on {copies}; ready exited with {ready.returncode}: {said}")
if ready.returncode:
    finish(0, "ready went on waiting")
new_disk(third).wait()
got = c.run("get", "key", "--epoch", epoch)
finish(int(got.returncode != 0), f"ready passed; after the third disk, at epoch {c.epoch()}, a get at epoch {epoch} exits with {got.returncode}: {short(got.stderr)}")
