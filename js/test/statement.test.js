import assert from "node:assert/strict";
import { test } from "node:test";
import { fromHex, toHex, VerificationError, Verifier } from "shardroot";
import { readVectors } from "./support/files.js";

const file = readVectors("statements/statements.json");

/** Returns what a vector shows, in the form of its `want`. */
function answer(verifier, { statement, leaf, annex, kept }) {
  const s = verifier.checkStatement(statement);
  const shown = { epoch: s.epoch, time_ms: s.timeMs, beat: s.beat, judged_from_beat: s.judgedFromBeat, oldest_id: s.oldestId, window_start: s.windowStart };
  if (leaf) s.checkShard({ shard: leaf.shard, lo: fromHex(leaf.lo), hi: fromHex(leaf.hi), ids: fromHex(leaf.ids), cutEpoch: leaf.cut_epoch }, leaf.path.map(fromHex));
  if (!annex) return shown;
  const { steps, nextKept } = s.checkAnnex(annex);
  if (kept) return { ...shown, next_kept: nextKept({ lo: fromHex(kept.lo), hi: fromHex(kept.hi) }, kept.from) };
  return { ...shown, steps: steps.map(({ epoch, beforeMs, afterMs, tookMs = 0 }) => [epoch, afterMs - beforeMs - tookMs]) };
}

function answerOrNull(verifier, vector) {
  try {
    return answer(verifier, vector);
  } catch (error) {
    if (error instanceof VerificationError) return null;
    throw error;
  }
}

const decoded = (vector) => ({ ...vector, statement: fromHex(vector.statement), annex: vector.annex && fromHex(vector.annex) });

test("statements.json", async () => {
  assert.ok(file.vectors.length > 0);
  for (const vector of file.vectors) {
    const verifier = await Verifier.create(fromHex(vector.registry_key ?? file.registry_key));
    assert.deepEqual({ name: vector.name, answer: answerOrNull(verifier, decoded(vector)) }, { name: vector.name, answer: vector.want });
  }
});

test("a statement or an annex with any byte changed, added or cut off is refused with a VerificationError", async () => {
  const verifier = await Verifier.create(fromHex(file.registry_key));
  const named = (name) => decoded(file.vectors.find((vector) => vector.name === name));
  let seed = 1;
  const random = (n) => (seed = (seed * 48271) % 2147483647) % n;
  for (const [vector, field] of [[named("the founders' statement"), "statement"], [named("the clocks' steps"), "annex"]]) {
    const good = vector[field];
    const checked = verifier.checkStatement(vector.statement);
    const check = (bytes) => (field === "annex" ? checked.checkAnnex(bytes) : verifier.checkStatement(bytes));
    check(good);
    for (let at = 0; at < good.length; at++) {
      const [head, tail] = [good.subarray(0, at), good.subarray(at + 1)];
      for (const mutant of [head, Uint8Array.of(...head, good[at] ^ (1 + random(255)), ...tail), Uint8Array.of(...head, random(256), good[at], ...tail)]) {
        assert.throws(() => check(mutant), VerificationError, toHex(mutant));
      }
    }
  }
});
