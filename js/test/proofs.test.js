// What a publisher signs and what it believes, against nodes that the tests script.

import assert from "node:assert/strict";
import { buffer } from "node:stream/consumers";
import { describe, test } from "node:test";
import { Verifier } from "shardroot";
import { useTurnsAsTime } from "./support/clock.js";
import { TestLog } from "./support/log.js";
import { configOf, credentialOf, publisherOf, scripted, seal, serveMembers, servePrimary, serveSeed } from "./support/primary.js";
import { serve } from "./support/server.js";

const ended = ({ outcome, reason }) => [outcome, reason];
const refused = (reason) => ({ outcome: "refused", reason });
const deadlineOf = ({ id }) => parseInt(id.slice(48), 16);
const [once, forEver] = [{ patienceMs: 0 }, { patienceMs: 3_600_000 }];

/** Returns a seed for which `divert` may answer, and otherwise the seed at a URL does. */
async function diverted(t, seed, divert) {
  const server = await serve(async (url, request) => {
    const own = await divert(url, request);
    // A request may outlive its test, whose seed is then closed.
    return own ?? fetch(seed + url.pathname + url.search).then(async ({ body }) => ({ body: await buffer(body) })).catch(() => ({ status: 502, body: "" }));
  });
  t.after(server.close);
  return server.url;
}

test("what the credential does not allow is refused at once, and says why", async (t) => {
  const log = new TestLog().seal(2);
  const unasked = await serve(() => assert.fail("a node was asked"));
  t.after(unasked.close);
  const as = (rights) => publisherOf(t, { ...configOf(log, [unasked.url], credentialOf(`publisher/acme?${rights}`)), history: [{ prefix: "a/kept/", from_epoch: 1 }] });
  const [limited, creator] = [await as("prefix=612f&prefix=622f&rate=5"), await as("only=create")];
  for (const [result, reason, detail] of [
    [await limited.put("c", ""), "forbidden", /acme may write only keys that start with "a\/", "b\/"/],
    [await limited.commit({ writes: [{ key: "a/1", value: "" }, { key: "a", delete: true }] }), "forbidden", /only keys/],
    [await creator.put("c", ""), "forbidden", /acme may create, and not change or delete, any key/],
    [await creator.delete("c", { ifAbsent: true }), "forbidden", /may create/],
    [await limited.put("a/kept/\0", ""), "bad_input", /no zero byte/],
    [await limited.commit({ writes: [{ key: "a/kept/".padEnd(1014, "x"), value: "" }] }), "bad_input", /1,013 bytes/],
  ]) {
    assert.deepEqual(ended(result), ["refused", reason]);
    assert.match(result.detail, detail);
  }
  // An earlier attempt may have had another credential.
  assert.deepEqual(ended(await limited.put("c", "", { retryOf: "7".padStart(48, "0") })), ["unknown", "forbidden"]);
  t.mock.method(Date, "now", () => 2 ** 42);
  assert.match((await limited.put("a/1", "")).detail, /expired on/);
});

test("a seed's stale statement lets nothing leave, and a wrong clock stops nothing", { concurrency: true }, async (t) => {
  await Promise.all([[true, -3_600_000], [false, -3_600_000], [false, 3_600_000]].map(async ([stopped, skewMs]) => {
    const log = Object.assign(new TestLog().seal(2, Date.now() + skewMs), { stopped, skewMs });
    // When roots stop, the seeds may be left with different epochs.
    const behind = log.fork();
    log.seal(1, Date.now() + skewMs);
    let requests = 0;
    const { url } = await servePrimary(t, () => ++requests && seal(log));
    const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => behind, url), await serveSeed(t, () => log, url)]), { patienceMs: 500 });
    const results = [await publisher.put("k", "v"), await publisher.commit({ writes: [{ key: "k", value: "v" }] })];
    assert.deepEqual([results.map(ended), requests], stopped ? [Array(2).fill(["refused", "no_root"]), 0] : [Array(2).fill(["sealed", undefined]), 2]);
  }));
});

test("retired sealers can neither date a write nor decide a retry", async (t) => {
  useTurnsAsTime(t);
  const log = new TestLog().seal(5);
  const retired = Object.assign(log.fork(), { shards: new TestLog().shards });
  const { registryKey } = (await Verifier.create(log.registryKey)).checkSignedRoot(log.seal(2).replaceSealers().seal(1).signedRoot()).verifier;
  const epochs = [];
  const { url } = await servePrimary(t, ({ writes }) => {
    epochs.push(...writes.map(({ epoch }) => epoch));
    retired.decide(writes, { outcome: "sealed" });
    return { outcome: "sealed", proof: retired.prove(0) };
  });
  const seeds = [await serveSeed(t, ({ pathname }) => (pathname === "/v1/statement" ? retired : log), url), await serveSeed(t, () => log, url)];
  const publisher = await publisherOf(t, configOf({ registryKey: Buffer.from(registryKey) }, seeds), once);
  const results = await Promise.all([publisher.put("a", ""), publisher.put("b", "", { retryOf: `${"3".padStart(16, "0")}${"7".repeat(32)}` })]);
  assert.deepEqual([results.map(ended), epochs.sort()], [[["refused", "unconfirmed"], ["unknown", "unconfirmed"]], [3, 7]]);
});

