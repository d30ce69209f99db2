// A TypeScript watcher of keys only is away for longer than the window, while one record in fifty changes. On its link a
// segment of 1,000 hashes takes longer than timeoutMs. It must catch up. In the control a new watcher reads the same hashes.
// SCALE=1 gives the default timeout and window, and a link of 96 kbit/s.
import { randomBytes } from "node:crypto";
import { connect, createServer } from "node:net";
import { behaves, bug, cluster, CONTROL, library, PORT, sleep, until } from "../lib/lib.mjs";

const [SCALE, RECORDS] = [Number(process.env.SCALE ?? 5), Number(process.env.RECORDS ?? 10_000)];
const [WINDOW, timeoutMs, BYTES_PER_MS] = [150 / SCALE, 10_000 / SCALE, Number(process.env.RATE ?? 12) * SCALE];
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--window", `${WINDOW}`);
const records = () => Array.from({ length: RECORDS }, (_, i) => ({ key: `pkg/name-${i}/1.0.0`, value: randomBytes(8).toString("hex") }));
const first = await c.load(records());

let [slow, freeAt, bytes] = [false, 0, 0];
const limits = [];
const nodes = c.nodes.map((node, i) => {
  createServer({ noDelay: true }, async (near) => {
    const far = connect(Number(new URL(node.url).port), "127.0.0.1");
    near.on("data", (data) => slow && limits.push(...(/\/v1\/range\S*limit=(\d+)/.exec(data)?.slice(1) ?? [])));
    near.on("error", () => {}).on("close", () => far.destroy()).pipe(far);
    try {
      for await (const data of far) {
        for (let at = 0; at < data.length && near.writable; at += 1400) {
          const packet = data.subarray(at, at + 1400);
          if (slow) {
            bytes += packet.length;
            freeAt = Math.max(freeAt, performance.now() - 5) + packet.length / BYTES_PER_MS;
            await sleep(freeAt - performance.now());
          }
          near.write(packet);
        }
      }
    } catch {}
    near.end();
  }).listen(PORT + 100 + i, "127.0.0.1");
  return `http://127.0.0.1:${PORT + 100 + i}`;
});
const client = await (await library()).Client.create({ registryKey: c.config.registry_key, nodes, timeoutMs, allowReferral: () => false });
const watcher = await client.watch({ prefix: "pkg/", keysOnly: true, minEpoch: first });
const changed = await c.load(records().filter((_, i) => i % 50 === 0));
await until("the window to pass", async () => (await client.root()).epoch > changed + WINDOW + 1, 2 * WINDOW + 30);

slow = true;
const began = Date.now();
const spent = () => `${Math.round((Date.now() - began) / 1000)} s and ${Math.round(bytes / 1000)} KB`;
if (CONTROL) {
  await client.watch({ prefix: "pkg/", keysOnly: true });
  behaves(`a new watcher had all the hashes after ${spent()}`);
}
let failure;
for (let tries = 0; tries < 2; ) {
  const update = await watcher.next().catch((error) => void (failure = error.message.split("\n")[1]?.trim() ?? error.message));
  console.log(`after ${spent()}, ${limits.filter((limit) => limit === "1000").length} of ${limits.length} requests had asked for 1,000 records`);
  if (!update) tries++;
  else if (update.header.epoch >= changed) behaves(`the watcher had ${update.changes.length} changes after ${spent()}`);
}
bug(`after two tries, ${spent()}, the watcher is still at epoch ${watcher.header.epoch}: ${failure}`);
