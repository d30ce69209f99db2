// BN254 as docs/formats.md encodes it. No other file touches the pairing library.

import { expand_message_xmd } from "@noble/curves/abstract/hash-to-curve.js";
import { sha256 } from "@noble/hashes/sha2.js";
import * as mcl from "mcl-wasm";
import { hash, isBytes, toBigInt, toHex } from "./bytes.js";
import { must } from "./errors.js";
import { atOnce, type Steps } from "./steps.js";

export type G1 = mcl.G1;
export type G2 = mcl.G2;
/** A point of G2 with the lines of its Miller loop worked out. */
export type Lines = mcl.PrecomputedG2;

export const G1_BYTES = 32;
export const G2_BYTES = 128;

const P = 21888242871839275222246405745257275088696311157297823662689037894645226208583n;
/** The order of the groups. */
export const R = 21888242871839275222246405745257275088548364400416034343698204186575808495617n;
const LAMBDA = 4407920970296243842393367215006156084916469457145843978461n;

/** The encoding of [1]_2. */
export const G2_GENERATOR_HEX = [
  11559732032986387107991004021392285783925812861821192530917403151452391805634n,
  10857046999023057135944570762232829481370756359578518086990519993285655852781n,
  4082367875863433681332203403145435568316851327593401208105741076214120093531n,
  8495653923123431417604973247489272438418190587263600148770280649306958101930n,
]
  .map((n) => n.toString(16).padStart(64, "0"))
  .join("");

const FLAG_IDENTITY = 1;
const FLAG_LESSER_Y = 2;
const FLAG_GREATER_Y = 3;

let loading: Promise<void> | undefined;
/** Field elements can be made only once the library has loaded. */
let constants: Record<"one" | "three" | "minusHalf" | "c3" | "c4", mcl.Fp>;

/** Compiles the WebAssembly, once. Nothing else here works until it resolves. */
export function loadCurve(): Promise<void> {
  return (loading ??= mcl.init(mcl.BN_SNARK1).then(() => {
    // decodeG2 checks the order itself; otherwise isValid would do it a second time.
    mcl.verifyOrderG2(false);
    const c3 = squareRoot(fp(-12n), (root) => root % 2n === 0n) as mcl.Fp;
    constants = { one: fp(1n), three: fp(3n), minusHalf: fp(P / 2n), c3, c4: mcl.div(fp(-16n), fp(3n)) };
  }));
}

/** Returns n, which must be in (-p, p), as a field element. */
function fp(n: bigint): mcl.Fp {
  const element = new mcl.Fp();
  element.setStr(n.toString(16), 16);
  return element;
}

function valueOf(element: mcl.Fp): bigint {
  return toBigInt(element.serialize().reverse());
}

/** Returns the square root of `square` that `wanted` picks, if it has any. */
function squareRoot(square: mcl.Fp, wanted: (root: bigint) => boolean): mcl.Fp | undefined {
  const [exists, root] = mcl.squareRoot(square);
  if (!exists) return undefined;
  return wanted(valueOf(root)) ? root : mcl.neg(root);
}

/** Returns the point at x whose y `wanted` picks, if the curve has any there. */
function pointAt(x: mcl.Fp, wanted: (y: bigint) => boolean): G1 | undefined {
  const y = squareRoot(mcl.add(mcl.mul(mcl.sqr(x), x), constants.three), wanted);
  if (!y) return undefined;
  const point = new mcl.G1();
  point.setX(x);
  point.setY(y);
  point.setZ(constants.one);
  return point;
}

/** Decodes a compressed point. G1 has prime order, so being on the curve is enough. */
export function decodeG1(bytes: Uint8Array): G1 {
  must(isBytes(bytes) && bytes.length === G1_BYTES, "a point is not 32 bytes");
  const encoded = toBigInt(bytes);
  const flags = Number(encoded >> 254n);
  const x = BigInt.asUintN(254, encoded);
  if (flags === FLAG_IDENTITY && x === 0n) return new mcl.G1();
  must((flags === FLAG_LESSER_Y || flags === FLAG_GREATER_Y) && x < P, "a point is badly encoded");
  const point = pointAt(fp(x), (y) => y > P / 2n === (flags === FLAG_GREATER_Y));
  must(point !== undefined, "a point is not on the curve");
  return point;
}