test("a deadline moves only while there is hope, and the id has the highest", async (t) => {
  useTurnsAsTime(t);
  const [script, deadlines] = [["overloaded", "no_quorum", "not_primary", "expired"], []];
  const { publisher } = await scripted(t, (log, _, { deadline }) => {
    deadlines.push(deadline);
    if (script.length === 0) return seal(log);
    // The publisher learns of two more beats with another write's proof.
    log.passBeats(2);
    publisher.dates.take(log.statement(), true);
    return refused(script.shift());
  }, forEver);
  const result = await publisher.put("k", "v");
  assert.deepEqual([result.outcome, deadlines, deadlineOf(result)], ["sealed", [4, 6, 6, 6, 12], 12]);
});

describe("proofs", { concurrency: true }, () => {
  test("a retry under an id from the far future ends", { timeout: 120_000 }, async (t) => {
    const { publisher } = await scripted(t, () => refused("recovering"), once);
    const far = (2 ** 40).toString(16).padStart(16, "0");
    assert.equal((await publisher.put("k", "v", { retryOf: far + "7".repeat(32) + far })).outcome, "unknown");
  });

  test("a registry that signs no statements gets no write", async (t) => {
    const { config } = await scripted(t, assert.fail);
    const old = await diverted(t, config.seeds[0], ({ pathname }) => (pathname === "/v1/statement" ? { status: 404, body: { error: "not_found", message: "" } } : undefined));
    await assert.rejects((await publisherOf(t, { ...config, seeds: [old] })).put("k", "v"), /must be upgraded/);
  });

  test("a write that is under way when roots stop is unknown", async (t) => {
    const { publisher } = await scripted(t, (log) => {
      log.stopped = true;
      return refused("overloaded");
    }, once);
    const { outcome, reason, detail } = await publisher.put("k", "v");
    assert.deepEqual([outcome, reason, detail], ["unknown", "no_root", "its last attempt ended as overloaded"]);
  });

  const forged = (log, writes, sealers = log.sealers) => {
    const other = Object.assign(new TestLog(), { founding: log.founding, headers: [...log.headers], sealers });
    other.decide(writes, { outcome: "sealed" });
    return other.prove(0);
  };
  for (const [name, proofOf] of Object.entries({
    "of another write": (log, [write]) => log.decide([{ ...write, fingerprint: "00".repeat(16) }], { outcome: "sealed" }) && log.prove(0),
    "from another shard": (log, [write]) => log.decide([{ ...write, keys: ["z"] }], { outcome: "sealed" }) && log.prove(0),
    "that strangers have signed": (log, writes) => forged(log, writes, new TestLog().sealers),
    "that retired sealers have signed": (log, writes) => forged(log, writes, log.retired),
    "that is malformed": (log, writes) => Buffer.concat([forged(log, writes).subarray(0, -1), Buffer.of(7)]),
  })) {
    test(`a proof ${name} is silence`, async (t) => {
      const { log, publisher } = await scripted(t, (log, _, { writes }) => ({ outcome: "sealed", proof: proofOf(log, writes) }), once);
      await publisher.client.root();
      // Only a statement tells the publisher of this change.
      log.retired = log.sealers;
      log.replaceSealers().seal(1);
      assert.deepEqual(ended(await publisher.put("a", "")), ["refused", "unconfirmed"]);
    });
  }

  test("a write is not refused while its last signature can be sealed", async (t) => {
    let kept;
    const log = new TestLog().seal(2);
    const primary = await servePrimary(t, () => refused("overloaded"));
    const backup = await servePrimary(t, ({ writes }) => (kept = writes) && refused("expired"));
    // The backup orders the appeal at the last moment, long after the first deadline has closed.
    const seed = await diverted(t, await serveMembers(t, log, [primary, backup]), () => {
      if (kept && log.beat === 10) assert.equal(log.decide(kept, { outcome: "sealed" })[0].outcome, "sealed");
    });
    const publisher = await publisherOf(t, configOf(log, [seed]), { patienceMs: 1 });
    assert.equal((await publisher.put("k", "v")).outcome, "sealed");
  });

  test("a primary that falsely calls writes sealed is appealed", async (t) => {
    const log = new TestLog().seal(2);
    const [primary, backup] = [await servePrimary(t, () => ({ outcome: "sealed", epoch: 1 })), await servePrimary(t, () => seal(log))];
    const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]), { patienceMs: 100 });
    const { outcome, epoch } = await publisher.put("k", "v");
    assert.deepEqual([outcome, epoch], ["sealed", log.shards[0].link.epoch]);
  });

  test("a retry outwaits every earlier attempt, whichever of their ids it is given", async (t) => {
    let kept;
    const { log, config, publisher } = await scripted(t, (_log, _response, { writes }) => {
      kept ??= writes;
      publisher.close();
      return refused("overloaded");
    }, once);
    const { outcome, id } = await publisher.put("k", "v");
    assert.equal(outcome, "unknown");
    // Another retry, whose id was lost, has signed it for as long as an appeal would.
    const seed = await diverted(t, config.seeds[0], () => {
      if (log.beat === 10) log.decide([{ ...kept[0], deadline: 16 }], { outcome: "sealed" });
    });
    const retrying = await publisherOf(t, { ...config, seeds: [seed] }, once);
    const results = await Promise.all([id, id.slice(0, 48)].map((retryOf) => retrying.put("k", "v", { retryOf })));
    assert.deepEqual(results.map(({ outcome, id }) => [outcome, id]), [["sealed", id], ["sealed", id.slice(0, 48)]]);
  });

  test("another credential's id is asked for, and never signed", async (t) => {
    let requests = 0;
    const { log, config, publisher } = await scripted(t, (log) => ++requests && seal(log));
    const [writes, other] = [[{ key: "a", value: "" }], await publisherOf(t, configOf(log, config.seeds, credentialOf("publisher/other")))];
    const [put, commit] = [await publisher.put("k", "v"), await publisher.commit({ writes })];
    assert.deepEqual([await other.put("k", "v", { retryOf: put.id }), await other.commit({ writes, retryOf: commit.id })], [put, commit]);
    assert.deepEqual([ended(await other.put("k", "never sent", { retryOf: put.id })), requests], [["refused", "forbidden"], 2]);
  });

  test("a write that outlasts its id goes on under a new one only once the old is proven refused", async (t) => {
    const attempts = [];
    const { publisher } = await scripted(t, (log, _, { nonce, deadline }) => {
      attempts.push({ nonce, deadline, beat: log.beat });
      if (attempts.length > 1) return seal(log);
      // The id is now old, and its deadline has passed but not closed.
      publisher.dates.take(log.seal(40).passBeats(5).statement(), true);
      return refused("expired");
    }, forEver);
    const { outcome, id } = await publisher.put("k", "v");
    const [first, second] = attempts;
    assert.deepEqual([outcome, attempts.length, id.slice(16, 48)], ["sealed", 2, second.nonce]);
    assert.ok(first.nonce !== second.nonce && second.beat - 4 > first.deadline, JSON.stringify(attempts));
  });

  test("an id that has ended is never called refused", async (t) => {
    const { publisher } = await scripted(t, (log) => {
      log.seal(1).oldestId = 2;
      return refused("overloaded");
    }, once);
    assert.deepEqual(ended(await publisher.put("k", "v")), ["unknown", "id_too_old"]);
  });
});

