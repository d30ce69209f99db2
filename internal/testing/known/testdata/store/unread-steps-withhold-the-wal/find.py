"""Two members confirm a write while the third is stopped. One loses its disk. The other is killed, and starts with its oldest
files of steps and rows unreadable. Its WAL has the write, and the third member has all before it, so every record must prove.
In the control only the file of rows is unreadable."""

import shutil

from cluster import CONTROL, Cluster, finish, forbid_aio, key, say, short, until, within


def must(*args):
    got = c.run(*args)
    return got.stdout if got.returncode == 0 else finish(2, f"set-up failed: {args[0]}: {short(got.stderr)}")


def proves():
    return c.run("range", "", "", "--keys-only", timeout=15).returncode == 0 and c.run("get", "z/confirmed").returncode == 0


forbid_aio()
c = Cluster("--shards", 1, "--max-shards", 1, "--window", 10, "--page-records", 16)
c.load(map(key, range(200)), 20)
lost, behind, node = c.members()
c.wait_epochs(36)  # A checkpoint empties the WAL.
node.stop()  # Each start begins new files.
hidden = node.files("pages/*.rows") + ([] if CONTROL else node.files("pages/*.steps"))
node.start()
c.whole()
c.load((f"y/{i:02}" for i in range(60)), 20)  # The last page has no row in the hidden files.
c.wait_epochs(2)

behind.stop()
node.harm("-P", node.files("pages/*.rows")[-1], "-e", "inject=write,pwrite64:delay_enter=30s")  # The kill comes before the commit.
say("with one member stopped: " + short(must("put", "z/confirmed", "yes")))
node.kill()
lost.kill()
shutil.rmtree(lost.data_dir)
node.start(*(w for f in hidden for w in ("-P", f)), "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
until(node.has_started, 90, "the node to start")
c.wait_epochs(2)
behind.start()
lost.start()
if within(60, proves):
    finish(0, "the confirmed write and all other records prove")
with open(node.log) as log:
    log.seek(node.log_start)
    for line in [line for line in log if "level=INFO" not in line][-3:]:
        say(short(line, 400))
finish(1, f"60 s after the start the confirmed write does not prove: {short(c.run('get', 'z/confirmed').stderr)}")
