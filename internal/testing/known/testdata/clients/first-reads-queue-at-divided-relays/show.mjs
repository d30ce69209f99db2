// Each of two relays is the nearer to one of two witnesses, which answers it in 0.05 s. A new Go client begins 10,000 reads at once.
// In the control it has finished one read before.
import { writeFileSync } from "node:fs";
import { behaves, bug, cluster, CONTROL, noSetUp, PORT, REPO, run, sleep, WORK } from "../lib/lib.mjs";
import { relay, witness } from "../lib/witness.mjs";

const READS = 10_000;
const built = await run("go", ["build", "-o", `${WORK}/crowd`, `${import.meta.dirname}/crowd.go`], { cwd: REPO });
if (built.code !== 0) noSetUp(built.err);
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
const witnesses = [0, 1].map((w) => witness(`witness-${w}`, PORT + 100 + w, (r) => (r === w ? [25, 25] : [750, 750])));
const relays = [];
for (const r of [0, 1]) relays.push((await relay(c, r, PORT + 110 + r, witnesses)).url);
writeFileSync(`${WORK}/reader.json`, JSON.stringify({ ...c.config, witnesses: { keys: witnesses.map((w) => w.key), relays } }));
await sleep(10_000);

const done = await run(`${WORK}/crowd`, [`${WORK}/reader.json`, ...(CONTROL ? ["1"] : []), `${READS}`]);
if (done.code !== 0) noSetUp(done.err);
const { failed, first, seconds, example } = JSON.parse(done.out.trim().split("\n").at(-1));
(failed > 0 ? bug : behaves)(`${failed} of ${READS} reads failed; the first ended after ${first.toFixed(1)} s, and the last after ${seconds.toFixed(1)} s ${example}`);