test("many refusals take few inquiries, and none before their deadline has closed", async (t) => {
  useTurnsAsTime(t);
  const [log, primary] = [new TestLog().seal(2), await servePrimary(t, () => refused("disk_full"))];
  const [sizes, beats] = [[], new Set()];
  let [underWay, most] = [0, 0];
  const seed = await diverted(t, await serveMembers(t, log, [primary]), async ({ pathname }, request) => {
    if (pathname !== "/v1/outcomes") return undefined;
    most = Math.max(most, ++underWay);
    sizes.push((await buffer(request)).length);
    beats.add(log.beat);
    await new Promise((resolve) => setTimeout(resolve, 200));
    underWay--;
    return { body: log.prove(0) };
  });
  const publisher = await publisherOf(t, configOf(log, [seed]), once);
  const results = await publisher.write(Array.from({ length: 50_000 }, (_, i) => ({ key: `k${10_000 + i}`, value: "" })));
  assert.deepEqual(new Set(results.map((r) => `${ended(r)}`)), new Set(["refused,disk_full"]));
  const questionBytes = 1 + 6 + 1 + 16;
  assert.ok(sizes.length >= 50_000 / 4096 && sizes.length <= 30 && most <= 8 && Math.max(...sizes) <= 3 + 4096 * questionBytes && !beats.has(0), `inquiries of ${sizes} bytes, ${most} at once`);
});
