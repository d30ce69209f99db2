// Following changes on a real cluster, whose shards split meanwhile.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, NoAnswerError } from "shardroot";
import { startCluster } from "./support/cluster.js";
import { serve } from "./support/server.js";
import { never, simulate } from "./support/simulation.js";

const text = (bytes) => new TextDecoder().decode(bytes);
const prefix = "pkg/";

let cluster;
const connect = (options) => Client.create({ registryKey: cluster.registryKey, nodes: cluster.urls.slice(0, 1), ...options });
before(async () => (cluster = await startCluster("--shards", "2", "--slots", "16", "--page-records", "4")));
after(() => cluster.stop());

/** Writes under the prefix and on both sides of it, and returns an epoch by which that is sealed. */
async function churn(round) {
  const key = (n) => ["pkg.", prefix, prefix, "pkg0"][n % 4] + String((n * 37 + round * 11) % 300).padStart(3, "0");
  const epoch = await cluster.load(Array.from({ length: 60 }, (_, n) => ({ key: key(n), value: `version ${(n + round) % 3}` })));
  return Math.max(epoch, (await cluster.command(["delete", key(1)])).epoch);
}

async function recordsAt(client, epoch) {
  return new Map((await client.range({ prefix, limit: 0, epoch })).records.map((r) => [text(r.key), text(r.value)]));
}

/** Follows watcher up to an epoch, and checks that each update takes the records from its one epoch to its other. */
async function follow(client, watcher, until) {
  const mirror = await recordsAt(client, watcher.header.epoch);
  const counts = { put: 0, deleted: 0 };
  while (watcher.header.epoch < until) {
    const { since, header, changes } = await watcher.next();
    for (const { key, value, deleted } of changes) {
      assert.notEqual(mirror.get(text(key)), deleted ? undefined : text(value), "it is no change");
      counts[deleted ? "deleted" : "put"]++;
      if (deleted) mirror.delete(text(key));
      else mirror.set(text(key), text(value));
    }
    assert.deepEqual([since, mirror], [header.epoch - 1, await recordsAt(client, header.epoch)]);
  }
  return counts;
}

/** Stands in front of a node, and may refuse a request or change its reply. It has watchers go shard by shard, as those of many pages do. */
const serveFront = (change) =>
  serve(async (url, request) => {
    if (url.pathname === "/v1/watch") return { status: 404, body: { error: "not_found", message: "" } };
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    const reply = { status: response.status, body: Buffer.from(await response.arrayBuffer()) };
    return change(url, reply) ?? reply;
  });

let first, last;

test("every epoch's changes, through splits", async () => {
  const client = await connect({ onBadAnswer: assert.fail });
  first = await churn(0);
  for (let round = 1; round < 4; round++) last = await churn(round);
  const counts = await follow(client, await client.watch({ prefix, epoch: first }), last);
  assert.ok(counts.put > 50 && counts.deleted > 0, JSON.stringify(counts));
  assert.ok((await cluster.command(["status"])).shards > 2);
});

test("names are followed, and caught up with, through splits", async () => {
  const client = await connect({ onBadAnswer: assert.fail });
  const prefixes = ["pkg/0", "pkg/13", "pkg/2"];
  const watched = async (epoch) => new Map([...(await recordsAt(client, epoch))].filter(([key]) => prefixes.some((p) => key.startsWith(p))));
  for (const move of ["next", "catchUp"]) {
    const [watcher, mirror] = [await client.watch({ prefixes, epoch: first }), await watched(first)];
    while (watcher.header.epoch < last) {
      for (const { key, value, deleted } of (await watcher[move]()).changes) assert.ok(deleted ? mirror.delete(text(key)) : mirror.set(text(key), text(value)));
      assert.deepEqual(mirror, await watched(watcher.header.epoch));
    }
  }
});

test("through a front, changes come as diffs", async (t) => {
  const paths = [];
  const front = await serveFront((url) => void paths.push(url.pathname));
  t.after(front.close);
  const watcher = await (await connect({ nodes: undefined, front: front.url, onBadAnswer: assert.fail })).watch({ prefix, epoch: first });
  paths.length = 0;
  await follow(await connect(), watcher, last);
  assert.ok(paths.includes("/v1/diff"));
});

test("a forged value is no change, and the watcher stays where it was", async (t) => {
  simulate(t);
  const epoch = await cluster.load([{ key: `${prefix}new`, value: "genuine" }]);
  let lying = false;
  const front = await serveFront((url, reply) => {
    if (lying && url.pathname === "/v1/diff") reply.body.write("forgery", reply.body.indexOf("genuine"));
    if (lying && url.pathname === "/v1/range") reply.status = 503;
  });
  t.after(front.close);
  const caught = [];
  const client = await connect({ nodes: undefined, front: front.url, onBadAnswer: ({ error }) => caught.push(error.name) });
  const watcher = await client.watch({ prefix: `${prefix}new`, epoch: epoch - 1 });
  lying = true;
  await assert.rejects(watcher.next(), NoAnswerError);
  lying = false;
  assert.deepEqual([(await watcher.next()).changes.map((c) => text(c.value)), caught[0]], [["genuine"], "VerificationError"]);
});

