// The fault cases that the Go client also runs. testdata/faults/README.md explains them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { deflateSync, gzipSync } from "node:zlib";
import { Client, Verifier } from "shardroot";
import { useTurnsAsTime } from "./support/clock.js";
import { REPOSITORY } from "./support/files.js";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, servePrimary, serveShards } from "./support/primary.js";
import { bytesOf, serve, served } from "./support/server.js";
import { simulate } from "./support/simulation.js";

const STATUS = { future_epoch: 425, recovering: 503, stale: 503, wrong_registry: 421 };
const COMPRESS = { gzip: gzipSync, deflate: deflateSync };
const load = (name) => JSON.parse(readFileSync(join(REPOSITORY, "testdata", "faults", name), "utf8"));
const PROXY_REPLIES = load("proxies.json");
const next = (script) => (script.length > 1 ? script.shift() : script[0]);

async function serveFor(t, answer) {
  const server = await serve(answer);
  t.after(server.close);
  return server.url;
}

async function readRoot(t, log, c) {
  let { registryKey } = log;
  if (c.log === "retired") {
    const heirs = log.fork().replaceSealers().seal(1);
    ({ registryKey } = (await Verifier.create(registryKey)).checkSignedRoot(heirs.signedRoot()).verifier);
  }
  if (c.log === "restored") ({ registryKey } = new TestLog());
  // The simulation has no codings.
  if (!c.scripts.flat().some((reply) => reply in COMPRESS)) simulate(t);
  let [requests, lies] = [0, 0];
  const { fingerprint } = await Verifier.create(log.registryKey);
  let outageEnd = c.crowd ? 0 : Infinity;
  const path = c.call === "get" ? "/v1/key" : "/v1/root";
  const serveScript = (script) => serveFor(t, (url, request) => {
    if (performance.now() >= outageEnd || url.pathname !== path) return log.answer(url);
    if (script !== c.holder) requests++;
    const reply = fingerprint.startsWith(url.searchParams.get("registry") ?? "") ? next(script) : "wrong_registry";
    if (reply === "refers") return { status: 421, body: { error: "not_held", message: "", nodes: [{ url: holder }] } };
    if (reply in STATUS) return { status: STATUS[reply], body: { error: reply, message: "", epoch: 4 } };
    if (reply in PROXY_REPLIES) return PROXY_REPLIES[reply];
    const honest = log.answer(url);
    if (reply === "cut") request.socket.destroy();
    if (reply in COMPRESS) return { headers: { "Content-Encoding": reply }, body: COMPRESS[reply](bytesOf(honest.body)) };
    return { garbage: { body: "{}" }, forged: { body: { ...honest.body, signed_root: forge(honest.body.signed_root) } } }[reply] ?? honest;
  });
  const [holder, nodes] = [c.holder && (await serveScript(c.holder)), await Promise.all(c.scripts.map(serveScript))];
  const client = await Client.create({ registryKey, onBadAnswer: () => lies++, ...(c.front ? { front: nodes[0] } : { nodes }) });
  if (c.crowd) {
    await client.root();
    outageEnd = performance.now() + c.outageMs;
  }
  const beganAt = performance.now();
  const outcome = await Promise.all(Array.from({ length: c.crowd ?? 1 }, () => (c.call === "get" ? client.get("a") : client.root()))).then(([root]) => root).then(({ epoch }) => `epoch ${epoch}`, ({ failures: [{ error }] }) =>
    ({ StaleRootError: "stale", VerificationError: "false", RefusedError: error.code })[error.name] ?? (error.message.includes("https://moved.example/") ? "moved" : "no answer"));
  assert.ok(requests <= (c.mostRequests ?? Infinity) && (lies === 0 || c.lies), `there were ${requests} requests, and ${lies} answers were called false`);
  const tookMs = performance.now() - beganAt;
  assert.ok(tookMs >= (c.leastMs ?? 0) && tookMs <= (c.mostMs ?? Infinity), `it took ${tookMs} ms`);
  return outcome;
}

function forge(signedRoot) {
  const bytes = Buffer.from(signedRoot, "base64");
  bytes[bytes.length - 8] ^= 1; // It is in a signature.
  return bytes.toString("base64");
}

async function write(t, log, c) {
  const ids = new Set();
  // On a slow machine the client asks for a newer statement first, and beats pass. The cases do not count their epochs.
  const [beats, passBeats] = [[], log.passBeats.bind(log)];
  log.passBeats = (n) => {
    for (let i = 0; i < n; i++) beats.push(log.headers.length + i);
    return passBeats(n);
  };
  log.provenShards = { none: [], "not of a": [1] }[c.proofs] ?? [0, 1];
  const primaries = await Promise.all(c.scripts.map((script) => servePrimary(t, ({ epoch, nonce, writes }, response) => {
    ids.add(epoch.toString(16).padStart(16, "0") + nonce);
    const [, manner, outcome, reason] = /^(false |hidden )?(\w+) ?(\w+)?$/.exec(next(script));
    const verdict = { outcome, reason };
    if (outcome === "cut") return void response.destroy();
    if (manner === "false " || !(/sealed|superseded/.test(outcome) || reason === "condition_failed")) return verdict;
    if (manner === "hidden ") return log.decide(writes, verdict) && { outcome: "refused", reason: "overloaded" };
    return c.proofs === "none" ? log.decide(writes, verdict)[0] : { ...verdict, log };
  })));
  const seed = await serveShards(t, log, primaries);
  const front = c.reads && (await serveFor(t, (url, request) => PROXY_REPLIES[next(c.reads)] ?? served.get(seed)(url, request)));
  const publisher = await publisherOf(t, { ...configOf(log, [seed]), front }, { patienceMs: c.once ? 0 : 3_600_000 });
  const [writes, retryOf] = [["a", "z"].map((key) => ({ key, value: "", ifAbsent: true })), c.retry ? "7".padStart(48, "0") : undefined];
  const { outcome, reason, epoch, id } = c.call === "put" ? (await publisher.write([{ ...writes[0], retryOf }]))[0] : await publisher.commit({ writes, retryOf });
  assert.deepEqual([...ids], [id.slice(0, 48)]);
  assert.ok((await publisher.client.root()).epoch >= (epoch ?? 0));
  return [outcome, reason, epoch && epoch - beats.filter((beat) => beat < epoch).length].filter(Boolean).join(" ");
}

const logFor = (c) => new TestLog().seal(4).seal(1, Date.now() + (c.log === "dated ahead" ? 3_600_000 : 0));

for (const c of load("cases.json")) test(c.name, async (t) => assert.equal(await readRoot(t, logFor(c), c), c.want));

// These servers speak TLS, which the simulation does not. On the real clock, a starved process would miss the client's limits.
describe("writes", () => {
  for (const c of load("writes.json")) {
    test(c.name, async (t) => {
      useTurnsAsTime(t);
      assert.equal(await write(t, logFor(c), c), c.want);
    });
  }
});
