// A page is 200 ms from its one seed, and starts 500 calls of `get` for keys of a shard that the seed does not hold.
// Nothing is down, and the link has no limit of speed. In the control the seed holds that shard.
import { connect, createServer } from "node:net";
import { behaves, browser, bug, cluster, CONTROL, hex, noSetUp, PORT, until } from "../lib/lib.mjs";

const [ROUND_TRIP_MS, CALLS] = [200, 500];
const c = await cluster("--nodes", "5", "--sealers", "1", "--shards", "4", "--slots", "32");
const { members } = (await c.shards()).findLast(({ key }) => hex(key) <= hex("pkg/"));
const seed = c.nodes.find((node) => members.includes(node) === CONTROL);
createServer({ noDelay: true }, (near) => {
  const far = connect({ port: Number(new URL(seed.url).port), host: "127.0.0.1", noDelay: true });
  for (const [from, to] of [[near, far], [far, near]]) {
    from.on("data", (data) => setTimeout(() => to.write(data), ROUND_TRIP_MS / 2)).on("error", () => {});
    from.on("close", () => setTimeout(() => to.destroy(), ROUND_TRIP_MS / 2));
  }
}).listen(PORT + 100, "127.0.0.1");

const page = await browser(`${seed.url}/livez`);
await until("the page", () => page(`location.pathname === "/livez" && document.readyState === "complete"`));
const result = await page(`(async () => {
  const { Client } = await import("/ui/shardroot.js");
  const client = await Client.create({ registryKey: "${c.config.registry_key}", nodes: ["http://127.0.0.1:${PORT + 100}"] });
  await client.get("pkg/first");
  const [began, errors] = [Date.now(), []];
  await Promise.all(Array.from({ length: ${CALLS} }, (_, i) => client.get("pkg/" + i).catch((error) => errors.push(error.message))));
  return { failed: errors.length, why: errors[0], seconds: Math.round((Date.now() - began) / 1000) };
})()`);
if (result?.failed === undefined) noSetUp("the page could not read at all");
if (result.failed > 0) bug(`${result.failed} of ${CALLS} reads failed on a sound cluster, in ${result.seconds} s: ${result.why.replace(/\s+/g, " ")}`);
behaves(`all ${CALLS} reads were proven in ${result.seconds} s`);
