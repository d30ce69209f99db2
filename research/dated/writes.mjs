// Sends writes for interfaces.sh: node writes.mjs JS CONFIG ts|tsput COUNT
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";

const [js, config, how, count] = process.argv.slice(2);
const { Publisher } = await import(`${js}/dist/publisher.js`);
const publisher = await Publisher.create(JSON.parse(readFileSync(config, "utf8")));
const writes = Array.from({ length: how === "ts" ? count : count / 10 }, () => ({ key: `pkg/${randomBytes(15).toString("base64url")}`, value: "v".repeat(64) }));
const results = await (how === "ts" ? publisher.write(writes) : Promise.all(writes.map((w) => publisher.put(w.key, w.value))));
console.log(`${results.filter((r) => r.outcome === "sealed").length} of ${writes.length} sealed`);
publisher.close();
