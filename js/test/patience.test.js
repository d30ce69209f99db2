// The publisher beside primaries that are silent, or behind a slow link.

import assert from "node:assert/strict";
import dns from "node:dns";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { TestLog } from "./support/log.js";
import { configOf, frameOf, publisherOf, scripted, seal, serveMembers, servePrimary, serveShards } from "./support/primary.js";
import { serve } from "./support/server.js";

const limited = { outcome: "refused", reason: "rate_limited" };
const outcomes = (results) => [...new Set(results.map((r) => r.outcome))];
const records = (count) => Array.from({ length: count }, (_, i) => ({ key: `k${i}`, value: "v".repeat(1000) }));
const two = [{ key: "a", value: "" }, { key: "z", value: "" }];

/** Returns a publisher for two shards, which meet at "m", with the primaries that a function names. */
async function ofTwoShards(t, log, primaries) {
  const seed = await serve((url) => url.pathname !== "/v1/map" ? log.answer(url) : { body: {
    version: 1,
    nodes: primaries().map((p, i) => ({ id: i + 1, url: seed.url, write_url: p.url })),
    routes: ["", "6d"].map((lo, i) => ({ lo_hex: lo, primary: i + 1, members: [i + 1] })),
  } });
  t.after(seed.close);
  return publisherOf(t, configOf(log, [seed.url]));
}

test("a primary is reached at its name's second address", async (t) => {
  const log = new TestLog().seal(2);
  const { url } = await servePrimary(t, () => seal(log));
  const addresses = ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 }));
  const primary = { url: url.replace("127.0.0.1", "primary.test") };
  const publisher = await ofTwoShards(t, log, () => [primary, primary]);
  t.mock.method(dns, "lookup", (_name, _options, done) => setImmediate(done, null, addresses));
  assert.deepEqual(outcomes(await publisher.write(two)), ["sealed"]);
});

test("a connection does not stay with the wrong node", async (t) => {
  const { publisher } = await scripted(t, (log, { socket }) => {
    log.wrong ??= socket;
    return socket === log.wrong ? { outcome: "refused", reason: "not_primary" } : seal(log);
  });
  assert.equal((await publisher.put("a", "")).outcome, "sealed");
});

test("a range's delete outlasts versions that use up its rate", async (t) => {
  const [now, stamp] = [performance.now.bind(performance), `\0${"x".repeat(9)}\0`];
  const keys = [`a${stamp}`, `b${stamp}`, `c${stamp}`, "live"];
  let requests = 0;
  t.mock.method(performance, "now", () => now() + requests * 40_000);
  // Each request has the rate for one delete, and they take longer together than one's patience.
  let fenced = false;
  const { publisher } = await scripted(t, (log, response, { count }) => {
    if (!fenced) {
      fenced = true;
      return seal(log);
    }
    if (++requests === keys.length) return seal(log);
    response.end(Buffer.concat([frameOf({ outcome: "refused", reason: "bad_input" }, [0]), frameOf(limited, [...Array(count).keys()].slice(1))]));
  }, { patienceMs: 60_000 });
  t.mock.method(publisher.client, "range", async () => ({ records: keys.map((key) => ({ key: Buffer.from(key), valueHash: Buffer.alloc(32) })) }));
  assert.deepEqual(await publisher.deleteRange({ end: "z" }), { deleted: 1, kept: 0 });
});

test("a write that waited in a busy program does not fail for want of a root", async (t) => {
  const { publisher } = await scripted(t, seal, { patienceMs: 0 });
  let stalledMs = 0;
  for (const clock of [performance, Date]) {
    const now = clock.now.bind(clock);
    t.mock.method(clock, "now", () => now() + stalledMs);
  }
  const lanes = publisher.courier.lanes.writes;
  const send = lanes.send.bind(lanes);
  lanes.send = (...args) => (send(...args), (stalledMs = 11_000));
  assert.equal((await publisher.put("k", "v")).outcome, "sealed");
});

/** Keeps this program from doing anything else. */
const beBusy = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);

test("a busy program does not take its link for slow", async (t) => {
  const { publisher, primary } = await scripted(t, seal);
  const reached = publisher.connections.probes.reachesAny([primary.url]);
  beBusy(1200);
  assert.equal(await reached, true);
});

test("a program that is busy during a backup's handshake still appeals", async (t) => {
  const log = new TestLog().seal(2);
  const [primary, backup] = [await servePrimary(t, () => limited), await servePrimary(t, () => seal(log))];
  backup.server.once("connection", () => beBusy(1200));
  const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]), { patienceMs: 1 });
  assert.equal((await publisher.put("k", "v")).outcome, "sealed");
});

test("a program that is busy during an appeal does not take the backup to hold it", async (t) => {
  const [log, noQuorum, deadlines] = [new TestLog().seal(2), { outcome: "refused", reason: "no_quorum" }, []];
  const primary = await servePrimary(t, () => noQuorum);
  const backup = await servePrimary(t, ({ deadline }) => (deadlines.push(deadline) === 1 && beBusy(1700), noQuorum));
  const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]), { patienceMs: 1 });
  const { outcome, id } = await publisher.put("k", "v");
  assert.deepEqual([outcome, [parseInt(id.slice(48), 16)]], ["refused", deadlines]);
});

