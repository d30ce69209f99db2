// Watchers that fall behind the window of a real cluster, which has no archive.

import assert from "node:assert/strict";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Client, NoAnswerError } from "shardroot";
import { startCluster } from "./support/cluster.js";
import { serve } from "./support/server.js";

const WINDOW = 20;
const text = (bytes) => new TextDecoder().decode(bytes);

let cluster;
before(async () => (cluster = await startCluster("--nodes", "3", "--sealers", "1", "--window", `${WINDOW}`, "--epoch-interval", "300ms")));
after(() => cluster.stop());

const put = async (key, value) => (await cluster.command(["put", key, value])).epoch;
const statement = async (minEpoch = 0) => (await fetch(`${cluster.urls[0]}/v1/statement?min_epoch=${minEpoch}`)).json();

async function untilGone(epoch) {
  for (let s = await statement(); !(s.window_start > epoch); ) s = await statement(s.epoch + 1);
}

/** Returns a client whose only way to the registry is a front, for which `divert` may answer. It gives no status, as while the sealers are down. */
async function behindFront(t, divert, options) {
  const front = await serve(async (url, request) => {
    const own = url.pathname === "/v1/status" ? { status: 503, body: { error: "unavailable", message: "" } } : await divert(url);
    if (own) return own;
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    return { status: response.status, body: Buffer.from(await response.arrayBuffer()) };
  });
  t.after(front.close);
  return Client.create({ registryKey: cluster.registryKey, front: front.url, ...options });
}

/** Takes a step, and checks that it passes no epoch of the window. */
async function step(watcher) {
  const update = await watcher.next();
  assert.ok(update.header.epoch <= Math.max(update.since + 1, (await statement()).window_start), `it went from ${update.since} to ${update.header.epoch}`);
  return update;
}

for (const [name, options] of [["", {}], [", under roots that are too old to be the latest", { maxRootAgeMs: 0.001 }]]) {
  test(`epochs that have left the window are skipped, and the net difference is given${name}`, async (t) => {
    const prefix = `net${name.length}/`;
    const watcher = await (await behindFront(t, () => undefined, options)).watch({ prefix, epoch: await put(`${prefix}a`, "first") });
    await put(`${prefix}a`, "missed");
    await put(`${prefix}b`, "kept");
    const last = (await cluster.command(["delete", `${prefix}a`])).epoch;
    await untilGone(last);
    const changes = [];
    while (watcher.header.epoch < last) changes.push(...(await step(watcher)).changes);
    assert.deepEqual(changes.map((c) => [text(c.key), c.deleted || text(c.value)]), [[`${prefix}a`, true], [`${prefix}b`, "kept"]]);
  });
}

test("an epoch that no node has is passed once it has left the window, and no other", async (t) => {
  const lost = await put("lost", "lost");
  const isAbout = (url) => url.pathname !== "/v1/root" && ["since", "epoch"].some((name) => url.searchParams.get(name) === `${lost}`);
  const client = await behindFront(t, (url) => (isAbout(url) ? { status: 421, body: { error: "not_held", message: "" } } : undefined));
  const watcher = await client.watch({ prefix: "lost", epoch: lost - 1 });
  await assert.rejects(watcher.next(), NoAnswerError);
  await untilGone(lost);
  assert.deepEqual((await step(watcher)).changes.map((c) => text(c.value)), ["lost"]);
});

test("a gap is passed though the statement at hand is many epochs older than the refusal", async (t) => {
  const epoch = await put("late", "late");
  let old;
  const client = await behindFront(t, (url) => {
    const heldBack = url.pathname === "/v1/annex" && Number(url.searchParams.get("min_epoch")) <= old.epoch;
    return heldBack ? { body: old } : undefined;
  });
  const watcher = await client.watch({ prefix: "late", epoch: epoch - 1 });
  // A client that has seen the root after the watcher's asks for no newer one.
  await client.root({ minEpoch: epoch });
  old = await (await fetch(`${cluster.urls[0]}/v1/annex?min_epoch=${(await statement()).epoch + 1}`)).json();
  await untilGone(epoch);
  assert.deepEqual((await step(watcher)).changes.map((c) => text(c.value)), ["late"]);
});

test("a watcher whose step over a gap outlasts the oldest epoch resumes, and then misses nothing", async (t) => {
  const epochsGoBy = async (n) => {
    for (let { epoch } = await statement(); n > 0; n--) ({ epoch } = await statement(epoch + 1));
  };
  // With a change in its first step, the watcher meets the gap however late the writer starts.
  const first = (await put("slow", "0")) - 1;
  const client = await behindFront(t, (url) => {
    if (url.pathname === "/v1/watch") return { status: 404, body: { error: "not_found", message: "" } }; // Only a watch of many pages has long steps.
    return url.pathname === "/v1/changes" && Number(url.searchParams.get("since")) <= first + 2 ? epochsGoBy(3) : undefined;
  });
  const watcher = await client.watch({ prefix: "slow", epoch: first });
  let [writing, written] = [true, 0];
  const writer = (async () => {
    while (writing) await put("slow", `${++written}`);
  })();
  t.after(() => ((writing = false), writer));
  await untilGone(first + 5);
  while (watcher.header.epoch <= first + 2) await step(watcher);
  await epochsGoBy(3);
  for (const until = (await statement()).epoch; watcher.header.epoch < until; ) {
    const { since, header } = await watcher.next();
    assert.equal(header.epoch, since + 1);
  }
});
