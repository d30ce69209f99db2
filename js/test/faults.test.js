// The fault cases that the Go client also runs. testdata/faults/README.md explains them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Client, Verifier } from "shardroot";
import { REPOSITORY } from "./support/files.js";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, servePrimary, serveShards } from "./support/primary.js";
import { serve } from "./support/server.js";
import { simulate } from "./support/simulation.js";

const STATUS = { future_epoch: 425, recovering: 503, stale: 503 };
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
  simulate(t);
  const nodes = await Promise.all(c.scripts.map((script) => serveFor(t, (url, request) => {
    const reply = next(script);
    if (reply === "cut") request.socket.destroy();
    const others = { honest: log.answer(url), garbage: { body: "{}" }, 502: { status: 502, body: "" } };
    return others[reply] ?? { status: STATUS[reply], body: { error: reply, message: "" } };
  })));
  const client = await Client.create({ registryKey, ...(c.front ? { front: nodes[0] } : { nodes }) });
  return client.root().then(({ epoch }) => `epoch ${epoch}`, (error) => (error.failures?.every((f) => f.error.name === "StaleRootError") ? "stale" : error));
}

function parseVerdict(text) {
  const [, outcome, reason, epoch] = /^(\w+) ?([a-z_]+)? ?(\d+)?$/.exec(text);
  return { outcome, reason, epoch: Number(epoch ?? 0) };
}

async function write(t, log, c) {
  const ids = new Set();
  const primaries = await Promise.all(c.scripts.map((script) => servePrimary(t, ({ epoch, nonce }, response) => {
    ids.add(epoch.toString(16).padStart(16, "0") + nonce);
    const reply = next(script);
    return reply === "cut" ? void response.destroy() : parseVerdict(reply);
  })));
  const publisher = await publisherOf(t, configOf(log, [await serveShards(t, log, primaries)]), { patienceMs: c.once ? 0 : 3_600_000 });
  const [writes, retryOf] = [["a", "z"].map((key) => ({ key, value: "", ifAbsent: true })), c.retry ? "7".padStart(48, "0") : undefined];
  const { outcome, reason, epoch, id } = c.call === "put" ? (await publisher.write([{ ...writes[0], retryOf }]))[0] : await publisher.commit({ writes, retryOf });
  assert.deepEqual([[...ids], (await publisher.client.root()).epoch], [[id], 4]);
  return [outcome, reason, epoch].filter(Boolean).join(" ");
}

for (const c of JSON.parse(readFileSync(join(REPOSITORY, "testdata", "faults", "cases.json"), "utf8"))) {
  test(c.name, async (t) => {
    const log = new TestLog().seal(4).seal(1, Date.now() + (c.log === "dated ahead" ? 3_600_000 : 0));
    assert.equal(await { root: readRoot, put: write, commit: write }[c.call](t, log, c), c.want);
  });
}
