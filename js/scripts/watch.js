// Times a watch of all keys through epochs that are sealed already: node scripts/watch.js CLIENT_JSON FIRST LAST
// It prints the changes that it followed in a second, not counting the first read of all keys.

import { readFileSync } from "node:fs";
import { Client } from "../dist/shardroot.js";

const config = JSON.parse(readFileSync(process.argv[2], "utf8"));
const [first, last] = process.argv.slice(3).map(Number);
const client = await Client.create({ registryKey: config.registry_key, nodes: config.seeds });
const watcher = await client.watch({ epoch: first });

const [start, before] = [performance.now(), process.cpuUsage()];
let changes = 0;
while (watcher.header.epoch < last) changes += (await watcher.next()).changes.length;
const [seconds, { user, system }] = [(performance.now() - start) / 1000, process.cpuUsage(before)];
console.log(JSON.stringify({ changes, changes_per_s: Math.round(changes / seconds), cpu_us_per_change: Math.round((user + system) / changes) }));
