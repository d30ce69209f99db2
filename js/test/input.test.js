// What callers pass: nothing is misread, and no guard lapses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkConsistency, Client, fromHex, toHex, VerificationError, Verifier } from "shardroot";
import { readVectors } from "./support/files.js";
import { TestLog } from "./support/log.js";
import { serve, serveWitness } from "./support/server.js";

const hex = (text) => fromHex(text ?? "");
const good = (file) => readVectors(file).vectors.filter((v) => v.want);
const verifierOf = (file) => Verifier.create(hex(readVectors(file).registry_key));
const clientOf = (log, nodes, options) => Client.create({ registryKey: log.registryKey, nodes, ...options });

/** Returns what a check shows, or null if it rejects. */
function shown(check) {
  try {
    return check();
  } catch (error) {
    if (error instanceof VerificationError) return null;
    throw error;
  }
}

test("bounds that are text mean their UTF-8, whatever the proof", async () => {
  const verifier = await verifierOf("ranges.json");
  const asText = (bound) => new TextDecoder().decode(hex(bound));
  let accepted = 0;
  for (const v of good("ranges.json").filter((v) => v.kind === "range")) {
    for (const [start, end] of [[asText(v.start), asText(v.end)], ["a", "a~"], ["", ""]]) {
      const check = (as) => () =>
        verifier.checkRange(hex(v.root), { start: as(start), end: as(end), limit: v.limit ?? 0, keysOnly: v.keys_only ?? false, descending: v.descending }, v.proofs.map(hex));
      const want = shown(check((bound) => new TextEncoder().encode(bound)));
      assert.deepEqual(shown(check(String)), want, `${v.name}: from ${start} to ${end}`);
      if (want) accepted++;
    }
  }
  assert.ok(accepted > 0);
});

test("a held record has one reading", async () => {
  const file = "diffs.json";
  const verifier = await verifierOf(file);
  const v = good(file).find((v) => v.kind === "diff" && v.held?.length > 0 && v.want.answers.some((a) => a.records?.some((r) => !r.value)));
  const spans = v.spans.flatMap((start, i) => (i % 2 ? [] : { start: hex(start), end: hex(v.spans[i + 1]) }));
  const held = v.held.map((r) => ({ key: hex(r.key), valueHash: hex(r.value_hash) }));
  const check = (records, keysOnly = v.keys_only ?? false) => verifier.checkDiff(hex(v.root), spans, records, keysOnly, hex(v.proofs[0]));
  check(held);
  for (const valueHash of [new Uint8Array(38), new Uint8Array(31), toHex(held[0].valueHash), Array.from(held[0].valueHash)]) {
    assert.throws(() => check([...held, { key: "\u{10ffff}", valueHash }]), /value hash is not 32 bytes/);
  }
  assert.throws(() => check(held.map((r) => ({ ...r, key: Array.from(r.key) }))), TypeError);
  assert.throws(() => check(held, "false"), RangeError);
});

test("indexes, sizes, hashes, proofs and roots of other types are refused", async () => {
  const verifier = await verifierOf("many.json");
  const v = good("many.json").find((v) => v.name === "two keys of one page");
  const check = (indexes, proof) => verifier.checkMany(hex(v.root), v.keys.map(hex), [{ indexes, proof }]);
  check(v.indexes[0], hex(v.proofs[0]));
  assert.throws(() => check(v.indexes[0].map(String), hex(v.proofs[0])), VerificationError);
  assert.throws(() => check(v.indexes[0], Uint16Array.from(hex(v.proofs[0]))), VerificationError);
  for (const checkpoint of [{ size: 3 }, { size: 3, hash: "" }, { size: "3", hash: new Uint8Array(32) }]) {
    assert.throws(() => checkConsistency(checkpoint, checkpoint, []), VerificationError);
  }
  const receipt = hex(good("receipts.json").find((v) => v.name === "receipt for a record").data);
  for (const root of [null, "", 0]) assert.throws(() => verifier.checkReceipt(receipt, root), VerificationError);
});

test("a witness policy is enforced, or refused at the start", async (t) => {
  const [log, witness] = [new TestLog().seal(2), await serveWitness("witness.example")];
  witness.close();
  const relay = await serve(() => ({ body: log.signedRoot() }));
  t.after(relay.close);
  const [nodes, keys, relays] = [[await log.serve(t)], [witness.key], [relay.url]];
  for (const policy of [{ keys, need: 0, relays }, { keys, relays }]) {
    const verifier = await Verifier.create(log.registryKey, policy);
    assert.throws(() => verifier.checkSignedRoot(log.signedRoot()), /0 witnesses cosigned the root, and 1 must/);
    await assert.rejects((await clientOf(log, nodes, { witnesses: policy })).root(), /0 witnesses cosigned/);
  }
  for (const witnesses of [null, {}, keys, { keys: [] }, { keys: [], need: 0, relays }, { keys, need: 2, relays }, { keys, need: -1, relays }, { keys: witness.key, relays }]) {
    await assert.rejects(Verifier.create(log.registryKey, witnesses), RangeError);
    await assert.rejects(clientOf(log, nodes, { witnesses }), RangeError);
  }
  await assert.rejects(clientOf(log, nodes, { witnesses: { keys, need: 0 } }), RangeError);
});

test("only true allows a referral", async (t) => {
  const log = new TestLog().seal(2);
  const honest = await log.serve(t);
  const pointer = await serve(() => ({ status: 421, body: { error: "not_held", message: "", nodes: [{ url: honest }] } }));
  t.after(pointer.close);
  const read = async (allowReferral, ...others) => (await (await clientOf(log, [pointer.url, ...others], { allowReferral })).root()).epoch;
  for (const verdict of [undefined, null, false, 0, "no", {}]) {
    await assert.rejects(read(() => verdict), { name: "NoAnswerError" });
    await assert.rejects(read(async () => verdict), { name: "NoAnswerError" });
  }
  await assert.rejects(read(() => "no"), /must give true or false/);
  await assert.rejects(read(null), RangeError);
  assert.deepEqual([await read(() => true), await read(async () => true), await read(assert.fail, await log.serve(t))], [1, 1, 1]);
});

test("options are checked wherever they come from", async () => {
  const log = new TestLog();
  const nodes = ["http://127.0.0.1:1"];
  for (const options of [{ timeoutMs: 0 }, { timeoutMs: NaN }, { nodes: nodes[0] }, { nodes: [`${nodes[0]}/?token=1`] }, { nodes: [undefined] }]) {
    await assert.rejects(clientOf(log, nodes, options), RangeError);
  }
  const client = await clientOf(log, nodes);
  for (const options of [Object.create({ keysOnly: "false" }), Object.create({ reverse: true }), { signal: new AbortController() }]) {
    await assert.rejects(client.range(options), RangeError);
  }
});
