// The publisher against a primary that lies, and backups that do not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { TestLog } from "./support/log.js";
import { configOf, publisherOf, servePrimary } from "./support/primary.js";
import { serve } from "./support/server.js";

const UNDECIDED = { outcome: "unknown", reason: "not_primary" };
const refusal = (reason, epoch) => ({ outcome: "refused", reason, epoch });

/** The primary answers writes with `claim`. Once it has had a withdrawal it gives `fate`, and the backups give what `backup` makes of that. */
async function publisherBeside(t, claim, fate, backup) {
  const log = new TestLog().seal(2);
  let decided;
  const members = await Promise.all([
    ({ path }) => (path === "/v1/withdrawals" ? (decided = fate) : claim), () => backup(decided), () => backup(decided),
  ].map((treat) => servePrimary(t, treat)));
  const seed = await serve((url) => url.pathname !== "/v1/map" ? log.answer(url) : {
    body: { version: 1, nodes: members.map((m, i) => ({ id: i + 1, url: seed.url, write_url: m.url })), routes: [{ lo_hex: "", primary: 1, members: [1, 2, 3] }] },
  });
  t.after(seed.close);
  return publisherOf(t, configOf(log, [seed.url]), { patienceMs: 0 });
}

for (const [kind, send] of Object.entries({ write: (p) => p.put("k", "v"), transaction: (p) => p.commit({ writes: [{ key: "k", value: "v" }] }) })) {
  test(`a refused ${kind} ends as two members say`, async (t) => {
    const honest = (decided) => decided ?? UNDECIDED;
    for (const [claim, fate, backup, want] of [
      [refusal("overloaded"), refusal("withdrawn", 1), honest, ["refused", "overloaded"]],
      [refusal("overloaded"), { outcome: "sealed", epoch: 1 }, honest, ["sealed", undefined]],
      [refusal("condition_failed", 1), refusal("withdrawn", 1), honest, ["refused", "withdrawn"]],
      [refusal("no_quorum"), UNDECIDED, () => refusal("no_quorum"), ["refused", "no_quorum"]],
    ]) {
      const { outcome, reason } = await send(await publisherBeside(t, claim, fate, backup));
      assert.deepEqual([outcome, reason], want);
    }
  });

  test(`a ${kind} is not withdrawn on the primary's word`, async (t) => {
    const publisher = await publisherBeside(t, refusal("overloaded"), refusal("withdrawn", 1), (decided) => {
      if (decided) publisher.close();
      return UNDECIDED;
    });
    assert.equal((await send(publisher)).outcome, "unknown");
  });
}
