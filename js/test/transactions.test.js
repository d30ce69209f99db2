// Transactions against the Go code's test vector, scripted primaries and a real cluster.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import { fromHex, toHex } from "shardroot";
import { startCluster } from "./support/cluster.js";
import { PACKAGE, readVectors, scratchFolder } from "./support/files.js";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, scripted, seal, serveMembers, servePrimary, serveShards } from "./support/primary.js";
import { serve } from "./support/server.js";

const text = (bytes) => new TextDecoder().decode(bytes);
const sha256 = (value) => createHash("sha256").update(value).digest();
const ended = ({ outcome, reason }) => [outcome, reason];
const puts = (...keys) => keys.map((key) => ({ key, value: key }));

test("a request of parts matches the vector", async () => {
  const outfile = join(scratchFolder(), "signing.mjs");
  await build({ entryPoints: [join(PACKAGE, "src", "signing.ts")], bundle: true, format: "esm", platform: "node", outfile });
  const { Signer, operationOf } = await import(outfile);
  const [keys, vector] = ["signed.json", "txn.json"].map((name) => readVectors(join("writes", name)));
  const operations = vector.operations.map((o) => operationOf(["put", "delete", "check"][o.kind], {
    key: fromHex(o.key), value: o.kind === 0 ? fromHex(o.value) : undefined, condition: [undefined, "absent", fromHex(o.if_value_hash)][o.condition],
  }));
  const [lower, upper] = [0, 2].map((first) => ({ epoch: vector.epoch, nonce: fromHex(vector.nonce), part: { operations, first, end: first + 2 } }));
  const signer = new Signer(keys.authority, keys.key_pair, keys.key_pair);
  const [signed] = signer.sign([lower], fromHex(vector.salt));
  // Node's ECDSA signatures are random, so the voucher alone may differ.
  const withoutVoucher = (request) => request.replace(new RegExp(`${keys.write_key}.*?${vector.salt}`), "");
  assert.equal(withoutVoucher(toHex(Buffer.concat(signer.encode([signed, { ...signed, statement: upper }])))), withoutVoucher(vector.request));
  const keyless = { ...upper, part: { ...upper.part, operations: operations.map((o) => ({ ...o, key: new Uint8Array() })) } };
  assert.deepEqual(signer.encode([signed, { ...signed, statement: upper }], true), signer.encode([signed, { ...signed, statement: keyless }]));
});

test("a bad transaction is rejected before anything is sent", async (t) => {
  let requests = 0;
  const { publisher } = await scripted(t, (log) => ++requests && seal(log));
  const [writes, absent] = [puts("a"), { key: "z", ifAbsent: true }];
  for (const transaction of [
    {}, { writes: [] }, { writes: [], checks: [absent] }, { writes: puts("a", "z", "a") }, { writes, check: [absent] }, { writes, checks: absent },
    { writes, checks: [absent, absent] }, { writes, checks: [{ key: "z" }] }, { writes, checks: [{ key: "z", ifValueHash: undefined }] },
    { writes, checks: [{ ...absent, value: "" }] }, { writes, retryOf: "1" }, { writes: [{ ...writes[0], retryOf: "0".repeat(48) }] },
    { writes: [{ ...writes[0], ifAbsent: true }], checks: [{ key: "a", ifValueHash: sha256("") }] },
    { writes: puts(...Array.from({ length: 128 }, (_, i) => `${i}`)), checks: [absent] },
    { writes: ["a", "b"].map((key) => ({ key, value: new Uint8Array(2 ** 20) })) },
  ]) {
    await assert.rejects(publisher.commit(transaction), RangeError);
  }
  assert.equal(requests, 0);
});

/** Serves two shards, whose primaries give one verdict for each attempt and repeat the last, or ask a function. Their decisions come true. One with neither has no node. */
async function twoShards(t, lower, upper, epochs) {
  const [log, ids] = [new TestLog().seal(epochs), new Set()];
  const primaries = await Promise.all([lower, upper].map((script) => servePrimary(t, async ({ epoch, nonce, count }) => {
    ids.add(epoch.toString(16).padStart(16, "0") + nonce);
    const verdict = await (typeof script === "function" ? script(count) : script.length > 1 ? script.shift() : script[0]);
    return verdict.outcome === "sealed" || verdict.reason === "condition_failed" ? { ...verdict, log } : verdict;
  })));
  const seed = await serve((url) => (url.pathname !== "/v1/map" ? log.answer(url) : { body: {
    version: 1, nodes: primaries.map((primary, id) => ({ id, url: seed.url, write_url: primary.url })),
    routes: ["", "6d"].map((lo, id) => ({ lo_hex: lo, ...([lower, upper][id] ? { primary: id, members: [id] } : { primary: 9, members: [] }) })),
  } }));
  t.after(seed.close);
  return { log, config: configOf(log, [seed.url]), ids };
}

