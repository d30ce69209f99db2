// No call fails while one honest seed can lead to an answer. The Go client has the same cases, in routing_test.go.

import assert from "node:assert/strict";
import dns from "node:dns";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import { Client } from "shardroot";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, scripted, seal, servePrimary, serveSeed } from "./support/primary.js";
import { newWitness, serve } from "./support/server.js";
import { simulate, sleep } from "./support/simulation.js";

const clientOf = (log, nodes, options) => Client.create({ registryKey: log.registryKey, nodes, ...options });
const refusal = (error, urls = [], status = 421) => ({ status, body: { error, message: "", nodes: urls.map((url) => ({ url })) } });

async function serveFor(t, answer) {
  const server = await serve(answer);
  t.after(server.close);
  return server.url;
}

test("a liar does not use up an honest seed's turn", async (t) => {
  const log = new TestLog().seal(2);
  const referTo = (urls) => serveFor(t, () => refusal("not_held", urls));
  const honest = await referTo([await log.serve(t)]);
  const liar = await referTo([...(await Promise.all(Array.from({ length: 5 }, () => referTo([])))), honest]);
  assert.equal((await (await clientOf(log, [liar, honest])).root()).epoch, 1);
});

test("a seed that only refuses goes to the back, and a refusal that may pass is tried again", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  let [asked, recovering] = [0, 2];
  const cutOff = await serveFor(t, () => ++asked && refusal("future_epoch", [], 425));
  const client = await clientOf(log, [cutOff, await log.serve(t)]);
  for (let i = 0; i < 3; i++) await client.root();
  assert.equal(asked, 1);
  const starting = await serveFor(t, (url) => (recovering-- > 0 ? refusal("recovering", [], 503) : log.answer(url)));
  assert.equal((await (await clientOf(log, [starting])).root()).epoch, 1);
});

test("a lone reader after a power cut asks each seed about once, and a crowd's searches are a second apart", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  t.mock.method(Math, "random", () => 0.5); // The crowd's pauses are then equal.
  let [atSeeds, reply] = [0, undefined];
  const holders = await Promise.all([0, 1, 2].map(() => serveFor(t, () => refusal("recovering", holders, 503))));
  const seeds = await Promise.all(Array.from({ length: 10 }, () => serveFor(t, () => ++atSeeds && reply)));
  const requestsOf = async (client, calls) => {
    atSeeds = 0;
    await Promise.all(Array.from({ length: calls }, () => assert.rejects(client.root(), /recovering/)));
    return atSeeds;
  };
  reply = refusal("recovering", [], 503);
  const starting = await requestsOf(await clientOf(log, seeds), 1);
  reply = refusal("not_held", holders);
  const client = await clientOf(log, seeds);
  t.mock.method(client.nodes.retries, "take", () => 1); // As if its other reads earned all the retries that it could want.
  const [lone, crowd] = [await requestsOf(client, 1), await requestsOf(client, 20)];
  t.diagnostic(`the seeds got ${starting}, ${lone} and ${crowd} requests`);
  assert.ok(starting <= 6 * 3 + 10 && lone <= 1 + 10 && crowd <= 20 + 10);
});

test("a root's signatures are checked in slices, and once for all the replies that bring it", async (t) => {
  const log = new TestLog().seal(2);
  const client = await clientOf(log, [await serveFor(t, (url) => log.answer(url))]);
  const [checks, { rootSteps }] = [[], client.verifier];
  client.verifier.rootSteps = function* (...args) {
    const steps = rootSteps.apply(this, args);
    for (let step = steps.next(), n = checks.push(0) - 1; ; step = steps.next(), checks[n]++) {
      if (step.done) return step.value;
      yield;
    }
  };
  const signedRoot = Buffer.from(log.signedRoot());
  const roots = await Promise.all([0, 1, 2].map(() => client.log.rootOf(undefined, { epoch: 1, signedRoot, consistency: [] })));
  assert.deepEqual([roots.map(({ header }) => header.epoch), checks.length, checks[0] > 30], [[1, 1, 1], 1, true]);
});

