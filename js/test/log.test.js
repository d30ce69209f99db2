// The client against nodes and sealers that misbehave.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkConsistency, Client, ForkError, NoAnswerError, Verifier } from "shardroot";
import { TestLog } from "./support/log.js";
import { serve } from "./support/server.js";
import { simulate } from "./support/simulation.js";

const clientOf = (log, nodes, options) => Client.create({ registryKey: log.registryKey, nodes, ...options });

async function failuresOf(promise) {
  const error = await promise.then(() => assert.fail("the call succeeded"), (e) => e);
  assert.ok(error instanceof NoAnswerError, error);
  return error.failures.map((failure) => failure.error.name);
}

async function serveFor(t, answer) {
  const server = await serve(answer);
  t.after(server.close);
  return server.url;
}

test("every size of log is consistent with every smaller one, and with no other", async () => {
  const log = new TestLog();
  const verifier = await Verifier.create(log.registryKey);
  const checkpoints = Array.from({ length: 34 }, () => verifier.checkSignedRoot(log.seal(1).signedRoot()).checkpoint);
  for (const newer of checkpoints) {
    for (const older of checkpoints.slice(0, newer.size)) {
      const proof = log.consistency(older.size, newer.size);
      checkConsistency(older, newer, proof);
      assert.throws(() => checkConsistency({ ...older, hash: new Uint8Array(32) }, newer, proof));
      assert.throws(() => checkConsistency(older, newer, [...proof, newer.hash]));
    }
  }
});

test("it follows the log and the sealers from any older root", async (t) => {
  const log = new TestLog();
  const olderRoots = [1, 1, 3, 3].map((epochs) => log.seal(epochs).signedRoot());
  log.replaceSealers().seal(5).replaceSealers().seal(30);
  const nodes = [await log.serve(t)];
  for (const signedRoot of olderRoots) {
    const client = await clientOf(log, nodes, { signedRoot });
    const { fingerprint } = client.verifier;
    assert.equal((await client.root()).epoch, 42);
    assert.deepEqual(Buffer.from((await client.root({ epoch: 3 })).root), log.headers[3].root);
    assert.ok(client.verifier.registryKey.length > log.registryKey.length);
    assert.equal(client.verifier.fingerprint, fingerprint);
  }
});

test("the only node with an epoch need not know the newest checkpoint", async (t) => {
  const log = new TestLog().seal(4);
  const old = log.signedRoot();
  const signedRoot = log.seal(3).signedRoot();
  const refusal = { status: 503, body: { error: "unavailable", message: "" } };
  const cutOff = await serveFor(t, (url) => (url.pathname === "/v1/root" ? { body: { signed_root: Buffer.from(old).toString("base64") } } : refusal));
  const proof = log.consistency(4, 7).map((hash) => Buffer.from(hash).toString("hex"));
  const other = await serveFor(t, (url) => (url.pathname === "/v1/consistency" ? { body: { consistency: proof } } : refusal));
  assert.equal((await (await clientOf(log, [cutOff, other], { signedRoot })).root({ epoch: 3 })).epoch, 3);
});