test("a retry names the first epoch in which a condition failed", { concurrency: true }, async (t) => {
  const [timedOut, noQuorum] = [{ outcome: "unknown", reason: "timed_out" }, { outcome: "refused", reason: "no_quorum" }];
  const [failed, writes] = [{ outcome: "refused", reason: "condition_failed" }, puts("a", "z").map((w) => ({ ...w, ifAbsent: true }))];
  // The upper shard records its failure in epoch 6. The lower one has done so in an epoch, or not at all.
  await Promise.all([
    [[timedOut, noQuorum, failed], 5, [0, 1], ["condition_failed", 5]],
    [[noQuorum], 7, [0, 1], ["condition_failed", 6]],
    [[timedOut, { outcome: "refused", reason: "conflict" }], undefined, [0, 1], ["condition_failed", 6]],
    [[noQuorum], 5, [1], ["no_quorum", undefined]],
    [undefined, 5, [1], ["not_primary", undefined]],
  ].map(([lower, failedIn, provenShards, want], i) => t.test(`${i}: ${want}`, async (t) => {
    const { log, config } = await twoShards(t, lower, [failed], 5);
    const [earlier, retryOf] = [await servePrimary(t, ({ writes: [part] }) => {
      for (const epoch of [5, 6, 7]) {
        const key = epoch === 6 ? "z" : epoch === failedIn ? "a" : undefined;
        if (key) log.decide([{ ...part, keys: [key] }], failed);
        else log.seal(1);
      }
      first.close();
    }), "7".padStart(48, "0")];
    const first = await publisherOf(t, configOf(log, [await serveShards(t, log, [earlier])]));
    await first.commit({ writes, retryOf });
    log.provenShards = provenShards;
    const { outcome, reason, epoch } = await (await publisherOf(t, config)).commit({ writes, retryOf });
    assert.deepEqual([outcome, reason, epoch], ["refused", ...want]);
  })));
});

test("the attempts at two shards end in one outcome", async (t) => {
  const refused = (reason) => ({ outcome: "refused", reason });
  const [sealed, timedOut, conflict] = [{ outcome: "sealed", epoch: 1 }, { outcome: "unknown", reason: "timed_out" }, refused("conflict")];
  await Promise.all([
    [[timedOut], [refused("no_quorum"), sealed], ["sealed", undefined]],
    [[timedOut], [{ ...refused("condition_failed"), epoch: 1 }], ["refused", "condition_failed"]],
    [[conflict, sealed], [conflict, sealed], ["sealed", undefined]],
    [[conflict], [conflict], ["refused", "conflict"]],
    [[conflict], [refused("no_quorum")], ["refused", "no_quorum"]],
    [[timedOut, conflict], [refused("no_quorum")], ["refused", "no_quorum"]],
    [[refused("forbidden")], [conflict], ["refused", "forbidden"]],
    [[refused("forbidden"), sealed], [conflict], ["sealed", undefined]],
  ].map(([lower, upper, want], i) => t.test(`${i}: ${want}`, async (t) => {
    // The patience runs only once the lower shard has given its last verdict, however slow the machine is.
    let [frozenAt, lostMs] = [performance.now(), 0];
    const now = performance.now.bind(performance);
    t.mock.method(performance, "now", () => frozenAt ?? now() - lostMs);
    const next = () => {
      if (lower.length > 1) return lower.shift();
      if (frozenAt) [frozenAt, lostMs] = [undefined, now() - frozenAt];
      return lower[0];
    };
    const { config, ids } = await twoShards(t, next, upper, 2);
    const publisher = await publisherOf(t, config, { patienceMs: want[0] === "sealed" ? 60_000 : 500 });
    const result = await publisher.commit({ writes: puts("z", "a", "b") });
    assert.deepEqual([ended(result), [...ids]], [want, [result.id.slice(0, 48)]]);
  })));
});

test("a part that has waited long still gets time for a failover", async (t) => {
  let requests = 0;
  const treat = (log) => (++requests > 1 ? seal(log) : sleep(500, { outcome: "refused", reason: "not_primary" }));
  const { publisher } = await scripted(t, treat, { patienceMs: 400 });
  assert.equal((await publisher.commit({ writes: puts("a") })).outcome, "sealed");
});

