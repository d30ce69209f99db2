// What counts as the latest root, and how roots come in. The Go client has the same cases, in latest_test.go and door_test.go.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Verifier } from "shardroot";
import { TestLog } from "./support/log.js";
import { serve, serveWitness } from "./support/server.js";

const clientOf = (log, nodes, options) => Client.create({ registryKey: log.registryKey, nodes, ...options });
const stale = (error) => error.failures.every((f) => f.error.name === "StaleRootError");
const rootReply = (signedRoot) => ({ body: { signed_root: signedRoot.toString("base64") } });

async function serveFor(t, answer) {
  const server = await serve(answer);
  t.after(server.close);
  return server.url;
}

test("retired sealers cannot sign the latest root", async (t) => {
  const log = new TestLog().seal(2);
  const forged = await log.fork().seal(2).serve(t);
  log.seal(2).replaceSealers().seal(1);
  const { registryKey } = (await Verifier.create(log.registryKey)).checkSignedRoot(log.signedRoot()).verifier;
  await assert.rejects((await Client.create({ registryKey, nodes: [forged] })).root(), stale);
  assert.equal((await (await Client.create({ registryKey, nodes: [await log.serve(t)] })).root()).epoch, 4);
});

test("a root that is dated far ahead is not the latest", async (t) => {
  const log = new TestLog().seal(2, Date.now() + 3_600_000);
  const nodes = [await log.serve(t)];
  await assert.rejects((await clientOf(log, nodes)).root(), stale);
  assert.equal((await (await clientOf(log, nodes)).root({ epoch: 1 })).epoch, 1);
  assert.equal((await (await clientOf(log, nodes, { maxRootAgeMs: 7_200_000 })).root()).epoch, 1);
});

test("a root ages from when it was first seen", async (t) => {
  const due = Date.now() + 1000;
  const log = new TestLog().seal(2, due);
  const client = await clientOf(log, [await log.serve(t)], { maxRootAgeMs: 500 });
  await client.root({ epoch: 1 });
  await sleep(Math.max(due - Date.now(), 510));
  await assert.rejects(client.root(), stale);
});

test("what is kept verifies under the founding key, whatever successions a node sends", async (t) => {
  const log = new TestLog().seal(1).replaceSealers().seal(1).replaceSealers().seal(1);
  const honest = await log.serve(t);
  const [first, second] = log.successions;
  const unsigned = { encoded: Buffer.concat([first.terms, Buffer.of(0)]) };
  for (const successions of [[], [first], [unsigned, second]]) {
    let source = honest;
    const node = await serveFor(t, async (url) => ({ body: await (await fetch(source + url.pathname + url.search)).text() }));
    const client = await clientOf(log, [node]);
    await client.root();
    source = await Object.assign(log.seal(1).fork(), { successions }).serve(t);
    const { epoch } = await client.root();
    assert.equal((await Verifier.create(log.registryKey)).checkSignedRoot(Buffer.from(client.state.signedRoot, "base64")).header.epoch, epoch);
  }
});

test("a root that the sealers did not sign is caught before any relay is asked", async (t) => {
  const [log, witness] = [new TestLog().seal(2), await serveWitness("witness.example")];
  witness.close();
  let asked = 0;
  const relays = [await serveFor(t, () => ({ status: 503, body: ++asked }))];
  const liar = await new TestLog().seal(50).serve(t);
  const caught = [];
  const client = await clientOf(log, [liar], { witnesses: { keys: [witness.key], need: 1, relays }, onBadAnswer: ({ node }) => caught.push(node) });
  await assert.rejects(client.root());
  assert.deepEqual([asked, caught], [0, [liar]]);
});

test("a node that stalls on a consistency proof holds up no other call", async (t) => {
  const log = new TestLog().seal(2);
  const signedRoot = log.signedRoot();
  log.seal(1);
  const calls = 5;
  let [stalled, allStalled] = [0, undefined];
  const stalling = new Promise((resolve) => (allStalled = resolve));
  const node = await serveFor(t, ({ pathname }) => {
    if (pathname === "/v1/root") return rootReply(log.signedRoot());
    if (stalled === calls) return { body: { consistency: log.consistency(2, 3).map((h) => h.toString("hex")) } };
    if (++stalled === calls) allStalled("all at once");
    return new Promise(() => {});
  });
  const client = await clientOf(log, [node], { signedRoot, timeoutMs: Infinity });
  const ending = new AbortController();
  const held = Array.from({ length: calls }, () => client.root({ signal: ending.signal }).catch((error) => error.name));
  t.after(() => ending.abort());
  assert.equal(await Promise.race([stalling, sleep(20_000, "one at a time", { ref: false })]), "all at once");
  assert.equal((await client.root()).epoch, 2);
  ending.abort();
  assert.deepEqual(await Promise.all(held), Array(calls).fill("AbortError"));
});
