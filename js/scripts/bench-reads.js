// Measures a reader's CPU time for 300 keys, read by one getMany and by as many calls of get at once.
//
//   node scripts/bench-reads.js READER_JSON KEYS_JSON [LIBRARY_JS]
//
// KEYS_JSON is an array of at least 1,500 keys. The third argument names another build to compare with.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

const [config, list, build = "dist/shardroot.js"] = process.argv.slice(2);
const { Client } = await import(pathToFileURL(resolve(build)));
const [client, keys] = [await Client.create(JSON.parse(readFileSync(config, "utf8"))), JSON.parse(readFileSync(list, "utf8"))];

async function cpuOf(read, from) {
  const before = process.cpuUsage();
  await read(keys.slice(from, from + 300));
  const { user, system } = process.cpuUsage(before);
  return Math.round((user + system) / 1000);
}

const [many, singly] = [(some) => client.getMany(some), (some) => Promise.all(some.map((key) => client.get(key)))];
await many(keys.slice(0, 900));
await singly(keys.slice(0, 30));
console.log(`getMany(): ${await cpuOf(many, 900)} ms; get(): ${await cpuOf(singly, 1200)} ms`);