/** Decodes a point of order r. The identity has no encoding. */
export function decodeG2(bytes: Uint8Array): G2 {
  const coordinate = (at: number) => {
    const [imaginary, real] = [toBigInt(bytes.subarray(at, at + 32)), toBigInt(bytes.subarray(at + 32, at + 64))];
    must(imaginary < P && real < P, "a point of G2 is badly encoded");
    const element = new mcl.Fp2();
    element.set_a(fp(real));
    element.set_b(fp(imaginary));
    return element;
  };
  const one = new mcl.Fp2();
  one.setInt(1, 0);
  const point = new mcl.G2();
  point.setX(coordinate(0));
  point.setY(coordinate(64));
  point.setZ(one);
  must(point.isValid() && point.isValidOrder(), `${toHex(bytes.subarray(0, 4))}... is not a point of G2`);
  return point;
}

/** The Shallue-van de Woestijne map with Z = 1. */
function mapToG1(u: mcl.Fp): G1 {
  const { add, sub, mul, sqr, inv } = mcl;
  const { one, minusHalf, c3, c4 } = constants;
  const fourUU = sqr(add(u, u));
  const [t1, t2] = [sub(one, fourUU), add(one, fourUU)];
  const t3 = inv(mul(t1, t2));
  const t4 = mul(mul(u, t1), mul(t3, c3));
  const parity = valueOf(u) % 2n;
  const at = (x: mcl.Fp) => pointAt(x, (y) => y % 2n === parity);
  // The map is built so that one of the three is always on the curve.
  return (at(sub(minusHalf, t4)) ?? at(add(minusHalf, t4)) ?? at(add(one, mul(c4, sqr(mul(sqr(t2), t3)))))) as G1;
}

/** `hash_to_curve` of RFC 9380. */
export function hashToG1(message: Uint8Array, domain: string): G1 {
  const wide = expand_message_xmd(message, domain, 96, sha256);
  const half = (at: number) => mapToG1(fp(toBigInt(wide.subarray(at, at + 48)) % P));
  return mcl.add(half(0), half(48));
}

/** Hashes the parts' concatenation to a scalar that is never 0. */
export function hashToScalar(...parts: Uint8Array[]): bigint {
  const digest = hash(...parts);
  return (1n + toBigInt(digest.subarray(0, 13)) + LAMBDA * toBigInt(digest.subarray(13, 26))) % R;
}

/** Returns a fresh 128-bit weight. */
export function randomWeight(): bigint {
  return toBigInt(crypto.getRandomValues(new Uint8Array(16)));
}

/** A point with its weight, which may be any integer. */
export type Term = readonly [bigint, G1];

/** Returns minus point. */
export function negate(point: G1): G1 {
  return mcl.neg(point);
}

/** The library keeps the terms of one sum on its fixed stack. */
const MAX_TERMS = 256;

/** Adds up a few terms. */
export const sum = (terms: readonly Term[]): G1 => atOnce(sumInSteps(terms));

/** Adds up terms. */
export function* sumInSteps(terms: readonly Term[]): Steps<G1> {
  let total = new mcl.G1();
  const weighted: Term[] = [];
  for (const term of terms) {
    if (term[0] === 1n) total = mcl.add(total, term[1]);
    else weighted.push(term);
  }
  for (let at = 0; at < weighted.length; at += MAX_TERMS) {
    const some = weighted.slice(at, at + MAX_TERMS);
    const scalars = some.map(([weight]) => {
      const scalar = new mcl.Fr();
      scalar.setStr(((weight < 0n ? -weight : weight) % R).toString(16), 16);
      return scalar;
    });
    total = mcl.add(total, mcl.mulVec(some.map(([weight, point]) => (weight < 0n ? mcl.neg(point) : point)), scalars));
    yield;
  }
  return total;
}

// Lines live in WebAssembly memory, which the garbage collector does not manage.
const abandonedLines = new FinalizationRegistry<Lines>((lines) => {
  lines.destroy();
});

/** Prepares point for pairings. The lines are valid for as long as owner lives. */
export function prepare(point: G2, owner: object): Lines {
  const lines = new mcl.PrecomputedG2(point);
  abandonedLines.register(owner, lines);
  return lines;
}

/** Reports whether the product of the pairings is 1. */
export function* pairingsCancel(pairs: readonly (readonly [G1, Lines])[]): Steps<boolean> {
  let product = new mcl.GT();
  product.setInt(1);
  // Two loops at a time share their squarings.
  const left = pairs.filter(([point]) => !point.isZero());
  for (let first = left.pop(); first; first = left.pop()) {
    const second = left.pop();
    const loop = second ? mcl.precomputedMillerLoop2(...first, ...second) : mcl.precomputedMillerLoop(...first);
    product = mcl.mul(product, loop);
    yield;
  }
  return mcl.finalExp(product).isOne();
}