test("a part outlasts another shard's change of primary", async (t) => {
  let [skippedMs, attempts, moved] = [0, [0, 0]];
  const [now, resent] = [performance.now.bind(performance), new Promise((resolve) => (moved = resolve))];
  t.mock.method(performance, "now", () => now() + skippedMs);
  const sealed = { outcome: "sealed", epoch: 1 };
  const lower = () => (++attempts[0] > 1 ? sealed : resent.then(() => ({ outcome: "refused", reason: "conflict" })));
  const upper = () => {
    if (++attempts[1] > 1) moved();
    else skippedMs += 2e6;
    return { outcome: "refused", reason: attempts[1] > 1 ? "conflict" : "not_primary" };
  };
  const publisher = await publisherOf(t, (await twoShards(t, lower, upper, 2)).config, { patienceMs: 1e6 });
  assert.equal((await publisher.commit({ writes: puts("a", "z") })).outcome, "sealed");
});

test("a change of primary gives a transaction no more time than doubt does", async (t) => {
  let [skippedMs, attempts] = [0, 0];
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + skippedMs);
  const { publisher } = await scripted(t, () => {
    skippedMs += 8e6;
    return ++attempts === 1 ? { outcome: "refused", reason: "not_primary" } : { outcome: "unknown", reason: "timed_out" };
  }, { patienceMs: 1e7 });
  assert.deepEqual([(await publisher.commit({ writes: puts("a") })).outcome, attempts], ["refused", 4]);
});

test("an attempt that outlasts the patience shortens the wait for an appeal", async (t) => {
  let [skippedMs, abandoned] = [0, false];
  const [log, now] = [new TestLog().seal(2), performance.now.bind(performance)];
  t.mock.method(performance, "now", () => now() + skippedMs);
  const primary = await servePrimary(t, () => ((skippedMs += 60_000), { outcome: "unknown", reason: "timed_out" }));
  const backup = await servePrimary(t, (_, response) => void response.on("close", () => (abandoned = true)));
  const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]));
  const { outcome } = await publisher.commit({ writes: puts("a") });
  await sleep(100);
  assert.deepEqual([outcome, abandoned], ["refused", false]);
});

test("a conflict earns no later deadline until every part has had an answer", async (t) => {
  const [log, deadlines, conflict] = [new TestLog().seal(2), new Set(), { outcome: "refused", reason: "conflict" }];
  const lower = await servePrimary(t, ({ deadline }) => deadlines.add(deadline) && conflict);
  // The publisher counts a beat in this time.
  const upper = await servePrimary(t, () => sleep(3500).then(() => seal(log)));
  const seed = await serve((url) => (url.pathname !== "/v1/map" ? log.answer(url) : { body: {
    version: 1, nodes: [lower, upper].map(({ url }, id) => ({ id, write_url: url })), routes: ["", "6d"].map((lo, id) => ({ lo_hex: lo, primary: id, members: [id] })),
  } }));
  t.after(seed.close);
  const { outcome } = await (await publisherOf(t, configOf(log, [seed.url]), { patienceMs: 60_000 })).commit({ writes: puts("a", "z") });
  assert.deepEqual([outcome, deadlines.size], ["sealed", 1]);
});

test("a refusal of a wide transaction says why", async (t) => {
  const { publisher } = await scripted(t, () => ({ outcome: "refused", reason: "bad_input" }), { patienceMs: 0 });
  const keys = Array.from({ length: 128 }, (_, i) => String(i).padStart(1024, "0"));
  assert.match((await publisher.commit({ writes: puts(...keys) })).detail, /memory/);
  assert.equal((await publisher.commit({ writes: puts("a") })).detail, undefined);
});

test("transactions wait whole while many bytes await their answers", async (t) => {
  let [waiting, most] = [0, 0];
  const { publisher } = await scripted(t, async (log, _, { count }) => {
    most = Math.max(most, (waiting += count));
    await sleep(300);
    waiting -= count;
    return seal(log);
  });
  const results = await Promise.all(Array.from({ length: 10 }, () => publisher.commit({ writes: [{ key: "a", value: new Uint8Array(2 ** 20) }] })));
  assert.deepEqual([results.filter((r) => r.outcome !== "sealed"), most <= 4], [[], true]);
});

