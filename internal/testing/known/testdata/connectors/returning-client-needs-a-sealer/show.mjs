import { cluster, CONTROL, getJSON, library, need, sleep, verdict } from "../lib/lib.mjs";

const { Client } = await library();
const c = await cluster(3, 1);
const shipped = { registryKey: c.config.registry_key, nodes: c.config.seeds };
const client = await Client.create(shipped);
await client.get("k");

// The nodes restart one at a time while the client is idle.
await sleep(5000);
for (const node of CONTROL ? [] : c.nodes) {
  await c.stop(node);
  c.start(node);
  await c.ready(node);
}
await sleep(5000);
for (const node of c.nodes) await getJSON(`${node.url}/v1/map`);
for (const sealer of c.sealers) await c.stop(sealer);
await sleep(3000);

need((await (await Client.create(shipped)).get("k")).present, "a new client cannot read");
try {
  verdict(!(await client.get("k")).present, "with the sealers down, the earlier client reads as a new one does");
} catch (error) {
  verdict(true, `with the sealers down a new client reads, but one that has read before gets: ${String(error).split("\n").slice(0, 2).join("").slice(0, 250)}`);
}
