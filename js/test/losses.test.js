// The cases of a recovery that the Go client also runs. testdata/faults/README.md explains them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { useTurnsAsTime } from "./support/clock.js";
import { REPOSITORY } from "./support/files.js";
import { RestoredLog, TestLog } from "./support/log.js";
import { bytes, hash, withLength } from "./support/outcomes.js";
import { configOf, publisherOf, servePrimary } from "./support/primary.js";
import { serve } from "./support/server.js";
import { Client } from "../dist/shardroot.js";

const [BASE, LAST_LOST, NEW_LOG] = [4, 6, 2 ** 40];

/** Returns the signed root with which the log ended at an epoch. */
const rootAt = (log, epoch) => Object.assign(log.fork(), { headers: log.headers.slice(0, epoch + 1) }).signedRoot();

/** Returns the state of a watch of no keys. */
function savedAt(log, epoch) {
  const body = bytes("shardroot watch 1\n", [1, 0], withLength(rootAt(log, epoch)), [0]);
  return bytes(body, hash(body));
}

async function until(holds) {
  for (const end = Date.now() + 120_000; !holds(); await sleep(10)) assert.ok(Date.now() < end, `not in two minutes: ${holds}`);
}

async function run(t, c) {
  useTurnsAsTime(t); // The new log has one statement, which is fresh for ten seconds.
  const beganAt = Date.now();
  const log = new TestLog().seal(LAST_LOST + 1);
  const [next, lost] = [new RestoredLog(log, BASE), log.signedRoot()];
  const sent = { old: 0, next: 0 };
  let [served, losses, told] = [log, 0, false];
  const oldPrimary = await servePrimary(t, () => (sent.old++, { outcome: "sealed", log }));
  const newPrimary = await servePrimary(t, () => (sent.next++, { outcome: "refused", reason: "recovering" }));
  const serveSeed = async (place) => {
    const seed = await serve(async (url, request) => {
      const own = (c.oldSeed && place === 0) || (c.front && url.searchParams.has("epoch")) ? log : served;
      if (c.oldSeed && place === 1) await sleep(own === log ? 0 : 200);
      if (c.oldSeed && place === 1 && own === log) return { status: 502 };
      if (url.pathname === "/v1/handover") told ||= own === log && next.registryKey.equals(await buffer(request));
      if (url.pathname === "/v1/key" || url.pathname === "/v1/handover") return { status: 400, body: { error: "bad_input", message: "" } };
      if (url.pathname !== "/v1/map") return own.answer(url);
      const [version, primary] = own === next ? [NEW_LOG + 1, newPrimary] : [1, oldPrimary];
      return { body: { version, nodes: [{ id: 1, url: seed.url, write_url: primary.url }], routes: [{ lo_hex: "", primary: 1, members: [1] }] } };
    });
    t.after(seed.close);
    return seed.url;
  };
  const config = configOf(c.newKey ? next : log, [await serveSeed(0), await serveSeed(1)]);
  if (c.front) config.front = config.seeds[0];
  const lies = [];
  const listeners = { onLoss: () => losses++, onBadAnswer: ({ error }) => error.name === "StaleRootError" || lies.push(error) };
  const publisher = await publisherOf(t, config, listeners);
  const client = c.knownRoot ? await Client.create({ ...config, signedRoot: rootAt(log, c.knownRoot), ...listeners }) : publisher.client;
  const steps = {
    recover: () => (served = next),
    root: () => client.root(),
    "root of the base": () => client.root({ epoch: BASE }),
    "root of the new log": () => client.root({ minEpoch: NEW_LOG }),
    "lost root": () => assert.rejects(client.root({ epoch: LAST_LOST }), { name: "LostEpochError" }),
    "failed read": async () => {
      await assert.rejects(client.getMany(["a"]));
      assert.ok(client.state.signedRoot);
    },
    put: async () => assert.equal((await publisher.put("a", "")).outcome, "sealed"),
    send: async () => {
      const before = sent.old;
      publisher.put("b", "").catch(() => undefined);
      await until(() => sent.next > 0 || sent.old > before);
      assert.equal(sent.old, before);
    },
    resume: (epoch) => client.resumeWatch(savedAt(log, Number(epoch))),
    check: () => assert.equal(client.verifier.checkSignedRoot(lost).lost, true),
    told: () => until(() => told),
    fork: async () => {
      served = Object.assign(log.fork(), { headers: [] }).seal(LAST_LOST + 1);
      const { name, signedRoots } = await client.root({ epoch: BASE }).catch((error) => error);
      assert.deepEqual([name, ...signedRoots.map((root) => Buffer.from(root))], ["ForkError", lost, served.signedRoot(BASE)]);
    },
  };
  for (const step of c.steps) await steps[step.replace(/ \d$/, "")](step.at(-1));
  assert.deepEqual([losses, lies], [c.losses, []]);
  assert.ok(Date.now() - beganAt < 120_000, "the case took over two minutes");
}

describe("losses", () => {
  for (const c of JSON.parse(readFileSync(join(REPOSITORY, "testdata", "faults", "losses.json"), "utf8"))) test(c.name, (t) => run(t, c));
});
