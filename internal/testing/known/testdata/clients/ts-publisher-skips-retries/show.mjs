// A publisher with a rate writes a few more records to a sound node than its burst allows, and one to a node that is paused.
// The refused ones must be tried again. The control leaves out the one record for the paused node.
import { readFileSync } from "node:fs";
import { behaves, bug, cluster, CONTROL, noSetUp, publisherLibrary, sleep, WORK } from "../lib/lib.mjs";

const { Publisher } = await publisherLibrary();
const c = await cluster("--nodes", "5", "--slots", "32");
const issued = await c.cli(["issue", "publisher", "acme", "--all-keys", "--rate", "100", "--out", `${WORK}/acme`]);
if (issued.code !== 0) noSetUp(issued.err);
const shards = await c.shards();
const paused = c.nodes[4];
const target = shards.find((s) => s.primary === paused), sound = shards.find((s) => !s.members.includes(paused));
const publisher = await Publisher.create(JSON.parse(readFileSync(`${WORK}/acme/client.json`, "utf8")));
if ((await publisher.put(target.key, "first")).outcome !== "sealed") noSetUp("the first write is not sealed");
process.kill(paused.pid, "SIGSTOP");
await sleep(2000);

const writes = Array.from({ length: 300 }, (_, i) => ({ key: Buffer.concat([sound.key, Buffer.from(`${i}`)]), value: "v" }));
const began = Date.now();
const results = await publisher.write(CONTROL ? writes : [...writes, { key: target.key, value: "second" }]);
const failed = results.slice(0, writes.length).filter((r) => r.outcome !== "sealed");
const after = `after ${Math.round((Date.now() - began) / 1000)} s, at a rate of 100 a second`;
failed.length ? bug(`${failed.length} of 300 writes to a sound shard ended ${failed[0].outcome} (${failed[0].reason}) ${after}`) : behaves(`all 300 writes were sealed ${after}`);