test("large transactions that wait hold up no small one", async (t) => {
  let [stalled, release] = [true];
  const released = new Promise((resolve) => (release = resolve));
  const { publisher } = await scripted(t, async (log) => {
    if (stalled) await released;
    return seal(log);
  });
  const large = Array.from({ length: 10 }, () => publisher.commit({ writes: [{ key: "a", value: new Uint8Array(2 ** 20) }] }));
  await sleep(1000);
  stalled = false;
  const small = await Promise.race([publisher.commit({ writes: puts("b") }), sleep(8000, undefined, { ref: false })]);
  release();
  await Promise.all(large);
  assert.equal(small?.outcome, "sealed");
});

test("large transactions that wait for a dead shard hold up no other large one", { concurrency: true }, async (t) => {
  await Promise.all(["silent", "refusing"].map((fault) => t.test(fault, async (t) => {
    const never = new Promise(() => undefined);
    let [stranding, held] = [true, 0];
    // It has credit for eight parts.
    const lower = (count) => ((held += count) > 8 || stranding ? never : { outcome: "sealed", epoch: 1 });
    const { config } = await twoShards(t, lower, [fault === "silent" ? never : { outcome: "refused", reason: "no_quorum" }], 2);
    const [publisher, value] = [await publisherOf(t, config), new Uint8Array(2 ** 20)];
    const stranded = Array.from({ length: 12 }, () => publisher.commit({ writes: [{ key: "a", value }, ...puts("z")] }));
    while (held < 4) await sleep(50);
    await sleep(1000);
    stranding = false;
    const other = await Promise.race([publisher.commit({ writes: [{ key: "b", value }] }), sleep(15_000, undefined, { ref: false })]);
    publisher.close();
    await Promise.allSettled(stranded);
    assert.equal(other?.outcome, "sealed");
  })));
});

test("on a real cluster", async (t) => {
  const cluster = await startCluster();
  t.after(() => cluster.stop());
  const { config } = await cluster.command(["issue", "publisher", "js", "--prefix=0", "--prefix=a", "--prefix=z", "--out", join(cluster.folder, "js")]);
  const publisher = await publisherOf(t, JSON.parse(readFileSync(config, "utf8")));
  const valuesAt = async (keys, epoch) => (await publisher.client.getMany(keys, { epoch })).answers.map(({ value }) => value && text(value));

  await t.test("a publish appears in one root, and only once", async () => {
    await cluster.load([{ key: "0/draft", value: "soon" }, { key: "owner", value: "ann" }]);
    const publish = {
      writes: [{ key: "z/release", value: "1.3" }, { key: "0/draft", delete: true }, { key: "a/latest", value: "" }],
      checks: [{ key: "owner", ifValueHash: sha256("ann") }, { key: "z/release", ifAbsent: true }],
    };
    const [result, keys] = [await publisher.commit(publish), publish.writes.map(({ key }) => key)];
    assert.equal(result.outcome, "sealed");
    assert.deepEqual(await valuesAt(keys, result.epoch - 1), [undefined, "soon", undefined]);
    assert.deepEqual(await valuesAt(keys, result.epoch), ["1.3", undefined, ""]);
    const receipt = join(cluster.folder, "receipt");
    writeFileSync(receipt, (await publisher.client.getMany(keys, { epoch: result.epoch })).receipt());
    assert.equal((await cluster.command(["verify", receipt])).epoch, result.epoch);
    assert.deepEqual(await publisher.commit({ ...publish, retryOf: result.id }), result);
    assert.deepEqual(ended(await publisher.commit(publish)), ["refused", "condition_failed"]);
    assert.deepEqual(ended(await publisher.commit({ writes: puts("a/never", "owner") })), ["refused", "forbidden"]);
    assert.equal((await publisher.client.get("a/never")).present, false);
  });

  await t.test("many transactions, while a primary dies", async () => {
    const map = await (await fetch(`${cluster.urls[0]}/v1/map`)).json();
    const leader = map.nodes.find((node) => node.id === map.routes.findLast((route) => route.lo_hex <= "61").primary);
    const lists = Array.from({ length: 200 }, (_, i) => Array.from({ length: i === 0 ? 128 : 3 }, (_, j) => `${"0az"[j % 3]}/${i}/${j}`));
    const committing = Promise.all(lists.map((keys) => publisher.commit({ writes: puts(...keys) })));
    process.kill(cluster.nodes.find((node) => node.name === leader.name).pid, "SIGKILL");
    const results = await committing;
    assert.deepEqual(results.filter((r) => r.outcome !== "sealed"), []);
    for (const [i, keys] of lists.slice(0, 20).entries()) {
      assert.deepEqual(await valuesAt(keys, results[i].epoch), keys);
      assert.deepEqual(await valuesAt(keys, results[i].epoch - 1), keys.map(() => undefined));
    }
  });
});