test("stored state refuses retired sealers", async (t) => {
  const log = new TestLog().seal(4);
  const retired = log.fork().seal(20);
  const first = await clientOf(log, [await log.replaceSealers().seal(2).serve(t)]);
  await first.root();
  const nodes = [await retired.serve(t)];
  const { registryKey } = JSON.parse(JSON.stringify(first.state));
  await assert.rejects((await Client.create({ registryKey, nodes })).root(), /a sealer's signature is wrong/);
  assert.equal((await (await clientOf(log, nodes)).root()).epoch, 23, "a client with the founding key cannot tell");
});

test("a rewritten log is refused, and an honest node is used", async (t) => {
  simulate(t);
  const log = new TestLog().seal(4);
  const [longer, shorter] = [log.fork().seal(9), log.fork().seal(1)];
  const signedRoot = log.seal(3).signedRoot();
  const liars = [await longer.serve(t), await shorter.serve(t)];
  assert.deepEqual(await failuresOf((await clientOf(log, liars, { signedRoot })).root()), ["VerificationError", "VerificationError"]);

  const caught = [];
  const onBadAnswer = ({ node }) => caught.push(node);
  const client = await clientOf(log, [...liars, await log.seal(1).serve(t)], { signedRoot, onBadAnswer });
  assert.equal((await client.root()).epoch, 7);
  await client.root();
  assert.deepEqual(caught, liars, "each liar is asked once, and then goes to the back");
});

test("two signed logs of one size are a ForkError with the evidence", async (t) => {
  simulate(t);
  const log = new TestLog().seal(4);
  const other = log.fork().seal(2);
  const client = await clientOf(log, [await other.serve(t), await log.serve(t)], { signedRoot: log.seal(2).signedRoot() });
  const error = await client.root().catch((e) => e);
  assert.ok(error instanceof ForkError);
  assert.deepEqual(error.signedRoots.map((root) => Buffer.from(root)), [log.signedRoot(), other.signedRoot()]);
});

test("calls at the same time cannot accept both sides of a fork", async (t) => {
  simulate(t);
  const log = new TestLog().seal(4);
  const signedRoot = log.signedRoot();
  const sides = [await log.fork().seal(2).serve(t), await log.fork().seal(3).serve(t)];
  let turn = 0;
  const twoFaced = await serveFor(t, async (url) => ({ body: await (await fetch(sides[turn++ % 2] + url.pathname + url.search)).text() }));
  const client = await clientOf(log, [twoFaced], { signedRoot });
  const results = await Promise.allSettled([client.root(), client.root()]);
  assert.deepEqual(results.map((r) => r.status).sort(), ["fulfilled", "rejected"]);
});

test("a stale root is not the latest", async (t) => {
  const log = new TestLog().seal(3, Date.now() - 600_000);
  const stopped = [await log.fork().serve(t)];
  assert.deepEqual(await failuresOf((await clientOf(log, stopped)).root()), ["StaleRootError"]);
  assert.equal((await (await clientOf(log, stopped)).root({ epoch: 2 })).epoch, 2);

  const lenient = { maxRootAgeMs: Infinity };
  assert.equal((await (await clientOf(log, stopped, lenient)).root()).epoch, 2);
  assert.deepEqual(await failuresOf((await clientOf(log, stopped, lenient)).root({ minEpoch: 3 })), ["StaleRootError"]);

  const signedRoot = log.seal(2).signedRoot();
  const oldEpoch = await serveFor(t, () => ({ body: { signed_root: log.signedRoot(3).toString("base64") } }));
  assert.deepEqual(await failuresOf((await clientOf(log, [oldEpoch], { signedRoot })).root()), ["StaleRootError"]);
  assert.deepEqual(await failuresOf((await clientOf(log, [oldEpoch])).root({ epoch: 4 })), ["VerificationError"]);
});

test("broken nodes are passed over", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const honest = await log.serve(t);
  const broken = await Promise.all(
    [
      () => ({ body: "<html>" }),
      () => ({ body: "null" }),
      () => ({ body: { signed_root: "not base64" } }),
      () => ({ body: { signed_root: log.signedRoot().toString("base64"), consistency: [7] } }),
      () => ({ status: 502, body: "<html>" }),
      () => ({ status: 307, headers: { Location: `${honest}/v1/root` }, body: "" }),
    ].map((answer) => serveFor(t, answer)),
  );
  const names = ["ProxyError", "ProxyError", "VerificationError", "VerificationError", "ProxyError", "ProxyError"];
  assert.deepEqual(await failuresOf((await clientOf(log, broken)).root()), names);
  assert.equal((await (await clientOf(log, [...broken, honest])).root()).epoch, 1);
});

test("a reply is bounded in size and time, and a call can be cancelled", async (t) => {
  const log = new TestLog().seal(1);
  const huge = await serveFor(t, () => ({ body: Buffer.alloc(65 << 20, " ") }));
  await assert.rejects((await clientOf(log, [huge], { timeoutMs: Infinity })).root(), /too large/);
  const silent = await serveFor(t, () => new Promise(() => {}));
  await assert.rejects((await clientOf(log, [silent], { timeoutMs: 50 })).root(), /no reply within 50 ms/);
  const caller = new AbortController();
  const call = (await clientOf(log, [silent])).root({ signal: caller.signal });
  setTimeout(() => caller.abort(new Error("given up")), 50);
  await assert.rejects(call, { message: "given up" });
});

test("referrals are followed within a limit, and only if allowed", async (t) => {
  simulate(t);
  const log = new TestLog().seal(2);
  const honest = await log.serve(t);
  const referTo = (urls) => serveFor(t, () => ({ status: 421, body: { error: "not_held", message: "", nodes: urls.map((url) => ({ url })) } }));
  const pointer = await referTo(["not a URL", `${honest}/some/other/path`]);
  assert.equal((await (await clientOf(log, [pointer])).root()).epoch, 1);
  assert.deepEqual(await failuresOf((await clientOf(log, [pointer], { allowReferral: () => false })).root()), ["RefusedError"]);

  const maze = await referTo(await Promise.all(Array.from({ length: 20 }, () => referTo([]))));
  assert.equal((await failuresOf((await clientOf(log, [maze])).root())).length, 7);
  assert.equal((await (await clientOf(log, [maze, pointer])).root()).epoch, 1);
});

test("a bad question is refused before any request", async (t) => {
  const log = new TestLog();
  let requests = 0;
  const client = await clientOf(log, [await serveFor(t, () => ({ body: ++requests }))]);
  for (const call of [
    () => client.get(""),
    () => client.get("k".repeat(1025)),
    () => client.get("\ud800"),
    () => client.get("k", { epoch: -1 }),
    () => client.root({ epoch: 1, minEpoch: 1 }),
    () => client.range({ start: "b", end: "a" }),
    () => client.range({ prefix: "a", start: "b" }),
    () => client.range({ limit: 1.5 }),
    () => clientOf(log, []),
    () => clientOf(log, ["node:7400"]),
  ]) {
    await assert.rejects(call, RangeError);
  }
  assert.equal(requests, 0);
});
