// A TypeScript client with three seeds has read values of 1 MB. Its link drops for a moment, and one read fails. The link
// returns, but the seed in use is silent. The client then starts 40 calls of `get`. In the control no read falls into the outage.
import { connect, createServer } from "node:net";
import { behaves, bug, cluster, CONTROL, library, noSetUp, PORT, sleep } from "../lib/lib.mjs";

const [CALLS, BYTES, LIMIT_SECONDS] = [Number(process.env.CALLS ?? 40), Number(process.env.BYTES ?? 1e6), 45];
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32", "--memory", "512MiB");
const epoch = await c.load(Array.from({ length: 40 }, (_, i) => ({ key: `pkg/${i}`, value: "x".repeat(BYTES) })));
let [online, inUse] = [true, undefined];
const nodes = c.nodes.map((node, i) => {
  createServer((near) => {
    const far = connect(Number(new URL(node.url).port), "127.0.0.1");
    near.on("data", () => (online ? (inUse = node) : near.resetAndDestroy()));
    for (const [from, to] of [[near, far], [far, near]]) from.on("error", () => {}).on("close", () => to.destroy()).pipe(to);
  }).listen(PORT + 100 + i, "127.0.0.1");
  return `http://127.0.0.1:${PORT + 100 + i}`;
});
const client = await (await library()).Client.create({ registryKey: c.config.registry_key, nodes });
async function crowd(calls) {
  const [began, errors, ends] = [Date.now(), [], []];
  const read = (i) => client.get(`pkg/${i % 40}`, { minEpoch: epoch }).catch((error) => errors.push(error.message));
  await Promise.all(Array.from({ length: calls }, (_, i) => read(i).then(() => ends.push(Math.round((Date.now() - began) / 1000)))));
  return { errors, ends };
}
if ((await crowd(20)).errors.length > 0) noSetUp("the first reads failed");
await crowd(1);
const { pid } = inUse;

online = false;
if (!CONTROL && (await crowd(1)).errors.length === 0) noSetUp("a read passed without a link");
process.kill(pid, "SIGSTOP");
online = true;
await sleep(4000);

const { errors, ends } = await crowd(CALLS);
process.kill(pid, "SIGCONT");
console.log(`reads ended after ${[...new Set(ends)].join(", ")} s`);
if (errors.length > 0) noSetUp(`${errors.length} reads failed: ${errors[0].replace(/\s+/g, " ")}`);
(ends.at(-1) > LIMIT_SECONDS ? bug : behaves)(`${CALLS} reads took ${ends.at(-1)} s, with two sound seeds of three`);
