// Times the built library in Chromium on the full-scale vectors, and prints the table of docs/browser-client.md.

import { readFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { launchBrowser, serveLibrary } from "../test/support/browser.js";
import { readVectors } from "../test/support/files.js";

const COLD_RUNS = 11;
const WARM_RUNS = 200;
/** Lets a new browser finish its own start before the clock starts. */
const SETTLE_MS = 700;

const file = readVectors("full-scale.json");
const named = (prefix) => file.vectors.find((v) => v.name.startsWith(prefix));
const roots = readVectors("roots.json");
const input = { key: file.registry_key, record: named("record"), absence: named("absence"), range: named("range"), roots };

/** Runs in a fresh page: fetches the library, loads the registry key and checks one record. */
async function firstCheck({ key, record }) {
  const start = performance.now();
  const { Verifier, fromHex } = await import("/shardroot.js");
  const verifier = await Verifier.create(fromHex(key));
  verifier.checkKey(fromHex(record.root), fromHex(record.key), fromHex(record.proofs[0]));
  return performance.now() - start;
}

async function warmChecks([{ key, record, absence, range, roots }, runs]) {
  const { Verifier, fromHex } = await import("/shardroot.js");
  const [verifier, logVerifier] = await Promise.all([key, roots.registry_key].map((k) => Verifier.create(fromHex(k))));
  const checkKey = (v) => () => verifier.checkKey(fromHex(v.root), fromHex(v.key), fromHex(v.proofs[0]));
  const question = { start: fromHex(range.start), end: fromHex(""), limit: range.limit, keysOnly: false };
  const checks = {
    "Record, warm": checkKey(record),
    "Absence, warm": checkKey(absence),
    "Range of 100, warm": () => verifier.checkRange(fromHex(range.root), question, range.proofs.map(fromHex)),
    "Signed root, warm": () => logVerifier.checkSignedRoot(fromHex(roots.vectors[0].data)),
  };
  const time = (check) => {
    const start = performance.now();
    check();
    return performance.now() - start;
  };
  return Object.entries(checks).map(([name, check]) => [name, Array.from({ length: runs }, () => time(check))]);
}

const site = await serveLibrary();

/** Uses a new browser, so that no compiled code is left from an earlier run. */
async function inNewBrowser(slowdown, work, argument) {
  const browser = await launchBrowser();
  try {
    const page = await browser.newPage();
    await page.goto(site.url);
    await page.waitForTimeout(SETTLE_MS);
    await (await page.context().newCDPSession(page)).send("Emulation.setCPUThrottlingRate", { rate: slowdown });
    return await page.evaluate(work, argument);
  } finally {
    await browser.close();
  }
}

const rows = await inNewBrowser(1, warmChecks, [input, WARM_RUNS]);
for (const slowdown of [1, 4]) {
  const times = [];
  while (times.length < COLD_RUNS) times.push(await inNewBrowser(slowdown, firstCheck, input));
  rows.push([`First record, loading included, CPU slowed ${slowdown}x`, times]);
}
site.close();

console.log("| Check | Median ms | Least | Most |\n|---|--:|--:|--:|");
for (const [name, times] of rows) {
  times.sort((a, b) => a - b);
  console.log(`| ${name} | ${[times[times.length >> 1], times[0], times.at(-1)].map((ms) => ms.toFixed(1)).join(" | ")} |`);
}
console.log(`gzipped: ${gzipSync(readFileSync("dist/shardroot.js"), { level: 9 }).length} bytes`);
