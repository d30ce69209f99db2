// One of a TypeScript watcher's four seeds lies. It refuses, and refers to another address of its own, where a reply starts and never ends.
// The watcher has been away for longer than the window. In the control that second reply never starts.
import { createServer } from "node:http";
import { behaves, bug, cluster, CONTROL, library, noSetUp, PORT, sleep, text } from "../lib/lib.mjs";

const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32", "--window", "15");
const referral = { error: "stale", message: "", nodes: [{ url: `http://127.0.0.1:${PORT + 101}` }] };
createServer((_, response) => response.writeHead(503).end(JSON.stringify(referral))).listen(PORT + 100, "127.0.0.1");
createServer((_, response) => CONTROL || response.write("{")).listen(PORT + 101, "127.0.0.1");

const { Client } = await library();
// The short timeout only shortens the run.
const client = await Client.create({ registryKey: c.config.registry_key, nodes: [...c.config.seeds, `http://127.0.0.1:${PORT + 100}`], timeoutMs: 3500 });
const watcher = await client.watch({ prefix: "pkg/" });
await sleep(2500);
if ((await c.cli(["put", "pkg/a", "1"])).code !== 0) noSetUp("put");
await sleep(40_000);
let [calls, why] = [0, ""];
for (const stop = Date.now() + 60_000; Date.now() < stop; calls++) {
  const update = await watcher.next().catch((error) => void (why = error.message));
  if (update?.changes.some(({ key }) => text(key) === "pkg/a")) behaves(`the change came with call ${calls + 1}`);
}
if (!(await client.get("pkg/a")).present) noSetUp("get fails too");
bug(`get proves the record, but ${calls} calls of next in 60 s did not get to it: ${why.replace(/\s+/g, " ")}`);
