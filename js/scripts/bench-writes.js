// Measures a publisher's CPU time for each write, and how long a lone write waits for its acknowledgement.
//
//   node scripts/bench-writes.js CLIENT_JSON [PUBLISHER_JS]
//
// It adds records to the registry of that config. The second argument names another build to compare with.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";

const [config, build = "dist/publisher.js"] = process.argv.slice(2);
const { Publisher } = await import(pathToFileURL(resolve(build)));
const publisher = await Publisher.create(JSON.parse(readFileSync(config, "utf8")));
const records = (count) => Array.from({ length: count }, () => ({ key: `${"0Aaz"[Math.floor(4 * Math.random() ** 2)]}bench/${crypto.randomUUID()}`, value: "v".repeat(32) }));

async function cpuOf(count, send) {
  const [writes, before] = [records(count), process.cpuUsage()];
  const results = await send(writes);
  const { user, system } = process.cpuUsage(before);
  if (results.some(({ outcome }) => outcome !== "sealed")) throw new Error("a write was not sealed");
  return ((user + system) / count).toFixed(1);
}

await publisher.write(records(5000));
const bulk = await cpuOf(150_000, (writes) => publisher.write(writes));
const puts = await cpuOf(10_000, (writes) => Promise.all(writes.map(({ key, value }) => publisher.put(key, value))));
// The wait for a seal depends on when a write comes, so this counts from the date of the root that has it.
const lone = await Promise.all(records(20).map(async ({ key, value }, i) => {
  await sleep(500 * i);
  return [(await publisher.put(key, value)).epoch, Date.now()];
}));
const lags = [];
for (const [epoch, at] of lone) lags.push(at - (await publisher.client.root({ epoch })).timeMs);
lags.sort((a, b) => a - b);
console.log(`write(): ${bulk} µs each; put(): ${puts} µs each; acknowledged ${lags[10]} ms after the root's date, and at most ${lags[19]}`);
publisher.close();
