import { cluster, CONTROL, library, need, SR, start, verdict } from "../lib/lib.mjs";

const { Client } = await library();
const c = await cluster(3, 1, "--window", 10);
const client = await Client.create({ registryKey: c.config.registry_key, nodes: c.nodes.map((node) => node.url) });
const watcher = await client.watch();

// The control cuts off the last seed in place of the first.
c.cutOff(c.nodes[CONTROL ? 2 : 0]);
start(["sh", "-c", 'sleep 6; for i in $(seq 40); do "$0" put counter "$i"; done', SR]);

const lags = [];
let skipped = 0;
for (const end = Date.now() + 55_000; Date.now() < end && skipped === 0; ) {
  const update = await watcher.next().catch((error) => console.log(String(error)));
  if (!update) continue;
  skipped = update.header.epoch - update.since - 1;
  lags.push((await c.epoch(c.nodes[1])) - update.header.epoch);
}
need(lags.length > 0, "the watcher made no step");
verdict(skipped > 0 || lags.at(-1) > 5, `after each step, the watcher was ${lags.join(", ")} epochs behind; it skipped ${skipped} epochs`);