test("a reply is bounded by what its path can hold, before it is parsed", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const [root, keys] = [(client) => client.root(), (client) => client.getMany(["k"])];
  const head = [1, 1, 0, 0];
  for (const [call, path, lie, want] of [
    [root, "/v1/root", { body: { padding: "x".repeat(5 << 20) } }, /too large/],
    [root, "/v1/root", { body: { signed_root: "", consistency: Array(20_000).fill("") } }, /too many values/],
    [root, "/v1/root", { body: { epoch: 1, padding: '\\",[{'.repeat(20_000) } }, /signed_root is malformed/],
    [root, "/v1/root", refusal("not_held", Array(20_000).fill("")), /status 421, and not from/],
    [keys, "/v1/keys", { body: Buffer.from([...head, 0xff, 0x7f]) }, /the number of hashes/],
    [keys, "/v1/keys", { body: Buffer.from([...head, 0, 2]) }, /the number of parts/],
  ]) {
    const liar = await serveFor(t, (url) => (url.pathname === path ? lie : log.answer(url)));
    await assert.rejects(call(await clientOf(log, [liar])), want);
  }
});

test("a first write waits for nodes that are starting", async (t) => {
  const log = new TestLog().seal(2);
  const seed = await serveSeed(t, () => log, (await servePrimary(t, () => seal(log))).url);
  let recovering = 2;
  const starting = await serveFor(t, async (url) => (recovering-- > 0 ? refusal("recovering", [], 503) : { body: await (await fetch(seed + url.pathname + url.search)).text() }));
  assert.equal((await (await publisherOf(t, configOf(log, [starting]))).put("k", "v")).outcome, "sealed");
});

test("a referral in reply to a POST is followed", async (t) => {
  const log = new TestLog().seal(2);
  let reached = 0;
  const holder = await serveFor(t, () => ++reached && refusal("outside_window", [], 410));
  const seed = await serveFor(t, async (url, request) => (url.pathname === "/v1/keys" ? (await buffer(request)) && refusal("not_held", [holder]) : log.answer(url)));
  await assert.rejects((await clientOf(log, [seed])).getMany(["k"]), /outside_window/);
  assert.ok(reached);
});

test("a front's caches may answer the first attempt, and no other", async (t) => {
  const log = new TestLog().seal(2);
  const headers = [];
  t.mock.method(globalThis, "setInterval", () => undefined); // No request is found silent, however slow the machine.
  const front = await serveFor(t, (url, request) => (headers.push(request.headers["cache-control"]) === 1 ? { body: "{}" } : log.answer(url)));
  await (await clientOf(log, undefined, { front })).root();
  assert.deepEqual(headers, [undefined, "no-cache"]);
});

test("a front that gives a whole round to a node that is cut off is asked again", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  let cutOff = 3;
  const front = await serveFor(t, (url) => (cutOff-- > 0 ? refusal("future_epoch", [], 425) : log.answer(url)));
  assert.equal((await (await clientOf(log, undefined, { front })).root()).epoch, 1);
});

test("a front that gives a whole round to a node that is down or lies is asked again", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const faults = [() => ({ status: 502, body: "" }), (request) => (request.socket.destroy(), { body: "" }), () => refusal("unavailable", [], 503), () => refusal("stale", [], 503), () => ({ body: "{}" })];
  for (const fault of faults) {
    let faulty = 3;
    const front = await serveFor(t, (url, request) => (faulty-- > 0 ? fault(request) : log.answer(url)));
    assert.equal((await (await clientOf(log, undefined, { front })).root()).epoch, 1);
  }
});

test("relays that each have one witness serve together, and stored state needs none", async (t) => {
  const log = new TestLog().seal(3);
  const signedRoot = log.signedRoot();
  const witnesses = [newWitness("x.example"), newWitness("y.example")];
  // Each also has a false cosignature of the other witness.
  const relays = await Promise.all([0, 1].map((i) =>
    serveFor(t, () => ({ body: log.signedRoot(2, (text) => [witnesses[1 - i].cosign("other"), witnesses[i].cosign(text)]) }))));
  const client = await clientOf(log, [await log.serve(t)], { signedRoot, witnesses: { keys: witnesses.map((w) => w.key), relays } });
  assert.equal((await client.root()).epoch, 2);
});

test("a relay whose witness has failed is asked again, also beside a silent one", async (t) => {
  simulate(t);
  const [log, witness] = [new TestLog().seal(2), newWitness("x.example")];
  let refusals = 5;
  const sound = await serveFor(t, () => (refusals-- > 0 ? refusal("unavailable", [], 503) : { body: log.signedRoot(1, (text) => [witness.cosign(text)]) }));
  const relays = [await serveFor(t, () => new Promise(() => {})), sound];
  assert.equal((await (await clientOf(log, [await log.serve(t)], { witnesses: { keys: [witness.key], relays } })).root()).epoch, 1);
});

