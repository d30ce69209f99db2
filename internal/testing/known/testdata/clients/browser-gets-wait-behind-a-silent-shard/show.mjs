// A page is 200 ms from its one seed, and starts 500 calls of `get` for a shard whose three holders are paused. After 45 s,
// when each is known to be silent, it reads a key that the seed holds. That must not wait. In the control the seed is 10 ms away.
import { readFileSync } from "node:fs";
import { createServer as createSite } from "node:http";
import { connect, createServer } from "node:net";
import { behaves, browser, bug, cluster, CONTROL, hex, JS, noSetUp, PORT, until } from "../lib/lib.mjs";

const [ROUND_TRIP_MS, CALLS, LIMIT_SECONDS] = [CONTROL ? 10 : 200, Number(process.env.CALLS ?? 500), Number(process.env.LIMIT ?? 60)];
const c = await cluster("--nodes", "5", "--sealers", "1", "--shards", "4", "--slots", "32");
const shards = await c.shards();
const { members } = shards.findLast(({ key }) => hex(key) <= hex("pkg/"));
const seed = c.nodes.find((node) => !members.includes(node));
const { key } = shards.find((shard) => shard.members.includes(seed));
createServer({ noDelay: true }, (near) => {
  const far = connect({ port: Number(new URL(seed.url).port), host: "127.0.0.1", noDelay: true });
  for (const [from, to] of [[near, far], [far, near]]) {
    from.on("data", (data) => setTimeout(() => to.write(data), ROUND_TRIP_MS / 2)).on("error", () => {});
    from.on("close", () => setTimeout(() => to.destroy(), ROUND_TRIP_MS / 2));
  }
}).listen(PORT + 100, "127.0.0.1");
createSite(({ url }, reply) => {
  if (url === "/shardroot.js") reply.setHeader("Content-Type", "text/javascript").end(readFileSync(JS + url));
  else reply.end("page");
}).listen(PORT + 101, "127.0.0.1");

const page = await browser(`http://127.0.0.1:${PORT + 101}/page`);
await until("the page", () => page(`location.pathname === "/page" && document.readyState === "complete"`));
const began = await page(`(async () => {
  const { Client } = await import("/shardroot.js");
  globalThis.client = await Client.create({ registryKey: "${c.config.registry_key}", nodes: ["http://127.0.0.1:${PORT + 100}"] });
  return Boolean(await client.get("pkg/first"));
})()`);
if (began !== true) noSetUp("the page could not read at all");

for (const { pid } of members) process.kill(pid, "SIGSTOP");
const { error, ms, ended } = await page(`(async () => {
  let ended = 0;
  for (let i = 0; i < ${CALLS}; i++) client.get("pkg/" + i).catch(() => ended++);
  await new Promise((resolve) => setTimeout(resolve, 45_000));
  const began = Date.now();
  const error = await client.get(new Uint8Array([${[...key]}]), { signal: AbortSignal.timeout(${LIMIT_SECONDS * 1000}) }).then(() => "", String);
  return { error, ms: Date.now() - began, ended };
})()`);
if (!(await fetch(`${seed.url}/v1/key?local=1&key_hex=${hex(key)}`)).ok) noSetUp("the seed does not prove its own key");
if (error) bug(`a read of the sound shard had no answer in ${ms} ms (${error}); ${ended} of the other ${CALLS} had ended`);
behaves(`a read of the sound shard took ${ms} ms; ${ended} of the other ${CALLS} had ended`);
