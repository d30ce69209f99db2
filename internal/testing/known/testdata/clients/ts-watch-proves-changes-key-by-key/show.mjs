// A TypeScript watcher is away for longer than the window, while many small records are written. Nothing fails, and then
// nothing more is written. It must catch up. In the control it wants keys only, and `range` then fetches all the values.
import { behaves, bug, cluster, CONTROL, library, until } from "../lib/lib.mjs";

const [WINDOW, RECORDS] = [Number(process.env.WINDOW ?? 15), Number(process.env.RECORDS ?? 200_000)];
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--window", `${WINDOW}`, "--memory", "512MiB");
const { Client } = await library();
const client = await Client.create({ registryKey: c.config.registry_key, nodes: c.config.seeds });
const watcher = await client.watch({ prefix: "pkg/", keysOnly: CONTROL });
const loaded = await c.load(Array.from({ length: RECORDS }, (_, i) => ({ key: `pkg/${i}`, value: `1.0.${i}` })));
await until("the window to pass", async () => (await client.root()).epoch > loaded + WINDOW + 1, 2 * WINDOW + 30);

const began = Date.now();
const seconds = () => Math.round((Date.now() - began) / 1000);
let failure;
for (let tries = 0; tries < 2; tries++) {
  const update = await watcher.next().catch((error) => void (failure = error.message.split("\n")[1]?.trim() ?? error.message));
  if (update && CONTROL) await client.range({ prefix: "pkg/", limit: 0, epoch: update.header.epoch });
  if (update) behaves(`the watcher had ${update.changes.length} changes, with their values, after ${seconds()} s`);
  console.log(`after ${seconds()} s: ${failure}`);
}
bug(`after two tries and ${seconds()} s the watcher is still at epoch ${watcher.header.epoch}: ${failure}`);
