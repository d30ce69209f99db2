// One TypeScript client starts 300 calls of `get` for values of 1 MB, on an idle cluster of three nodes with 1 GiB each.
// In the control the program itself keeps 4 under way.
import { behaves, bug, cluster, CONTROL, library } from "../lib/lib.mjs";

const CALLS = 300;
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32", "--memory", "1GiB");
const epoch = await c.load(Array.from({ length: 40 }, (_, i) => ({ key: `pkg/${i}`, value: "x".repeat(1e6) })));
const { Client } = await library();
const client = await Client.create({ registryKey: c.config.registry_key, nodes: c.config.seeds });
await client.get("pkg/0", { minEpoch: epoch });
const [began, errors] = [Date.now(), []];
let next = 0;
await Promise.all(Array.from({ length: CONTROL ? 4 : CALLS }, async () => {
  while (next < CALLS) await client.get(`pkg/${next++ % 40}`).catch((error) => errors.push(error.message));
}));
const seconds = Math.round((Date.now() - began) / 1000);
if (errors.length > 0) bug(`${errors.length} of ${CALLS} reads failed, in ${seconds} s: ${errors[0].replace(/\s+/g, " ")}`);
behaves(`all ${CALLS} reads were proven in ${seconds} s`);
