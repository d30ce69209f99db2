// Times one getMany in a new process: node scripts/many.js CLIENT_JSON FILE_OF_HEX_KEYS
// It prints the seconds from loading the library to the checked answers.

import { readFileSync } from "node:fs";

const config = JSON.parse(readFileSync(process.argv[2], "utf8"));
const lines = readFileSync(process.argv[3], "utf8").trim().split("\n");

const start = performance.now();
const { Client, fromHex } = await import("../dist/shardroot.js");
const client = await Client.create({ registryKey: config.registry_key, nodes: config.seeds });
const { answers, proofBytes } = await client.getMany(lines.map(fromHex));
const seconds = (performance.now() - start) / 1000;
console.log(JSON.stringify({ seconds, present: answers.filter((a) => a.present).length, proof_bytes: proofBytes }));
