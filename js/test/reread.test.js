// A watcher that was away past the window while many records were written.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Client, NoAnswerError } from "shardroot";
import { startCluster } from "./support/cluster.js";
import { serve } from "./support/server.js";
import { simulate } from "./support/simulation.js";

const text = (bytes) => new TextDecoder().decode(bytes);
const numbered = (prefix, length, value) => Array.from({ length }, (_, n) => ({ key: prefix + String(n).padStart(4, "0"), value }));
const among = (records, every, value) => records.filter((_, n) => n % every === 0).map(({ key }) => ({ key: `${key}-old`, value }));

const NEW = { "small/": numbered("small/", 5000, "new"), "mixed/": numbered("mixed/", 1500, "new") };
const LARGE = among(NEW["mixed/"], 5, "x".repeat(20_000));

let cluster, sealer, left, loaded;
before(async () => {
  cluster = await startCluster("--nodes", "3", "--sealers", "1", "--window", "30");
  await cluster.load([...among(NEW["small/"], 50, "old"), ...LARGE]);
  left = (await cluster.load([{ key: "other", value: "" }])) - 1;
  await cluster.command(["pin", `${left}`]);
  loaded = await cluster.load(Object.values(NEW).flat());
  const statement = async (minEpoch) => (await fetch(`${cluster.urls[0]}/v1/statement?min_epoch=${minEpoch}`)).json();
  for (let s = await statement(0); !(s.window_start > loaded); ) s = await statement(s.epoch + 1);
  // The window then stands still, so each watcher catches up in one step, however long that takes.
  sealer = JSON.parse(readFileSync(join(cluster.folder, "dev", "processes.json"), "utf8")).find((p) => p.role === "sealer").pid;
  process.kill(sealer, "SIGSTOP");
});
after(() => (process.kill(sealer, "SIGCONT"), cluster.stop()));

/** Starts a watcher whose next epoch has left the window. The requests that `late` picks find that nobody holds their epoch any more. */
async function away(t, prefix, late = () => false, options = {}) {
  const cost = { keys: new Set(), bytes: 0 };
  const front = await serve(async (url, request) => {
    if (url.searchParams.has("since") || url.pathname === "/v1/watch") return { status: 410, body: { error: "outside_window", message: "" } };
    if (late(url)) return { status: 421, body: { error: "not_held", message: "" } };
    const posted = request.method === "POST" ? await buffer(request) : undefined;
    for (const key of text(posted).match(/\/\d{4}/g) ?? []) cost.keys.add(key);
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body: posted });
    const body = Buffer.from(await response.arrayBuffer());
    cost.bytes += body.length;
    return { status: response.status, body };
  });
  t.after(front.close);
  const client = await Client.create({ registryKey: cluster.registryKey, front: front.url, ...options });
  await client.root({ minEpoch: loaded });
  const watcher = await client.watch({ prefix, epoch: left });
  const catchUp = async () => assert.deepEqual((await watcher.next()).changes.map((c) => ({ key: text(c.key), value: text(c.value) })), NEW[prefix]);
  return { cost, catchUp };
}

test("a bulk load is not proven key by key", async (t) => {
  simulate(t);
  const { cost, catchUp } = await away(t, "small/");
  await catchUp();
  assert.ok(cost.keys.size < 2000, `it asked for ${cost.keys.size} keys`);
});

test("few of the large values among a bulk load are fetched again", async (t) => {
  simulate(t);
  const { cost, catchUp } = await away(t, "mixed/");
  await catchUp();
  assert.ok(cost.bytes < 2e6, `it fetched ${cost.bytes} bytes`);
});

test("a watcher that runs out of the window one way takes the other", async (t) => {
  simulate(t);
  const ways = { range: (url) => url.pathname === "/v1/range" && !url.searchParams.has("keys_only"), keys: (url) => url.pathname === "/v1/keys" };
  const slowLink = await away(t, "small/", ways.range);
  await assert.rejects(slowLink.catchUp(), NoAnswerError);
  await slowLink.catchUp();

  let late;
  const unlucky = await away(t, "small/", (url) => late?.(url));
  for (late of [ways.range, ways.keys]) await assert.rejects(unlucky.catchUp(), NoAnswerError);
  late = undefined;
  await unlucky.catchUp();
  assert.ok(unlucky.cost.keys.size < 2000, `it asked for ${unlucky.cost.keys.size} keys`);
});

test("a slow link is found out once, and not at each step", async (t) => {
  simulate(t);
  const { catchUp } = await away(t, "small/", undefined, { timeoutMs: 2000 });
  const [{ fetch }, stalledAt] = [globalThis, new Set()];
  t.mock.method(globalThis, "fetch", async (target, init) => {
    const query = new URL(target).searchParams;
    if (Number(query.get("limit")) <= 125) return fetch(target, init);
    stalledAt.add(query.get("start_hex"));
    return new Response(new ReadableStream({ start: (body) => init.signal.addEventListener("abort", () => body.error(init.signal.reason)) }));
  });
  await catchUp();
  assert.equal(stalledAt.size, 1);
});