test("relays are searched for a checkpoint that all have", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const past = Array.from({ length: 10 }, (_, i) => (i === 0 ? log : log.seal(1)).fork());
  const witnesses = [newWitness("x.example"), newWitness("y.example")];
  let roundTripMs;
  const relays = await Promise.all([[2, 4, 6, 8, 10, 11], [3, 5, 7, 9, 10]].map((sizes, i) => serveFor(t, async (_, request) => {
    const [, least, need] = await buffer(request);
    await sleep(roundTripMs);
    const size = need === 1 && sizes.find((size) => size >= least);
    return size ? { body: past[size - 2].signedRoot(size - 1, (text) => [witnesses[i].cosign(text)]) } : refusal("unavailable", [], 503);
  })));
  const node = await serveFor(t, (url) => (url.pathname === "/v1/root" ? past[0] : log).answer(url));
  for (roundTripMs of [1, 400]) assert.equal((await (await clientOf(log, [node], { witnesses: { keys: witnesses.map((w) => w.key), relays } })).root()).epoch, 1);
});

test("a fast witness hides no slow one", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const older = log.fork();
  log.seal(1);
  const [fast, slow, other] = ["x", "y", "z"].map((name) => newWitness(`${name}.example`));
  const relays = [
    await serveFor(t, () => ({ body: older.signedRoot(1, (text) => [other.cosign(text)]) })),
    await serveFor(t, async (_, request) => {
      const asked = await buffer(request);
      if (asked[1] > 3 || asked[2] > 1) return refusal("future_epoch", [], 503);
      const wantsFast = asked.includes(fast.key.split("+")[1], 0, "hex");
      return { body: wantsFast ? log.signedRoot(2, (text) => [fast.cosign(text)]) : older.signedRoot(1, (text) => [fast.cosign(text), slow.cosign(text)]) };
    }),
  ];
  const client = await clientOf(log, [await older.serve(t)], { witnesses: { keys: [fast, slow, other].map((w) => w.key), relays } });
  assert.equal((await client.root()).epoch, 1);
});

test("a far reader asks again for all cosignatures", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const past = Array.from({ length: 10 }, (_, i) => (i === 0 ? log : log.seal(1)).fork());
  const witnesses = [newWitness("x.example"), newWitness("y.example")];
  let singles = 0;
  const far = await serveFor(t, async (_, request) => {
    const [, size, need] = await buffer(request);
    if (need === 1) singles++;
    await new Promise((resolve) => setTimeout(resolve, 300));
    return singles > 0 && past[size - 2] ? { body: past[size - 2].signedRoot(size - 1, (text) => witnesses.slice(0, need).map((w) => w.cosign(text))) } : refusal("unavailable", [], 503);
  });
  const relays = [far, await serveFor(t, () => new Promise(() => {}))];
  const node = await serveFor(t, (url) => (url.pathname === "/v1/root" ? past[0] : log).answer(url));
  await (await clientOf(log, [node], { witnesses: { keys: witnesses.map((w) => w.key), relays } })).root();
  assert.ok(singles < past.length, "it asked for single cosignatures until the relay had no more");
});

test("a relay's failure is not met again for each node", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  let asked = 0;
  const relays = [await serveFor(t, () => ++asked && refusal("bad_input", [], 400))];
  const client = await clientOf(log, [await log.serve(t), await log.serve(t)], { witnesses: { keys: [newWitness("x.example").key], relays } });
  const error = await client.root().catch((e) => e);
  assert.deepEqual([asked, error.failures.map((f) => f.node)], [1, relays]);
});

test("a false or old map from the first seed keeps no write from its primary", async (t) => {
  for (const reason of ["not_primary", "no_quorum", "overloaded"]) {
    const log = new TestLog().seal(2);
    const [wrong, right] = [await servePrimary(t, () => ({ outcome: "refused", reason })), await servePrimary(t, () => seal(log))];
    const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => log, wrong.url), await serveSeed(t, () => log, right.url)]));
    assert.equal((await publisher.put("k", "v")).outcome, "sealed", reason);
  }
});

test("a map in doubt gives way to an older one, unless that is from a seed that is cut off", async (t) => {
  for (const cutOff of [true, false]) {
    const log = new TestLog().seal(2);
    const second = cutOff ? log.fork() : log;
    log.seal(1);
    let [strayed, asked] = [0, 0];
    const newer = await servePrimary(t, () => ({ outcome: "refused", reason: "overloaded" }));
    const older = await servePrimary(t, () => ++strayed && { outcome: "refused", reason: "no_quorum" });
    const seeds = [await serveSeed(t, () => log, newer.url, 2 ** 40), await serveSeed(t, () => second, older.url)];
    const counted = await serveFor(t, async (url) => {
      if (url.pathname === "/v1/map") asked++;
      return { body: await (await fetch(seeds[1] + url.pathname + url.search)).text() };
    });
    const publisher = await publisherOf(t, configOf(log, [seeds[0], counted]), { patienceMs: 0 });
    while (asked < 2) await publisher.put("k", "v");
    assert.equal(strayed === 0, cutOff);
  }
});

