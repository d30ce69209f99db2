"""One reader asks one idle node for 8,000 records of 4 KB. The control lets it ask any node."""

import json
import random

from machines import CONTROL, DIR, create, finish, must, need, run, say, url, words

create(3)
rng = random.Random(1)
keys = [rng.randbytes(8).hex() for _ in range(8000)]
with open(DIR + "/records.jsonl", "w") as f:
    f.writelines(json.dumps({"key": key, "value": "x" * 4000}) + "\n" for key in keys)
with open(DIR + "/keys", "w") as f:
    f.writelines(key + "\n" for key in keys)
must("import", DIR + "/records.jsonl")
node = ["--node", url(1, "node-1")]
need(30, lambda: all(run("get", key, *node).returncode == 0 for key in keys[-20:]), "the records on node-1")

refused = []
for _ in range(10):
    done = run("get", "--keys-from", DIR + "/keys", *([] if CONTROL else node))
    say("exit", done.returncode, done.stderr.strip())
    if "overloaded" in done.stderr:
        refused.append(done)
    elif done.returncode != 0:
        finish(2, f"set-up failed: get: {words(done)}")
if refused:
    finish(1, f"{len(refused)} of 10 reads of an idle node failed: {words(refused[-1])}")
finish(0, "all 10 reads proved every key")
