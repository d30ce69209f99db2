from cluster import CONTROL, KIB, Cluster, finish, key, short, until, value, within


def put(name, data):
    until(lambda: c.write(name, data) == "sealed", 30, "a write")


c = Cluster("--shards", 1, "--window", 10, memory="128MiB")
put("large", value("old", 1024 * KIB))
pins = []
for name in "ab":
    put(name, b"1")
    c.wait_epochs(1)
    pins.append(c.epoch())
    if c.run("pin", pins[-1]).returncode:
        finish(2, "set-up failed: no pin")
put("large", value("new", 1024 * KIB))
c.load([key(i) for i in range(100)], 64 * KIB)  # This makes the store fold.
node = c.nodes[0]
annex = until(lambda: node.files("pages/*.annex"), 20, "an annex")[0]
c.whole()

node.stop()
with open(annex, "r+b") as f:
    # The file's first sector has its row. The control damages a later one, which has only the value.
    f.seek(4096 if CONTROL else 0)
    f.write(bytes(512))
node.start()
c.wait_epochs(4)
whole = within(40, c.is_whole)
ready = c.run("ready", node.data_dir + "/../..", "--timeout", "1s")
for peer in c.nodes[1:]:
    peer.stop()
failed = [pin for pin in pins if c.run("get", "large", "--epoch", pin).returncode]
finish(0 if whole and not failed else 1, f"whole: {whole}; of the pins {pins} the node cannot prove {failed}; ready says: {short(ready.stdout + ready.stderr)}")
