import shutil

from machines import CONTROL, create, finish, folder, get, log, need, replace, run, start, stop, unpack, url, within, words

create(3)
for n in (1,) if CONTROL else (1, 2, 3):
    replace(n, 10 + n)

stop(1)
shutil.rmtree(folder(1))
unpack(1)
start(1)
need(30, lambda: get(url(1, "node-1") + "/readyz"), "node-1 to return")
if within(25, lambda: any("was removed or replaced" in line for line in log(1))):
    finish(0, "the retired sealer stops, and says that its folder is to be deleted")
ready = run("ready", folder(1), "--timeout", "10s")
if ready.returncode == 0 or "replaced" in ready.stderr:
    finish(0, "ready: " + words(ready))
print([line for line in log(1) if "process=sealer-1" in line][-1])
finish(1, "BUG: the retired sealer goes on running, and nothing says that it was replaced; ready: " + words(ready))
