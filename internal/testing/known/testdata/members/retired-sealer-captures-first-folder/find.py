import json
import os
import shutil
import subprocess

from machines import CONTROL, DIR, create, finish, folder, get, replace, say, start, stop, unpack, url, within

main = "internal/testing/known/testdata/members/retired-sealer-captures-first-folder/main.go"
subprocess.run(["go", "build", "-o", DIR + "/retired", main], cwd=os.environ["REPO"], check=True)

# Machine 11 has a seat for a while. No first folder names it.
create(3)
for old, new in (1, 11), (11, 21), (2, 12), (3, 13):
    replace(old, new)

stop(1)
shutil.rmtree(folder(1))
unpack(1)
shutil.rmtree(folder(1) + "/sealer-1")
if not CONTROL:
    retired = subprocess.Popen([DIR + "/retired", DIR + "/retired-11", folder(1) + "/node-1", "10"], stdout=subprocess.PIPE, text=True)
    retired.stdout.readline()
start(1)
if not CONTROL:
    say("the retired sealer's introduction is", retired.communicate()[0].strip())

for _ in range(2):
    if within(20, lambda: get(url(1, "node-1") + "/readyz")):
        finish(0, "node-1 returns to the present sealers")
    stop(1)
    start(1)
with open(folder(1) + "/node-1/process.json") as f:
    hosts = json.dumps(json.load(f)["settings"]).count("127.0.0.11:")
finish(1 if hosts else 2, "BUG: node-1 has recorded the retired machine in every seat, and refuses the present sealers, also after a restart")
