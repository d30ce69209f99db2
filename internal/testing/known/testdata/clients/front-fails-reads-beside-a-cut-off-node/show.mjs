// One of the three nodes behind the shipped front is cut off from the other processes, and the front still reaches it.
// Readers go on reading, 50 keys at a time, and commands read a sealed epoch. In the control the front is cut off from that node too.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { front } from "../lib/front.mjs";
import { behaves, bug, cluster, CONTROL, getJSON, library, PORT, sleep, start, until, WORK } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
// The processes start again, with group ids by which the firewall tells their packets apart.
const [ALONE, REST] = [4201, 4202];
c.dev.kill();
await once(c.dev, "exit");
for (const p of c.processes) start(p.name, p.command, { gid: p === c.nodes[0] ? ALONE : REST });
await until("the cluster", async () => (await c.cli(["put", "ready", "yes"])).code === 0);
const { url } = await front(c.nodes, PORT + 100);
const { Client } = await library();
const client = await Client.create({ registryKey: c.config.registry_key, front: url });
await client.get("ready");
const own = Number(new URL(c.nodes[0].url).port);
execFileSync("nft", ["-f", "-"], { input: `table inet cut { chain out { type filter hook output priority 0;
  meta skgid ${ALONE} tcp dport ${PORT}-${PORT + 99} drop
  meta skgid ${REST} tcp dport ${own}-${own + 2} drop
  ${CONTROL ? `tcp dport ${own} reject with tcp reset` : ""}
}; }\n` });
await sleep(15_000);

writeFileSync(`${WORK}/front.json`, JSON.stringify({ version: 1, registry_key: c.config.registry_key, front: url }));
const { epoch } = await getJSON(`${c.nodes[1].url}/v1/root`);
const stop = Date.now() + 30_000;
let [reads, errors, commands, failures] = [0, [], 0, []];
await Promise.all([...Array.from({ length: 50 }, async () => {
  for (; Date.now() < stop;) await client.get(`pkg/${reads++}`).catch((error) => errors.push(error.message));
}), ...Array.from({ length: 2 }, async () => {
  while (Date.now() < stop) {
    const done = await c.cli(["get", `other/${commands++}`, "--epoch", `${epoch}`], { config: `${WORK}/front.json` });
    if (done.code !== 3) failures.push(done.err);
  }
})]);
const counts = `${errors.length} of ${reads} reads in TypeScript and ${failures.length} of ${commands} commands failed`;
if (errors.length + failures.length > 2) bug(`${counts}, though two nodes were sound: ${[errors[0], failures[0]].join(" ").replace(/\s+/g, " ")}`);
behaves(counts);
