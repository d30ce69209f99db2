// The three nodes of one shard are paused. One Go client reads ranges of that shard and of those that have a quorum.
import { execFileSync } from "node:child_process";
import { realpathSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { behaves, bug, cluster, hex, noSetUp, REPO, sleep, WORK } from "../lib/lib.mjs";

const repo = realpathSync(REPO);
writeFileSync(`${WORK}/overlay.json`, JSON.stringify({ Replace: { [`${repo}/cmd/find/main.go`]: fileURLToPath(new URL("main.go", import.meta.url)) } }));
execFileSync("go", ["build", "-buildvcs=false", "-overlay", `${WORK}/overlay.json`, "-o", `${WORK}/program`, "./cmd/find"], { cwd: repo });

const c = await cluster("--nodes", "7", "--shards", "16", "--max-shards", "16", "--slots", "32");
const shards = await c.shards();
const [silent] = shards;
const sound = shards.filter((s) => s.members.filter((n) => silent.members.includes(n)).length < 2);
await c.load(sound.flatMap(({ key }) => Array.from({ length: 100 }, (_, i) => ({ key_hex: hex(key) + hex(`${i}`), value: "v".repeat(6000) }))));
for (const node of silent.members) process.kill(node.pid, "SIGSTOP");
await sleep(5000);

const got = JSON.parse(execFileSync(`${WORK}/program`, [c.configFile, hex(silent.key), ...sound.map((s) => hex(s.key))]));
const seen = `in 45 s the sound shards gave ${got.done} ranges and failed ${got.failed}; the longest took ${got.longest} s, and the silent shard's ${got.longestSilent} s`;
got.longest > 8 || got.longestSilent > 15 ? bug(seen) : got.done ? behaves(seen) : noSetUp(seen);
