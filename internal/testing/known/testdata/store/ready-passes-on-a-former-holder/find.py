"""A replica moves, and then the disks of the three nodes that have the shard's earlier epochs are replaced in turn, each after `ready`.
In the control the former holder's disk goes first, and not second."""

import atexit
import os
import shutil
import subprocess
import tempfile

from cluster import CONTROL, PORT, SR, Cluster, Process, finish, request, say, short, until


class Machines(Cluster):
    """Four machines, each with a node, and three with a sealer, since `ready` takes a machine's folder."""

    def __init__(self):
        self.dir, self.all = tempfile.mkdtemp(), []
        atexit.register(self.close)
        hosts, home = ["127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5"], self.dir + "/reg"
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
    got = subprocess.run([SR, "ready", node.machine, "--timeout", "15s"], capture_output=True, text=True)
    say(f"ready exited with {got.returncode}: {short(got.stdout + got.stderr)}")
    return got.returncode == 0


c = Machines()
c.load(["key"], 8)
epoch = c.epoch()
c.load(["key"], 8, "later")
last, member, former = c.members()
c.run("drain", former.name, "--no-wait", check=True)
until(lambda: former not in c.members(), 30, "the move")
for node in [former, member] if CONTROL else [member, former]:
    if not new_disk(node):
        finish(0, "ready waited")
copies = [n.name for n in c.nodes if request(f"{n.url}/v1/key?key=key&epoch={epoch}&local=1")[0] == 200]
say(f"epoch {epoch} is on {copies}")
new_disk(last)
got = c.run("get", "key", "--epoch", epoch)
finish(int(got.returncode != 0), f"ready passed each time; at epoch {c.epoch()}, a get at epoch {epoch} exits with {got.returncode}: {short(got.stderr)}")
