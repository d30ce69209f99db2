// A page that is 200 ms from the shipped HTTPS front starts 1,000 calls of `get`. Nothing is down, and the link has no limit of speed.
// In the control the page itself keeps 50 under way.
import { connect, createServer } from "node:net";
import { front } from "../lib/front.mjs";
import { behaves, browser, bug, cluster, CONTROL, noSetUp, PORT, until } from "../lib/lib.mjs";

const [ROUND_TRIP_MS, CALLS] = [200, 1000];
const c = await cluster("--nodes", "3", "--sealers", "1", "--shards", "4", "--slots", "32");
await front(c.nodes, PORT + 100);
createServer({ noDelay: true }, (near) => {
  const far = connect({ port: PORT + 101, host: "127.0.0.1", noDelay: true });
  for (const [from, to] of [[near, far], [far, near]]) {
    from.on("data", (data) => setTimeout(() => to.write(data), ROUND_TRIP_MS / 2)).on("error", () => {});
    from.on("close", () => setTimeout(() => to.destroy(), ROUND_TRIP_MS / 2));
  }
}).listen(PORT + 102, "127.0.0.1");

const page = await browser(`https://127.0.0.1:${PORT + 102}/page`);
await until("the page", () => page(`location.pathname === "/page" && document.readyState === "complete"`));
const result = await page(`(async () => {
  const { Client } = await import("/shardroot.js");
  const client = await Client.create({ registryKey: "${c.config.registry_key}", front: location.origin });
  await client.get("first");
  const [began, errors] = [Date.now(), []];
  let next = 0;
  await Promise.all(Array.from({ length: ${CONTROL ? 50 : CALLS} }, async () => {
    while (next < ${CALLS}) await client.get("pkg/" + next++).catch((error) => errors.push(error.message));
  }));
  return { failed: errors.length, why: errors[0], seconds: Math.round((Date.now() - began) / 1000) };
})()`);
if (result?.failed === undefined) noSetUp("the page could not read at all");
if (result.failed > 0) bug(`${result.failed} of ${CALLS} reads failed on a sound cluster, in ${result.seconds} s: ${result.why}`);
behaves(`all ${CALLS} reads were proven in ${result.seconds} s`);
