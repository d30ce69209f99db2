#!/usr/bin/env node
// Stands in for the counting program in faults.sh, with the TypeScript client whose built package is the folder in PACKAGE.
// It counts a request with many writes as one.

import { subscribe } from "node:diagnostics_channel";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const flag = (name) => process.argv[process.argv.indexOf(name) + 1];
if (flag("--duration") === "0") process.exit(0);
const { Publisher } = await import(`${process.env.PACKAGE}/dist/publisher.js`);
const publisher = await Publisher.create(JSON.parse(readFileSync(flag("--config"), "utf8")));

// A request that gets no connection counts only as a dial.
let [requests, dials] = [0, 0];
subscribe("undici:client:sendHeaders", () => requests++);
subscribe("http.client.response.finish", () => requests++);
subscribe("net.client.socket", () => dials++);
setInterval(() => {
  console.error("counted", Math.floor(Date.now() / 1000), requests, dials, 0);
  requests = dials = 0;
}, 1000);

const key = () => crypto.getRandomValues(new Uint8Array(16));
const report = { refused: 0, refused_reads: 0, unknown_writes: 0 };
async function offer(rate, call) {
  const [start, calls] = [1000 * flag("--start-at"), []];
  for (let i = 0; i < rate * parseInt(flag("--duration")); i++) {
    await sleep(Math.max(0, start + (1000 * i) / rate - Date.now()));
    calls.push(call());
  }
  await Promise.all(calls);
}
await Promise.all([
  offer(flag("--read-rate"), () => publisher.client.get(key()).catch(() => (report.refused++, report.refused_reads++))),
  offer(flag("--rate"), () => publisher.put(key(), "v").then(({ outcome }) => (outcome === "refused" ? report.refused++ : outcome === "unknown" && report.unknown_writes++))),
]);
console.log(JSON.stringify(report));
process.exit(0);
