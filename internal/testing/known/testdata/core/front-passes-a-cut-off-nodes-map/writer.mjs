// Writes each of some keys, given in hex, once a second through one publisher. It prints each write's second, key and outcome.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [library, config, ...keys] = process.argv.slice(2);
const { Publisher } = await import(`${library}/publisher.js`);
const publisher = await Publisher.create(JSON.parse(readFileSync(config, "utf8")));
const writes = [];
for (let second = 0; second < 50; second++, await sleep(1000)) {
  for (const key of keys) {
    writes.push(publisher.put(Uint8Array.of(...Buffer.from(key, "hex"), second), "v").then((r) => console.log(`${second} ${key} ${r.outcome} ${r.reason ?? ""}`)));
  }
}
await Promise.all(writes);
publisher.close();
