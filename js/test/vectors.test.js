import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { build } from "esbuild";
import * as library from "shardroot";
import { trimMcl } from "../scripts/trim-mcl.js";
import { PACKAGE, readVectors, REPOSITORY, scratchFolder, VECTOR_FILES } from "./support/files.js";
import { answerVectors } from "./support/vectors.js";

const { fromHex, Verifier, VerificationError } = library;

for (const name of VECTOR_FILES) {
  test(name, async () => {
    const answers = await answerVectors(library, readVectors(name));
    assert.ok(answers.length > 0);
    for (const { name, got, want } of answers) assert.deepEqual({ name, answer: got }, { name, answer: want });
  });
}

test("values.json", async () => {
  const outfile = join(scratchFolder(), "internals.mjs");
  const contents = ["verifier", "proof", "curve"].map((name) => `export * from "./src/${name}.js";`).join("");
  await build({ stdin: { contents, resolveDir: PACKAGE }, bundle: true, format: "esm", outfile, plugins: [trimMcl] });
  const internals = await import(pathToFileURL(outfile));
  const file = readVectors("values.json");
  const { scheme } = await internals.Verifier.create(fromHex(file.registry_key));
  for (const { name, key, proofs, want } of file.vectors) {
    const { claim } = internals.readKeyProof(scheme, fromHex(key), fromHex(proofs[0]));
    const [h, g, d] = [scheme.slotBase(claim), scheme.deedBase(claim.shard), scheme.deed(claim.deed)];
    // A point has its z in the words 24 to 31, which is zero in the identity.
    const is = (point, hex) => internals.sum([[1n, point], [1n, internals.negate(internals.decodeG1(fromHex(hex)))]]).subarray(24, 32).every((word) => word === 0);
    assert.deepEqual(
      { name, h: is(h, want.h), g: is(g, want.g), swapped: is(h, want.g), v: claim.digest, d },
      { name, h: true, g: true, swapped: false, v: BigInt("0x" + want.v), d: BigInt("0x" + want.d) },
    );
  }
});

test("receipts that earlier versions saved", async () => {
  const fixtures = join(REPOSITORY, "internal", "testing", "fixtures", "testdata");
  const folders = readdirSync(fixtures, { withFileTypes: true }).filter((entry) => entry.isDirectory());
  assert.ok(folders.length > 0);
  for (const { name } of folders) {
    const read = (...path) => readFileSync(join(fixtures, name, ...path));
    const { registry_key: key, history } = JSON.parse(read("export", "reader.json"));
    const verifier = await Verifier.create(key, undefined, history);
    const [record, absence, range] = ["record", "absence", "range"].map((kind) => verifier.checkReceipt(read(`${kind}.receipt`)));
    const text = (bytes) => new TextDecoder().decode(bytes);
    const { records } = JSON.parse(read("expected.json")).last;
    assert.deepEqual([text(record.value), absence.present], [records[text(record.key)], false]);
    assert.deepEqual(Object.fromEntries(range.records.map((r) => [text(r.key), text(r.value)])), records);
  }
});

/** Yields data with each byte changed, cut off at each length, and extended. */
function* damaged(data) {
  for (let i = 0; i < data.length; i++) {
    yield data.with(i, data[i] ^ (1 << i % 8));
    yield data.subarray(0, i);
  }
  yield Uint8Array.of(...data, 0);
}

test("any damage to a good input is a VerificationError", async () => {
  const vector = (file, name) => readVectors(file).vectors.find((v) => v.name === name);
  const verifier = await Verifier.create(fromHex(readVectors("keys.json").registry_key));
  const record = vector("keys.json", "record");
  const absence = readVectors("keys.json").vectors.find((v) => v.want?.present === false);
  const range = vector("ranges.json", "inside one page");
  const many = vector("many.json", "two keys of one page");
  const question = { start: fromHex(range.start), end: fromHex(range.end), limit: 0, keysOnly: false };
  const inputs = [
    [record.proofs[0], (data) => verifier.checkKey(fromHex(record.root), fromHex(record.key), data)],
    [absence.proofs[0], (data) => verifier.checkKey(fromHex(absence.root), fromHex(absence.key), data)],
    [range.proofs[0], (data) => verifier.checkRange(fromHex(range.root), question, [data])],
    [many.proofs[0], (proof) => verifier.checkMany(fromHex(many.root), many.keys.map(fromHex), [{ indexes: many.indexes[0], proof }])],
    [vector("roots.json", "epoch 0").data, (data) => verifier.checkSignedRoot(data)],
    [vector("receipts.json", "receipt for a record").data, (data) => verifier.checkReceipt(data)],
  ];
  for (const [hex, check] of inputs) {
    check(fromHex(hex));
    for (const data of damaged(fromHex(hex))) assert.throws(() => check(data), VerificationError, library.toHex(data));
  }
});

test("a point of the twist outside G2 is refused", async () => {
  const key = fromHex(readVectors("keys.json").registry_key);
  // (1, y) is on the twist, and its order is not r.
  const point = [
    0n,
    1n,
    0x0d1271953ed9ea0836846e70a1934187998c7f790cb4d7511b7f8da82de048a4n,
    0x2869111d5381f072f8e2728fdb825a51aadd70e52c9830e9ab4b871c0531f1bbn,
  ];
  key.set(fromHex(point.map((n) => n.toString(16).padStart(64, "0")).join("")), 50 + key[48] + key[49 + key[48]]);
  await assert.rejects(Verifier.create(key), /is not a point of G2/);
});
