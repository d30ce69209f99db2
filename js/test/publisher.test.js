// The publisher against the Go code's test vectors, and against a real cluster.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import { Client, fromHex, toHex } from "shardroot";
import { Publisher } from "shardroot/publisher";
import { startCluster } from "./support/cluster.js";
import { PACKAGE, readVectors, scratchFolder } from "./support/files.js";
import { serve } from "./support/server.js";

const text = (bytes) => new TextDecoder().decode(bytes);

async function importSigning() {
  const outfile = join(scratchFolder(), "signing.mjs");
  await build({ entryPoints: [join(PACKAGE, "src", "signing.ts")], bundle: true, format: "esm", platform: "node", outfile });
  return import(outfile);
}

const statementOf = (w) => ({
  epoch: w.epoch, nonce: fromHex(w.nonce), key: fromHex(w.key), value: w.delete ? undefined : fromHex(w.value),
  condition: [undefined, "absent", fromHex(w.if_value_hash ?? "")][w.condition],
});

/** Node's ECDSA signatures are random, so the voucher alone may differ from a vector's. */
const withoutVoucher = (request, { write_key: writeKey }, { salt }) => request.replace(new RegExp(`${writeKey}.*?${salt}`), "");

test("signatures match the vectors", async () => {
  const { Signer } = await importSigning();
  const vectors = readVectors(join("writes", "signed.json"));
  const signer = new Signer(vectors.authority, vectors.key_pair, vectors.key_pair);
  for (const group of vectors.groups) {
    const signed = signer.sign(group.writes.map(statementOf), fromHex(group.salt));
    assert.equal(withoutVoucher(toHex(Buffer.concat(signer.encode(signed))), vectors, group), withoutVoucher(group.request, vectors, group));
    assert.ok(toHex(Buffer.concat(signer.encode(signed))).includes(vectors.write_key));
  }
});

test("bound ids and deadlines match the vector", async () => {
  const { Signer, digestOf, operationOf } = await importSigning();
  const [keys, vector] = ["signed.json", "deadlines.json"].map((name) => readVectors(join("writes", name)));
  const signer = new Signer(keys.authority, keys.key_pair, keys.key_pair);
  const request = (signed) => withoutVoucher(toHex(Buffer.concat(signer.encode(signed))), keys, vector);
  const writes = vector.writes.map((w) => ({ ...statementOf(w), bound: true }));
  assert.equal(request(signer.sign(writes, fromHex(vector.salt), vector.deadline)), withoutVoucher(vector.request, keys, vector));
  assert.ok(signer.owns(writes[0].nonce) && signer.owns(signer.newId(1).nonce) && !signer.owns(new Uint8Array(16)));

  const operations = [operationOf("check", { key: Buffer.from("acme/a"), condition: "absent" }), operationOf("put", { key: Buffer.from("acme/z"), value: Buffer.from("v") })];
  const [lower, upper] = [0, 1].map((first) => ({ ...writes[0], part: { operations, first, end: first + 1 } }));
  const [signed] = signer.sign([lower], fromHex(vector.salt), vector.deadline);
  assert.equal(toHex(digestOf(lower, lower)), vector.txn_digest);
  assert.equal(request([signed, { ...signed, statement: upper }]), withoutVoucher(vector.txn_request, keys, vector));
});

let cluster, config, publisher;
before(async () => {
  cluster = await startCluster();
  const { config: path } = await cluster.command(["issue", "publisher", "js", "--prefix=0", "--prefix=a", "--prefix=z", "--out", join(cluster.folder, "js")]);
  config = JSON.parse(readFileSync(path, "utf8"));
  publisher = await Publisher.create(config);
});
after(() => {
  publisher.close();
  return cluster.stop();
});

test("puts, conditions, retries and deletes", async () => {
  const first = await publisher.put("a", "1", { ifAbsent: true });
  assert.equal(first.outcome, "sealed");
  assert.equal(text((await publisher.client.get("a", { epoch: first.epoch })).value), "1");
  assert.equal((await publisher.put("a", "2", { ifAbsent: true })).reason, "condition_failed");
  assert.equal((await publisher.put("a", "", { ifValueHash: createHash("sha256").update("1").digest() })).outcome, "sealed");
  assert.deepEqual(await publisher.put("a", "1", { ifAbsent: true, retryOf: first.id }), first);
  assert.equal((await cluster.command(["get", "a"])).value, "");
  const { epoch } = await publisher.delete("a");
  assert.equal((await publisher.client.get("a", { epoch })).present, false);
  const outside = await publisher.put("b", "1");
  assert.deepEqual([outside.outcome, outside.reason], ["refused", "forbidden"]);
});

test("bad writes are rejected before anything is sent", async () => {
  for (const write of [{ key: "", value: "" }, { key: "a" }, { key: "a", value: "", delete: true }, { key: "a", value: "", ifabsent: true },
    { key: "a", value: "", ifValueHash: "00" }, { key: "a", value: "", retryOf: "1" }, { key: "a", value: new Uint8Array(2 ** 20 + 1) }]) {
    await assert.rejects(publisher.write([{ key: "a/never", value: "" }, write]), RangeError);
  }
  assert.equal((await publisher.client.get("a/never")).present, false);
  await assert.rejects(Publisher.create({ ...config, key: "" }), RangeError);
});

