// A TypeScript watcher on a link of 2 Mbit/s is away for longer than the window, which is 20 s here. One of 1,000 records of 8 KB changes meanwhile.
// `shardroot watch` does the same over a link of its own. In the control the values have 80 bytes.
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { behaves, bug, cluster, CONTROL, getJSON, library, noSetUp, PORT, sleep, text, timed, WORK } from "../lib/lib.mjs";

const BYTES_PER_MS = 250;
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "64", "--window", "10");
await c.load(Array.from({ length: 1000 }, (_, i) => ({ key: `pkg/${i}`, value: "x".repeat(CONTROL ? 80 : 8000) })));
function slowLink(port) {
  const link = { url: `http://127.0.0.1:${port}`, bytes: 0, freeAt: 0 };
  createServer(async (near) => {
    const far = connect(Number(new URL(c.nodes[0].url).port), "127.0.0.1");
    near.on("error", () => {}).on("close", () => far.destroy()).pipe(far);
    try {
      for await (const chunk of far) {
        link.bytes += chunk.length;
        link.freeAt = Math.max(link.freeAt, Date.now()) + chunk.length / BYTES_PER_MS;
        await sleep(link.freeAt - Date.now());
        near.write(chunk);
      }
    } catch {}
    near.end();
  }).listen(port, "127.0.0.1");
  return link;
}
const [ours, theirs] = [slowLink(PORT + 100), slowLink(PORT + 101)];
writeFileSync(`${WORK}/slow.json`, JSON.stringify({ version: 1, registry_key: c.config.registry_key, front: theirs.url }));
async function command() {
  const { epoch } = await getJSON(`${c.nodes[0].url}/v1/root`);
  return c.cli(["watch", "--prefix", "pkg/", "--state", `${WORK}/state`, "--until", `${epoch + 1}`], { config: `${WORK}/slow.json` });
}

const { Client } = await library();
const watcher = await (await Client.create({ registryKey: c.config.registry_key, front: ours.url })).watch({ prefix: "pkg/" });
await command();
await c.load([{ key: "pkg/5", value: "new" }]);
await sleep(26_000);
ours.bytes = theirs.bytes = 0;
const other = await timed(command);
if (!other.out.includes("pkg/5")) noSetUp(`shardroot watch: ${other.err}`);
const signal = AbortSignal.timeout(70_000);
while (!signal.aborted) {
  const update = await watcher.next({ signal }).catch(() => sleep(100));
  if (update?.changes.some(({ key }) => text(key) === "pkg/5")) behaves(`the change came, for ${ours.bytes} bytes`);
}
bug(`the watcher fetched ${ours.bytes} bytes in 70 s and did not move; shardroot watch printed the change after ${theirs.bytes} bytes and ${other.seconds} s`);