test("a front's root does not vouch for another node's map", async (t) => {
  const log = new TestLog().seal(2);
  let [strayed, maps] = [0, 0];
  const newer = await servePrimary(t, () => ({ outcome: "refused", reason: "overloaded" }));
  const older = await servePrimary(t, () => ++strayed && { outcome: "refused", reason: "no_quorum" });
  const seeds = [await serveSeed(t, () => log, newer.url, 2), await serveSeed(t, () => log, older.url)];
  const front = await serveFor(t, async (url) => {
    if (url.pathname === "/v1/map") return { body: await (await fetch(`${seeds[maps++ % 3 ? 1 : 0]}/v1/map`)).text() };
    return url.pathname === "/v1/root" ? { body: { ...log.answer(url).body, map_version: 2 } } : log.answer(url);
  });
  const publisher = await publisherOf(t, { ...configOf(log, []), front }, { patienceMs: 0 });
  while (maps < 4) await publisher.put("k", "v");
  assert.equal(strayed, 0);
});

test("a primary that finishes no handshake is left for its successor", async (t) => {
  const log = new TestLog().seal(2);
  const [paused, right] = [await servePrimary(t, assert.fail), await servePrimary(t, () => seal(log))];
  paused.server.removeAllListeners("connection").on("connection", (socket) => t.after(() => socket.destroy()));
  const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => log, paused.url), await serveSeed(t, () => log, right.url)]));
  assert.equal((await publisher.put("k", "v")).outcome, "sealed");
});

test("a lookup may take longer than a handshake, and connections share it", async (t) => {
  const log = new TestLog().seal(2);
  const { url } = await servePrimary(t, () => seal(log));
  const config = configOf(log, [await serveSeed(t, () => log, url.replace("127.0.0.1", "slow.test"))]);
  const publishers = [await publisherOf(t, config), await publisherOf(t, config)];
  const { lookup } = dns;
  const slow = t.mock.method(dns, "lookup", (_, options, done) => setTimeout(lookup, 4500, "127.0.0.1", options, done));
  const results = await Promise.all(publishers.map((publisher) => publisher.put("k", "v")));
  assert.deepEqual([results.map((r) => r.outcome), slow.mock.callCount()], [["sealed", "sealed"], 1]);
});

test("a lookup that fails after the patience has run out leaves a write one more attempt", async (t) => {
  const patienceMs = 2000;
  const log = new TestLog().seal(2);
  const successor = await servePrimary(t, () => seal(log));
  const seeds = [await serveSeed(t, () => log, "https://dead.test:1"), await serveSeed(t, () => log, successor.url)];
  const silent = t.mock.method(dns, "lookup", (host, _, done) => setTimeout(done, patienceMs + 100, new Error(`getaddrinfo EAI_AGAIN ${host}`)));
  for (const [known, outcome, lookups] of [[seeds, "sealed", 1], [seeds.slice(0, 1), "refused", 2]]) {
    silent.mock.resetCalls();
    const publisher = await publisherOf(t, configOf(log, known), { patienceMs });
    assert.deepEqual([(await publisher.put("k", "v")).outcome, silent.mock.callCount()], [outcome, lookups]);
  }
});

test("a write is not dated by a seed that is cut off, and keeps its id once it has left", async (t) => {
  const log = new TestLog().seal(2, Date.now() - 150_000);
  const cutOff = log.fork();
  log.seal(75);
  const epochs = [];
  const { url } = await servePrimary(t, ({ epoch }) => (epochs.push(epoch) === 1 ? log.seal(5) && { outcome: "refused", reason: "id_too_old" } : seal(log)));
  const publisher = await publisherOf(t, configOf(log, [await serveSeed(t, () => cutOff, url), await serveSeed(t, () => log, url)]));
  assert.deepEqual([(await publisher.put("k", "v")).outcome, epochs], ["sealed", [76, 76]]);
});

test("thousands of calls share a few connections", async (t) => {
  const { publisher, primary } = await scripted(t, seal);
  let connections = 0;
  primary.server.on("connection", () => connections++);
  const results = await Promise.all(Array.from({ length: 1000 }, (_, i) => publisher.put(`k${i}`, "v")));
  assert.deepEqual(results.filter((r) => r.outcome !== "sealed"), []);
  assert.ok(connections <= 32, `${connections} connections`);
});
