// What a publisher does by its timers, on a clock that the machine's load cannot move.

import assert from "node:assert/strict";
import { test } from "node:test";
import { useTurnsAsTime } from "./support/clock.js";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, seal, serveMembers, servePrimary, serveShards } from "./support/primary.js";

const ended = ({ outcome, reason }) => [outcome, reason];
const refused = (reason) => ({ outcome: "refused", reason });

test("an appeal that backups refuse at once puts off no refusal", async (t) => {
  useTurnsAsTime(t);
  const [log, deadlines] = [new TestLog().seal(2), []];
  const [primary, backup] = [await servePrimary(t, assert.fail), await servePrimary(t, ({ deadline }) => deadlines.push(deadline) && refused("no_quorum"))];
  primary.server.close();
  const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [primary, backup])]), { patienceMs: 3000 });
  assert.deepEqual([ended(await publisher.put("k", "v")), deadlines, log.beat], [["refused", "no_quorum"], [4], 10]);
});

test("nor does a silent backup beside one that has no quorum", async (t) => {
  useTurnsAsTime(t);
  const [log, deadlines] = [new TestLog().seal(2), new Set()];
  const [silent, left] = [await servePrimary(t, ({ deadline }) => void deadlines.add(deadline)), await servePrimary(t, () => refused("no_quorum"))];
  const publisher = await publisherOf(t, configOf(log, [await serveMembers(t, log, [left, silent, left])]), { patienceMs: 1 });
  assert.deepEqual([ended(await publisher.put("k", "v")), [...deadlines]], [["refused", "no_quorum"], [4]]);
});

for (const [name, send] of Object.entries({
  "one call": (publisher, writes) => publisher.write(writes),
  "many calls": async (publisher, writes) => (await Promise.all(writes.map((write) => publisher.write([write])))).flat(),
})) {
  test(`the writes of ${name} to a shard that stays down leave turns for one that is back`, async (t) => {
    useTurnsAsTime(t);
    const log = new TestLog().seal(2);
    let [tries, attemptsAtDead] = [0, 0];
    const dead = await servePrimary(t, ({ count }) => (attemptsAtDead += count) && refused("no_quorum"));
    const back = await servePrimary(t, () => (++tries > 10 ? seal(log) : refused("no_quorum")));
    const publisher = await publisherOf(t, configOf(log, [await serveShards(t, log, [dead, back])]), { patienceMs: 8000 });
    const results = await send(publisher, [...Array.from({ length: 400 }, (_, i) => `a${i}`), "z"].map((key) => ({ key, value: "" })));
    assert.equal(results.at(-1).outcome, "sealed", `after ${tries} tries`);
    // The first attempts, what those earn, the stock, and eight a second.
    assert.ok(attemptsAtDead <= 400 + 120 + 40 + 8 * 9, `${attemptsAtDead} attempts`);
  });
}