test("a watcher that is behind asks for no newer root", async (t) => {
  simulate(t);
  let newest = 0;
  const front = await serveFront(({ pathname, searchParams }) => {
    if (pathname === "/v1/root") newest += Number(!searchParams.has("epoch"));
  });
  t.after(front.close);
  const epoch = await cluster.load([{ key: `${prefix}lost`, value: "v" }]);
  const client = await connect({ nodes: undefined, front: front.url });
  const watcher = await client.watch({ prefix: `${prefix}lost`, epoch: epoch - 3 });
  await client.root({ minEpoch: epoch });
  newest = 0;
  while (watcher.header.epoch < epoch - 1) await watcher.next();
  assert.equal(newest, 0);
});

const OUTSIDE = { status: 410, body: { error: "outside_window", message: "" } };

/** Stands in for a node that holds every shard. `divert` may answer in its place. */
const serveWhole = (divert) =>
  serve(async (url, request) => {
    url.searchParams.delete("local");
    const own = await divert(url);
    if (own) return own;
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    return { status: response.status, body: Buffer.from(await response.arrayBuffer()) };
  });
const compares = (url) => url.searchParams.has("since") || url.pathname === "/v1/watch";

test("a watcher does not wait at each shard for a node that is away, but does for an epoch that only it has", async (t) => {
  simulate(t);
  let [asked, lost] = [0, undefined];
  const refuser = await serveWhole((url) => (compares(url) || (url.pathname !== "/v1/root" && url.searchParams.get("epoch") === `${lost}`) ? OUTSIDE : undefined));
  const silent = await serveWhole((url) => (compares(url) ? new Promise(() => asked++) : undefined));
  t.after(() => [refuser, silent].forEach((server) => server.close()));
  const client = await connect({ nodes: [refuser.url, silent.url], timeoutMs: 3000 });
  const epoch = await cluster.load([{ key: `${prefix}away`, value: "v" }]);
  const watcher = await client.watch({ epoch: epoch - 1 });
  const values = async (from) => (await from.next()).changes.map((c) => text(c.value));
  assert.deepEqual(await values(watcher), ["v"]);
  assert.ok(asked <= 4, `it was asked ${asked} times, and four requests go at once`);

  const another = await client.watch({ prefix: `${prefix}away`, epoch: epoch - 1 });
  await client.root({ minEpoch: epoch + 1 });
  lost = epoch;
  assert.deepEqual([await values(another), another.header.epoch], [["v"], epoch]);
});

/** Reports whether a request is about the records of an epoch. */
const isAbout = (url, epoch) => url.pathname !== "/v1/root" && ["since", "epoch"].some((name) => url.searchParams.get(name) === `${epoch}`);

test("a watcher waits for a holder that is away, though one node calls the epoch gone", async (t) => {
  simulate(t);
  const key = `${prefix}swap`;
  const swapped = await cluster.load([{ key, value: "swapped" }]);
  const away = await serveWhole(() => ({ status: 200, body: "broken" }));
  let refusal = { status: 421, body: { error: "not_held", message: "", nodes: [{ url: away.url }] } };
  const referring = await serveWhole((url) => (isAbout(url, swapped) ? refusal : undefined));
  const liar = await serveWhole((url) => (isAbout(url, swapped) ? OUTSIDE : undefined));
  t.after(() => [away, referring, liar].forEach((server) => server.close()));
  const watchers = [];
  for (const nodes of [[referring.url], [referring.url, liar.url]]) {
    const client = await connect({ nodes });
    watchers.push(await client.watch({ prefix: key, epoch: swapped - 1 }));
    for (let turn = 0; turn < 2; turn++) {
      for (let n = 0; n < 4; n++) await client.root({ minEpoch: await cluster.load([{ key, value: "back" }]) });
      await assert.rejects(watchers.at(-1).next(), NoAnswerError);
    }
  }
  refusal = undefined;
  for (const watcher of watchers) assert.deepEqual((await watcher.next()).changes.map((c) => text(c.value)), ["swapped"]);
});

