// The publisher against primaries that the tests script.

import assert from "node:assert/strict";
import dns from "node:dns";
import { test } from "node:test";
import { Publisher } from "shardroot/publisher";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, scripted, seal, serveMembers, servePrimary, serveSeed } from "./support/primary.js";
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

test("without a proof, only a write that never left is refused", { concurrency: true }, async (t) => {
  const reply = (status, body) => (_, response) => void response.writeHead(status).end(body);
  await Promise.all([
    [reply(429, '{"error": "overloaded", "message": "", "epoch": 1}'), "overloaded"],
    [reply(502, "<html>"), "unreachable"],
    [reply(500, '{"error": "condition_failed", "message": "alert: bad certificate", "epoch": 1}'), "unreachable"],
    [(_, response) => void response.destroy(), "unreachable"],
    [(_, response) => void response.socket.end("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n"), "unreachable"],
    [(_, response) => void response.end(Buffer.alloc(100, 0xff)), "unreachable"],
  ].map(async ([treat, reason]) => {
    const { log, publisher } = await scripted(t, treat, once);
    log.provenShards = [];
    assert.deepEqual(ended(await publisher.put("k", "v")), ["unknown", reason]);
  }));
  const { log, publisher, primary } = await scripted(t, seal, once);
  log.provenShards = [];
  primary.server.close();
  assert.deepEqual(ended(await publisher.put("k", "v")), ["refused", "unreachable"]);
});

// After a power cut a client has open writes in every shard. Asking shard by shard then takes minutes.
test("what one node leaves open is asked of the next together", async (t) => {
  const log = new TestLog().seal(2);
  const keys = ["a", ...Array.from({ length: 300 }, (_, i) => `n${100 + i}`)];
  const primary = await servePrimary(t, () => ({ outcome: "refused", reason: "no_quorum" }));
  let asked = 0;
  const nodes = await Promise.all([[0], [0, 1]].map((provenShards) => serve((url) => {
    if (url.pathname === "/v1/map") return { body: map };
    if (url.pathname === "/v1/outcomes") [asked, log.provenShards] = [asked + 1, provenShards];
    return log.answer(url);
  })));
  for (const node of nodes) t.after(node.close);
  const map = {
    version: 1, nodes: nodes.map(({ url }, id) => ({ id, url, write_url: primary.url })),
    routes: keys.map((key, i) => ({ lo_hex: i === 0 ? "" : Buffer.from(key).toString("hex"), primary: 0, members: [0, 1] })),
  };
  const publisher = await publisherOf(t, configOf(log, [nodes[0].url]), once);
  const results = await publisher.write(keys.map((key) => ({ key, value: "v" })));
  assert.deepEqual(results.map(ended), keys.map(() => ["refused", "no_quorum"]));
  assert.ok(asked < keys.length / 5, `${keys.length} shards took ${asked} inquiries`);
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

test("a false acknowledgement blocks no read", async (t) => {
  for (const lie of [{ outcome: "sealed" }, { outcome: "superseded" }, { outcome: "refused", reason: "condition_failed" }]) {
    const { log, publisher } = await scripted(t, () => ({ ...lie, epoch: 2 ** 40 }), once);
    assert.deepEqual(ended(await publisher.put("k", "v")), ["refused", "unconfirmed"]);
    assert.equal((await publisher.client.root()).epoch, log.headers.length - 1);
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
  for (const [upheld, call] of [[true, "put"], [false, "put"], [true, "commit"], [false, "commit"]]) {
    test(`${reason} is tried until its deadline, and stands only if backups uphold it: ${upheld}, for ${call}`, async (t) => {
      const [log, objection, deadlines] = [new TestLog().seal(2), { outcome: "refused", reason }, new Set()];
      const primary = await servePrimary(t, ({ deadline }) => deadlines.add(deadline) && log.passBeats(1) && objection);
      const backup = await servePrimary(t, () => (upheld ? objection : seal(log)));
      const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]), { patienceMs: 3_600_000 });
      const result = await (call === "put" ? publisher.put("a", "") : publisher.commit({ writes: [{ key: "a", value: "" }] }));
      assert.deepEqual([ended(result), deadlines.size], [upheld ? ended(objection) : ["sealed", undefined], 1]);
    });
  }
}