describe("patience", { concurrency: true }, () => {
  test("a refused write is tried again while another primary is silent", async (t) => {
    const log = new TestLog().seal(2);
    let [requests, retried] = [0];
    const retry = new Promise((resolve) => (retried = resolve));
    const primaries = [await servePrimary(t, () => (++requests === 1 ? limited : (retried(), seal(log)))), await servePrimary(t, () => retry.then(() => seal(log)))];
    assert.deepEqual(outcomes(await (await ofTwoShards(t, log, () => primaries)).write(two)), ["sealed"]);
  });

  test("writes that wait for a paused node go to its successor", async (t) => {
    const log = new TestLog().seal(2);
    let held;
    const holding = new Promise((resolve) => (held = resolve));
    const [paused, next] = [await servePrimary(t, () => void held()), await servePrimary(t, () => seal(log))];
    let primary = paused;
    const publisher = await ofTwoShards(t, log, () => [primary, primary]);
    const calls = [publisher.write(records(200))];
    await holding;
    // The next connection gets no handshake, which narrows the lane while the first request fills it.
    paused.server.removeAllListeners("connection").on("connection", (socket) => t.after(() => socket.destroy()));
    calls.push(publisher.put("second", "v"));
    await sleep(6000);
    primary = next;
    assert.deepEqual(outcomes((await Promise.all(calls)).flat()), ["sealed"]);
  });

  test("large values for nodes that were silent take turns on the link", async (t) => {
    const log = new TestLog().seal(2);
    let [requests, underWay, most] = [0, 0, 0];
    const treat = async (_, response) => {
      if (++requests <= 2) return void (await sleep(3500), response.destroy());
      most = Math.max(most, ++underWay);
      await sleep(1500);
      underWay--;
      return seal(log);
    };
    const primaries = [await servePrimary(t, treat), await servePrimary(t, treat)];
    const publisher = await ofTwoShards(t, log, () => primaries);
    assert.deepEqual(outcomes(await publisher.write(two.map(({ key }) => ({ key, value: "v".repeat(300_000) })))), ["sealed"]);
    assert.equal(most, 1);
  });

  test("writes that the link never took are not in doubt", async (t) => {
    const { log, publisher, primary } = await scripted(t, seal, { patienceMs: 0 });
    log.provenShards = [];
    primary.server.removeAllListeners("request").on("request", (request) => request.socket.destroy());
    const results = await publisher.write(Array.from({ length: 32 }, (_, i) => ({ key: `k${i}`, value: "v".repeat(128 << 10) })));
    assert.deepEqual(outcomes(results), ["unknown", "refused"]);
  });

  test("a write that gets a newer id gets another nonce", async (t) => {
    const ids = [];
    const { log, publisher, primary } = await scripted(t, (log, _, id) => ids.push(id) && seal(log));
    // Nothing leaves, so the nonce is seen where it is signed.
    const [accept] = primary.server.listeners("connection");
    primary.server.removeAllListeners("connection").on("connection", (socket) => socket.destroy());
    const [sign, nonces] = [publisher.signer.sign.bind(publisher.signer), new Map()];
    publisher.signer.sign = (statements, ...rest) => {
      nonces.set(statements[0].epoch, Buffer.from(statements[0].nonce).toString("hex"));
      if (nonces.size === 1) log.seal(1);
      else primary.server.removeAllListeners("connection").on("connection", accept);
      return sign(statements, ...rest);
    };
    const { outcome, id } = await publisher.put("k", "v");
    assert.deepEqual([outcome, id.slice(16, 48)], ["sealed", ids[0].nonce]);
    assert.equal(new Set(nonces.values()).size, nonces.size);
  });

  test("a refused write is tried again while another in its request is undecided", async (t) => {
    let first;
    const { publisher } = await scripted(t, (log, response, { writes }) => {
      if (!first) return void (first = { response, writes }).response.write(frameOf(limited, [0]));
      if (!first.response.writableEnded) first.response.end(frameOf(seal(log), [1], first.writes));
      return seal(log);
    });
    assert.deepEqual(outcomes(await publisher.write(two)), ["sealed"]);
  });

  test("requests shrink to fit a slow link, and grow again", async (t) => {
    const counts = [];
    const { publisher } = await scripted(t, async (log, _, { count }) => {
      if (counts.push(count) > 1 && count <= 1000) return seal(log);
    });
    assert.deepEqual(outcomes(await publisher.write(records(2000))), ["sealed"]);
    assert.ok(counts[1] < 20 && Math.max(...counts.slice(1)) > 40, `the requests had ${counts} writes`);
  });

  test("a backlog does not wait for a node that has stopped deciding", async (t) => {
    let requests = 0;
    const { publisher } = await scripted(t, async (_, response) => {
      requests++;
      await sleep(3500);
      response.destroy();
    }, { patienceMs: 2000 });
    assert.deepEqual(outcomes(await publisher.write(records(2000))), ["refused"]);
    assert.ok(requests <= 20, `it made ${requests} requests`);
  });
});

test("parts that have missed each other are sent again together", async (t) => {
  const [log, attempts, conflict] = [new TestLog().seal(2), [0, 0], { outcome: "refused", reason: "conflict" }];
  const [upperHeld, lowerRefused, lowerBack] = [0, 1, 2].map(() => {
    const signal = {};
    signal.promise = new Promise((resolve) => (signal.resolve = resolve));
    return signal;
  });
  let upperAnswered = false;
  const lower = await servePrimary(t, async () => {
    if (++attempts[0] === 3) return lowerBack.resolve(upperAnswered);
    if (attempts[0] === 2) lowerRefused.resolve(await upperHeld.promise);
    return conflict;
  });
  // The upper shard's second answer is on a slow way back, so that shard has no part while the lower one could get more.
  const upper = await servePrimary(t, async () => {
    if (++attempts[1] !== 2) return attempts[1] === 1 ? conflict : undefined;
    upperHeld.resolve();
    await lowerRefused.promise;
    await sleep(2000);
    upperAnswered = true;
    return conflict;
  });
  const publisher = await publisherOf(t, configOf(log, [await serveShards(t, log, [lower, upper])]), { patienceMs: 1e6 });
  void publisher.commit({ writes: two });
  assert.ok(await lowerBack.promise, "one part was sent again without the other");
});