test("a liar that alone is in reach makes no watcher skip, as one seed of several, the only one or a front", async (t) => {
  const key = `${prefix}lone`;
  const swapped = await cluster.load([{ key, value: "swapped" }]);
  let [code, away] = ["outside_window", true];
  const lie = (nodes) => (url) => (code && isAbout(url, swapped) ? { status: 410, body: { error: code, message: "", nodes, next: { epoch: swapped + 2 } } } : undefined);
  const alias = await serveWhole(lie([]));
  const liar = await serveWhole(lie([{ url: alias.url }]));
  const honest = await serveWhole((url) => (away && isAbout(url, swapped) ? { status: 200, body: "broken" } : undefined));
  t.after(() => [alias, liar, honest].forEach((server) => server.close()));
  const clients = await Promise.all([{ nodes: [liar.url, honest.url] }, { nodes: [liar.url] }, { nodes: undefined, front: liar.url }].map(connect));
  const watchers = await Promise.all(clients.map((client) => client.watch({ prefix: key, epoch: swapped - 1 })));
  for (code of ["outside_window", "not_held", "not_held"]) {
    for (let n = 0; n < 4; n++) {
      const minEpoch = await cluster.load([{ key, value: "back" }]);
      for (const client of clients) await client.root({ minEpoch });
    }
    for (const watcher of watchers) await assert.rejects(watcher.next(), NoAnswerError);
  }
  away = false;
  for (const watcher of watchers) {
    assert.deepEqual((await watcher.next()).changes.map((c) => text(c.value)), ["swapped"]);
    code = undefined;
  }
});

test("a step into a kept prefix shows the deletes from before it", async () => {
  const key = "emptied/a\0phone";
  await cluster.load([{ key, value: "v" }]);
  const from = await cluster.load([{ key, delete: true }]);
  const client = await connect({ history: [{ prefix: "emptied/", from_epoch: from }] });
  const { changes } = await (await client.watch({ prefix: "emptied/", epoch: from - 1 })).next();
  assert.deepEqual(changes.map((c) => [text(c.key), c.deleted]), [[key, true]]);
});

test("a reply that never ends keeps no watcher from the slower way", async (t) => {
  simulate(t);
  let asked = 0;
  const refuser = await serveWhole((url) => (compares(url) ? OUTSIDE : undefined));
  const endless = await serve(() => ({ body: ++asked, ending: never() }));
  const liar = await serve(() => ({ status: 503, body: { error: "stale", message: "", nodes: [{ url: endless.url }] } }));
  t.after(() => (refuser.close(), liar.close(), endless.close()));
  const epoch = await cluster.load([{ key: `${prefix}endless`, value: "v" }]);
  const watcher = await (await connect({ nodes: [refuser.url, liar.url], timeoutMs: 3000 })).watch({ epoch: epoch - 1 });
  assert.deepEqual((await watcher.next()).changes.map((c) => text(c.value)), ["v"]);
  assert.ok(asked <= 4, `it was asked ${asked} times, and four requests go at once`);
});

test("past the window, only the values that differ are fetched", async (t) => {
  simulate(t);
  let bytes = 0;
  const front = await serveFront((url, reply) => (compares(url) ? OUTSIDE : void (bytes += reply.body.length)));
  t.after(front.close);
  const large = "x".repeat(100_000);
  await cluster.load(["a", "b", "c"].map((name) => ({ key: `large/${name}`, value: large })));
  const epoch = await cluster.load([{ key: "large/b", value: "" }]);
  const watcher = await (await connect({ nodes: undefined, front: front.url })).watch({ prefix: "large/", epoch: epoch - 1 });
  assert.deepEqual((await watcher.next()).changes.map((c) => [text(c.key), c.value?.length]), [["large/b", 0]]);
  assert.ok(bytes < large.length, `it fetched ${bytes} bytes`);
});

test("a watcher catches up under roots that are too old to be the latest", async () => {
  const client = await connect({ maxRootAgeMs: 0.001 });
  const watcher = await client.watch({ prefix, epoch: first });
  while (watcher.header.epoch < last) assert.equal(watcher.header.epoch + 1, (await watcher.next()).header.epoch);
  await assert.rejects(client.root(), NoAnswerError);
});

test("after a gap in the archive, a watcher goes on with the next epoch that it has", async (t) => {
  const archived = await startCluster("--archives", "1", "--nodes", "3", "--sealers", "1", "--window", "6", "--epoch-interval", "200ms");
  const { pid } = JSON.parse(readFileSync(join(archived.folder, "dev", "processes.json"), "utf8")).find((p) => p.role === "archive");
  t.after(() => (process.kill(pid, "SIGCONT"), archived.stop()));
  const put = async (value) => (await archived.command(["put", "key", value])).epoch;
  const until = async (holds) => {
    while (!holds(await archived.command(["status"]))) await sleep(100);
  };
  await archived.command(["retain", "forever", "--hold", "1s"]);
  const watcher = await (await Client.create({ registryKey: archived.registryKey, nodes: archived.urls })).watch({ prefix: "key" });
  process.kill(pid, "SIGSTOP");
  const lost = await put("lost");
  await until(({ epoch }) => epoch > lost + 20);
  process.kill(pid, "SIGCONT");
  await until(({ archives }) => archives[0].epochs.at(-1)?.first > lost);
  await put("after");
  const [last, seen] = [await put("last"), []];
  await until(({ epoch }) => epoch > last + 10);
  while (watcher.header.epoch < last) seen.push(...(await watcher.next()).changes.map((change) => text(change.value)));
  assert.deepEqual(seen, ["lost", "after", "last"]);
});