test("a write or a transaction that cannot reach its primary is sealed through the backups", async (t) => {
  const seed = await serve(async (url) => {
    const body = await (await fetch(config.seeds[0] + url.pathname + url.search)).json();
    if (body.routes) body.nodes.find(({ id }) => id === body.routes.findLast(({ lo_hex: lo }) => lo <= "30").primary).write_url = seed.url.replace("http", "https");
    return { body };
  });
  const barred = await Publisher.create({ ...config, front: seed.url }, { patienceMs: 500 });
  t.after(() => [barred.close(), seed.close()]);
  const { outcome, epoch } = await barred.put("0", "appealed");
  assert.equal(outcome, "sealed");
  assert.equal(text((await publisher.client.get("0", { epoch })).value), "appealed");
  await sleep(1100); // Appeals are a second apart.
  const both = await barred.commit({ writes: [{ key: "0", delete: true }, { key: "z", value: "appealed" }] });
  assert.equal(both.outcome, "sealed");
  assert.equal(text((await publisher.client.get("z", { epoch: both.epoch })).value), "appealed");
  await publisher.delete("z");
});

test("many writes to several primaries, while one of them dies", async () => {
  const writes = Array.from({ length: 9000 }, (_, i) => ({ key: `${"0az"[i % 3]}/${i}`, value: "v".repeat(i === 7 ? 2 ** 20 : i % 50) }));
  const map = await (await fetch(`${cluster.urls[0]}/v1/map`)).json();
  const leader = map.nodes.find((node) => node.id === map.routes.findLast((route) => route.lo_hex <= "61").primary);
  const writing = publisher.write(writes);
  process.kill(cluster.nodes.find((node) => node.name === leader.name).pid, "SIGKILL");
  const results = await writing;
  assert.deepEqual(results.filter((r) => r.outcome !== "sealed"), []);
  const { records } = await publisher.client.range({ limit: 0, keysOnly: true, minEpoch: Math.max(...results.map((r) => r.epoch)) });
  assert.equal(records.length, writes.length);
});

test("a range is deleted, but for what has changed since it was read", async (t) => {
  await publisher.write([{ key: "ab0", value: "" }, ...Array.from({ length: 4100 }, (_, i) => ({ key: `ab/${i}`, value: "v" }))]);
  for (const range of [{}, { prefix: "" }, { start: "a" }, { prefix: undefined, end: "b" }]) await assert.rejects(publisher.deleteRange(range), RangeError);
  const range = publisher.client.range.bind(publisher.client);
  t.mock.method(publisher.client, "range", async (options) => {
    const answer = await range(options);
    // The last two lie beyond the first group.
    await publisher.write(["ab/1", "ab/999", "ab/new"].map((key) => ({ key, value: "newer" })));
    return answer;
  }, { times: 1 });
  const [prefix, start, end] = ["ab/", "ab/0", "ab0"].map((bound) => Buffer.from(bound));
  const deleting = publisher.deleteRange({ prefix, start, end });
  for (const bound of [prefix, start, end]) bound.fill("0", 2); // The caller may use its buffers again at once.
  assert.deepEqual(await deleting, { deleted: 4098, kept: 2 });
  assert.deepEqual((await range({ prefix: "ab" })).records.map(({ key }) => text(key)), ["ab/1", "ab/999", "ab/new", "ab0"]);

  const { epoch } = await cluster.command(["put", "b/theirs", "1"]);
  await publisher.client.root({ minEpoch: epoch });
  await assert.rejects(publisher.deleteRange({ prefix: "b/" }), { name: "DeleteError", message: /forbidden/ });
});

test("a range's delete takes what was acknowledged before it, though a cache shows old roots", async (t) => {
  const first = await publisher.client.root();
  const second = await publisher.client.root({ minEpoch: first.epoch + 1 });
  await cluster.command(["put", "ad/theirs", "1"]);
  const root = publisher.client.root.bind(publisher.client);
  t.mock.method(publisher.client, "root", (options) => (options?.minEpoch > second.epoch ? root(options) : Promise.resolve(options?.minEpoch ? second : first)));
  assert.deepEqual(await publisher.deleteRange({ prefix: "ad/" }), { deleted: 1, kept: 0 });
  assert.deepEqual(await publisher.deleteRange({ prefix: "none/" }), { deleted: 0, kept: 0 });
});

test("a range's delete that cannot list the rest tells what it has done", async (t) => {
  await publisher.write(Array.from({ length: 4001 }, (_, i) => ({ key: `ac/${i}`, value: "v" })));
  t.mock.method(publisher.client, "range").mock.mockImplementationOnce(() => Promise.reject(new Error("outside_window")), 1);
  await assert.rejects(publisher.deleteRange({ prefix: "ac/" }), { name: "DeleteStoppedError", counts: { deleted: 4000, kept: 0 } });
});

test("a range is deleted at the pace of a credential's rate", async (t) => {
  await publisher.write(Array.from({ length: 900 }, (_, i) => ({ key: `ar/${i}`, value: "v" })));
  const { config: path } = await cluster.command(["issue", "publisher", "slow", "--prefix=ar/", "--rate=50", "--out", join(cluster.folder, "slow")]);
  const slow = await Publisher.create(JSON.parse(readFileSync(path, "utf8")));
  t.after(() => slow.close());
  await slow.put("ar/last", "v");
  assert.deepEqual(await slow.deleteRange({ prefix: "ar/" }), { deleted: 901, kept: 0 });
});

test("a client takes reader.json, with options beside it", async () => {
  const reader = { ...config, certificate: undefined, key: undefined };
  const { epoch } = await publisher.put("a/read", "1");
  assert.equal(text((await (await Client.create(reader)).get("a/read", { epoch })).value), "1");
  await assert.rejects(Client.create({ ...reader, maxRootAgeMs: 0 }), /maxRootAgeMs/);
  await assert.rejects(Client.create({ ...reader, witnessess: {} }), /no option witnessess/);
});
