// The build leaves out most of the pairing library. This compares what is left with the whole, on inputs that no proof is likely to have.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { pathToFileURL } from "node:url";
import { gzipSync } from "node:zlib";
import { bn254 } from "@noble/curves/bn254.js";
import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { build } from "esbuild";
import whole from "mcl-wasm";
import { trimMcl } from "../scripts/trim-mcl.js";
import { PACKAGE, scratchFolder } from "./support/files.js";

let ours, G, H;
before(async () => {
  const contents = 'export * from "./curve.js"; export * from "./steps.js"; export { signs } from "./sealers.js";';
  const outfile = join(scratchFolder(), "internals.mjs");
  await build({ stdin: { contents, resolveDir: join(PACKAGE, "src") }, bundle: true, format: "esm", outfile, plugins: [trimMcl] });
  ours = await import(pathToFileURL(outfile));
  await Promise.all([ours.loadCurve(), whole.init(whole.BN_SNARK1)]);
  G = new whole.G1();
  G.setStr("1 1 2");
  H = ours.prepare(ours.decodeG2(Buffer.from(ours.G2_GENERATOR_HEX, "hex")), ours);
});

let drawn = 0;
const seeded = () => createHash("sha256").update(`${drawn++}`).digest();
const scalar = (bits) => BigInt(`0x${seeded().toString("hex")}`) >> BigInt(256 - bits);

/** Has the whole library compute n times the generator. */
function times(n) {
  const factor = new whole.Fr();
  factor.setStr(`${((n % ours.R) + ours.R) % ours.R}`);
  const [, x, y] = whole.mul(G, factor).getStr().split(" ").map(BigInt);
  const encoded = x === undefined ? 1n << 254n : x | ((y > bn254.fields.Fp.ORDER / 2n ? 3n : 2n) << 254n);
  return ours.decodeG1(Buffer.from(encoded.toString(16).padStart(64, "0"), "hex"));
}

const cancel = (...points) => ours.atOnce(ours.pairingsCancel(points.map((point) => [point, H])));

test("sums of every length, with weights of every size, are those of the whole library", () => {
  const edges = [0n, 1n, -1n, 2n, ours.R - 1n, ours.R, ours.R + 1n, ours.R / 2n, 1n << 127n, (1n << 128n) - 1n];
  const logs = [0n, 1n, -1n, 1n, ...Array.from({ length: 12 }, () => scalar(250))];
  const points = logs.map(times);
  for (const length of [...Array(40).keys(), 63, 64, 65, 127, 128, 129, 300]) {
    for (const weigh of [() => edges[seeded()[0] % edges.length], () => scalar(1 + seeded()[0]), () => -scalar(256)]) {
      const terms = Array.from({ length }, () => [weigh(), seeded()[0] % logs.length]);
      const [got, want] = [ours.sum(terms.map(([weight, i]) => [weight, points[i]])), terms.reduce((sum, [weight, i]) => sum + weight * logs[i], 0n)];
      assert.ok(cancel(got, times(-want)), `${length} terms`);
    }
  }
  for (let bits = 1; bits <= 256; bits++) {
    const weight = scalar(bits);
    assert.ok(cancel(ours.sum([[weight, points[4]], [1n, times(-weight * logs[4])]])), `${bits} bits`);
  }
  assert.ok(!cancel(points[1]) && !cancel(points[4], points[5]) && cancel(points[1], points[3], times(-2n)));
});

test("signatures are judged as the larger Ed25519 library judges them", () => {
  const judge = (key, message, signature) => {
    const want = ed25519.verify(signature, message, key, { zip215: false });
    assert.equal(ours.atOnce(ours.signs(key, message, signature)), want);
    return want;
  };
  const littleEndian = (n) => Buffer.from(n.toString(16).padStart(64, "0"), "hex").reverse();
  for (let round = 0; round < 16; round++) {
    const [secret, message] = [seeded(), seeded().subarray(round)];
    const [key, signature] = [ed25519.getPublicKey(secret), ed25519.sign(message, secret)];
    assert.ok(judge(key, message, signature));
    const damaged = (bytes) => bytes.map((byte, i) => (i === round * 2 + bytes.length - 31 ? byte ^ 0x80 : byte));
    const s = BigInt(`0x${Buffer.from(signature.slice(32)).reverse().toString("hex")}`);
    const small = Buffer.from(ED25519_TORSION_SUBGROUP[round % 8], "hex");
    assert.ok(![
      judge(damaged(key), message, signature), judge(key, seeded(), signature), judge(key, message, damaged(signature)),
      judge(key, message, Buffer.concat([seeded(), signature.slice(32)])),
      judge(key, message, Buffer.concat([signature.slice(0, 32), littleEndian(s + ed25519.Point.Fn.ORDER)])),
      judge(small, message, Buffer.concat([small, littleEndian(0n)])),
    ].includes(true));
  }
});

test("a reader loads at most 100 KB", () => {
  const { length } = gzipSync(readFileSync(join(PACKAGE, "dist", "shardroot.js")));
  assert.ok(length <= 100_000, `it has ${length} bytes`);
});
