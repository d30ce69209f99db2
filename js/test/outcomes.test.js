// The publisher against primaries that the tests script.

import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { Publisher } from "shardroot/publisher";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, scripted, seal, servePrimary, serveSeed } from "./support/primary.js";
import { serve, serveWitness } from "./support/server.js";

const ended = ({ outcome, reason }) => [outcome, reason];
const once = { patienceMs: 0 };

test("a config is read as the Go client reads it", async (t) => {
  const { config } = await scripted(t, seal);
  const witness = await serveWitness("witness.example");
  witness.close();
  const policy = { keys: [witness.key], relays: config.seeds };
  for (const fields of [{ witness: policy }, { witnesses: { key: policy.keys } }, { witnesses: policy.keys }, { witnesses: { need: 1 } }, { version: 2 }]) {
    await assert.rejects(Publisher.create({ ...config, ...fields }), RangeError);
  }
  const fronted = await publisherOf(t, { ...config, seeds: ["http://127.0.0.1:1"], front: config.seeds[0] });
  assert.equal((await fronted.put("k", "v")).outcome, "sealed");
});

test("a condition is never dropped", async (t) => {
  let requests = 0;
  const { publisher } = await scripted(t, (log) => ++requests && seal(log));
  class Options {
    get ifValueHash() {
      return "";
    }
  }
  for (const options of [{ ifValueHash: undefined }, { ifValueHash: null }, { ifValueHash: new Uint8Array() }, { ifAbsent: undefined }, { ifAbsent: null }, new Options()]) {
    await assert.rejects(publisher.put("k", "v", options), RangeError);
    await assert.rejects(publisher.delete("k", options), RangeError);
  }
  await assert.rejects(publisher.write([{ key: "k", value: "v", ifValueHash: undefined }]), RangeError);
  await assert.rejects(publisher.write({ key: "k", value: "v" }), RangeError);
  assert.equal(requests, 0);
  assert.equal((await publisher.put("k", "v", { ifAbsent: false, retryOf: undefined })).outcome, "sealed");
});

test("only a write that cannot have been applied is refused", async (t) => {
  const reply = (status, body) => (_, response) => void response.writeHead(status).end(body);
  for (const [treat, want] of [
    [reply(429, '{"error": "overloaded", "message": "", "epoch": 1}'), ["refused", "overloaded"]],
    [reply(502, "<html>"), ["unknown", "unreachable"]],
    [reply(500, '{"error": "condition_failed", "message": "alert: bad certificate", "epoch": 1}'), ["unknown", "unreachable"]],
    [(_, response) => void response.destroy(), ["unknown", "unreachable"]],
  ]) {
    assert.deepEqual(ended(await (await scripted(t, treat, once)).publisher.put("k", "v")), want);
  }
  const { publisher, primary } = await scripted(t, seal, once);
  primary.server.close();
  assert.deepEqual(ended(await publisher.put("k", "v")), ["refused", "unreachable"]);
});

test("close ends the writes that are under way", async (t) => {
  const { publisher } = await scripted(t, () => void publisher.close(), { patienceMs: 5000 });
  assert.deepEqual(ended(await publisher.put("k", "v")), ["unknown", "canceled"]);
  await assert.rejects(publisher.put("k", "v"), /closed/);
});

test("close ends a write whose connection is being made", async (t) => {
  const log = new TestLog().seal(2);
  const { url } = await servePrimary(t, () => seal(log));
  const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => log, url.replace("127.0.0.1", "primary.test"))]));
  t.mock.method(dns, "lookup", (_name, _options, done) => setImmediate(() => {
    publisher.close();
    done(null, [{ address: "127.0.0.1", family: 4 }]);
  }));
  assert.deepEqual(ended(await publisher.put("k", "v")), ["refused", "canceled"]);
});

test("an upgrade in place of a reply ends the attempt", { timeout: 60_000 }, async (t) => {
  const { publisher } = await scripted(t, (_, response) => void response.socket.end("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n"), once);
  assert.deepEqual(ended(await publisher.put("k", "v")), ["unknown", "unreachable"]);
});

test("a false acknowledgement blocks no read", async (t) => {
  for (const lie of [{ outcome: "sealed" }, { outcome: "superseded" }, { outcome: "refused", reason: "condition_failed" }]) {
    const { publisher } = await scripted(t, () => ({ ...lie, epoch: 2 ** 40 }), once);
    assert.deepEqual(ended(await publisher.put("k", "v")), ["unknown", "unconfirmed"]);
    assert.equal((await publisher.client.root()).epoch, 1);
  }
});

test("no latest read is older than the publisher's acknowledged write", async (t) => {
  const log = new TestLog().seal(2);
  const behind = log.fork();
  const { url } = await servePrimary(t, () => seal(log));
  const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => behind, url), await serveSeed(t, () => log, url)]));
  const { outcome, epoch } = await publisher.put("k", "v");
  assert.deepEqual([outcome, (await publisher.client.root()).epoch], ["sealed", epoch]);
});

for (const reason of ["forbidden", "bad_input"]) {
  for (const upheld of [true, false]) {
    test(`${reason} is final only while backups uphold it: ${upheld}`, async (t) => {
      const [log, objection, attempts] = [new TestLog().seal(2), { outcome: "refused", reason }, new Map()];
      const primary = await servePrimary(t, ({ nonce }) => (attempts.set(nonce, (attempts.get(nonce) ?? 0) + 1).get(nonce) < 3 ? objection : seal(log)));
      let meanwhile;
      const backup = await servePrimary(t, async () => (upheld ? objection : (await (meanwhile ??= publisher.put("b", "")), seal(log))));
      const nodes = [primary, backup].map(({ url }, i) => ({ id: i + 1, write_url: url }));
      const seed = await serve((url) => (url.pathname === "/v1/map" ? { body: { version: 1, nodes, routes: [{ lo_hex: "", primary: 1, members: [1, 2] }] } } : log.answer(url)));
      t.after(seed.close);
      const publisher = await publisherOf(t, configOf(log, [seed.url]), { patienceMs: 3_600_000 });
      const results = [await publisher.put("a", ""), await (meanwhile ?? publisher.put("b", "")), await publisher.commit({ writes: [{ key: "c", value: "" }] })];
      assert.deepEqual(results.map(ended), Array(3).fill(upheld ? ended(objection) : ["sealed", undefined]));
      assert.deepEqual([...attempts.values()], upheld ? [1, 1, 1] : [1, 3, 3]);
    });
  }
}
