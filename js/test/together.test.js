// Calls that are made together, on a real cluster.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Client, NoAnswerError, VerificationError } from "shardroot";
import { Publisher } from "shardroot/publisher";
import { startCluster } from "./support/cluster.js";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, servePrimary, serveShards } from "./support/primary.js";
import { serve } from "./support/server.js";

const text = (bytes) => bytes && new TextDecoder().decode(bytes);
const KEYS = Array.from({ length: 300 }, (_, n) => `${"0Aaz"[n % 4]}/${n}`);
const valueOf = (key) => (key.endsWith("7") ? undefined : `value of ${key}`);

let cluster, publisher, epoch;
before(async () => {
  cluster = await startCluster("--nodes", "4", "--sealers", "1", "--page-records", "16");
  publisher = await Publisher.create(cluster.config, { patienceMs: 120_000 });
  epoch = await cluster.load(KEYS.filter(valueOf).map((key) => ({ key, value: valueOf(key) })));
  for (const url of cluster.urls) await (await Client.create({ registryKey: cluster.registryKey, nodes: [url] })).root({ minEpoch: epoch });
});
after(() => (publisher.close(), cluster.stop()));

/** Returns a client behind a front, and the paths that it has asked for. `change` may edit or replace a reply. */
async function behindFront(t, change = () => undefined) {
  const paths = [];
  const front = await serve(async (url, request) => {
    paths.push(url.pathname.slice("/v1/".length));
    const body = request.method === "POST" ? await buffer(request) : undefined;
    const response = await fetch(cluster.urls[0] + url.pathname + url.search, { method: request.method, body });
    const reply = { status: response.status, body: Buffer.from(await response.arrayBuffer()) };
    return change(url, body, reply) ?? reply;
  });
  t.after(front.close);
  return { paths, client: await Client.create({ registryKey: cluster.registryKey, front: front.url, timeoutMs: 60_000 }) };
}

test("reads share requests, and each has the receipt that it would have had alone", async (t) => {
  const { client, paths } = await behindFront(t);
  const keys = [...KEYS, KEYS[0]];
  const answers = await Promise.all(keys.map((key) => client.get(key, { epoch })));
  assert.deepEqual(answers.map(({ value }) => text(value)), keys.map(valueOf));
  assert.deepEqual([...new Set(paths)], ["root", "keys"]);
  for (const i of [0, 7, 150, 297, 299, 300]) {
    const { kind, key, value } = client.verifier.checkReceipt(answers[i].receipt());
    assert.deepEqual([kind, text(key), text(value), answers[i].proofBytes], ["key", keys[i], valueOf(keys[i]), (await client.get(keys[i], { epoch })).proofBytes]);
  }
  const saved = join(cluster.folder, "receipt");
  writeFileSync(saved, answers[150].receipt());
  assert.equal((await cluster.command(["verify", saved])).value, valueOf(KEYS[150]));
});

test("reads of different epochs share nothing", async (t) => {
  const { client } = await behindFront(t);
  const answers = await Promise.all(KEYS.slice(0, 20).map((key, i) => client.get(key, { epoch: i % 2 ? epoch : 0 })));
  assert.deepEqual(answers.map(({ header, value }) => [header.epoch, text(value)]), answers.map((_, i) => (i % 2 ? [epoch, valueOf(KEYS[i])] : [0, undefined])));
});

test("a forged key, a cancelled read and a bad key fail only their own calls", async (t) => {
  const forged = valueOf(KEYS[3]);
  const { client } = await behindFront(t, ({ pathname, searchParams }, _, reply) => {
    if (pathname === "/v1/keys" && reply.body.includes(forged)) reply.body.write("VALUE", reply.body.indexOf(forged));
    return searchParams.get("key_hex") === Buffer.from(KEYS[3]).toString("hex") ? { status: 410, body: { error: "outside_window", message: "" } } : undefined;
  });
  const quit = new AbortController();
  const reads = [...KEYS.slice(0, 12), ""].map((key, i) => client.get(key, { epoch, signal: i === 0 ? quit.signal : undefined }));
  quit.abort(new Error("enough"));
  const ends = (await Promise.allSettled(reads)).map(({ value, reason }) => reason?.constructor ?? text(value.value));
  assert.deepEqual(ends, [Error, valueOf(KEYS[1]), valueOf(KEYS[2]), NoAnswerError, ...KEYS.slice(4, 12).map(valueOf), RangeError]);
});

test("a long check lets other tasks run, and judges as a synchronous one does", async (t) => {
  const { client } = await behindFront(t);
  const receipt = (await client.getMany(KEYS, { epoch })).receipt();
  // Each look at this clock takes a millisecond, however fast the machine is.
  let [now, pauses] = [performance.now(), 0];
  const { MessageChannel } = globalThis;
  t.mock.method(performance, "now", () => now++);
  globalThis.MessageChannel = class extends MessageChannel {
    pause = ++pauses;
  };
  t.after(() => Object.assign(globalThis, { MessageChannel }));
  const [copy, want] = [receipt.slice(), client.verifier.checkReceipt(receipt)];
  assert.equal(pauses, 0);
  const checked = client.verifier.checkReceiptAsync(copy);
  copy.fill(0);
  assert.deepEqual(await checked, want);
  assert.ok(pauses >= KEYS.length / 20, `it paused ${pauses} times`);
  await assert.rejects(client.verifier.checkReceiptAsync(receipt, (await client.root({ epoch: 0 })).root), VerificationError);
});

test("single writes that are made together each get their own outcome", async () => {
  const writes = [publisher.put(KEYS[0], "again", { ifAbsent: true }), publisher.put("", "no key"), publisher.delete("together/none"), ...KEYS.map((key) => publisher.put(`together/${key}`, key))];
  const ends = (await Promise.allSettled(writes)).map(({ value, reason }) => reason?.constructor ?? value.reason ?? value.outcome);
  assert.deepEqual(ends, ["condition_failed", RangeError, ...Array(KEYS.length + 1).fill("sealed")]);
  const { answers } = await publisher.client.getMany(KEYS.map((key) => `together/${key}`));
  assert.deepEqual(answers.map(({ value }) => text(value)), KEYS);
});

test("a write does not wait for one that was made with it", async (t) => {
  const log = new TestLog().seal(4);
  const [answering, silent] = await Promise.all([servePrimary(t, () => ({ outcome: "sealed", log })), servePrimary(t, () => undefined)]);
  const own = await publisherOf(t, configOf(log, [await serveShards(t, log, [answering, silent])]), { patienceMs: 3_600_000 });
  const [slow, quick] = [own.put("z", ""), own.put("a", "")];
  assert.equal(await Promise.race([slow.then(() => "the slow one ended"), quick.then(({ outcome }) => outcome)]), "sealed");
});
