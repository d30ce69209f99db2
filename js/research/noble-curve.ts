// src/curve.ts on @noble/curves in place of mcl-wasm: a sixth of the size, and
// slower. See journal/browser-client.md. build-noble.js builds the library with it.

import { mulAddUnsafe } from "@noble/curves/abstract/curve.js";
import { expand_message_xmd } from "@noble/curves/abstract/hash-to-curve.js";
import { bn254 } from "@noble/curves/bn254.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hash, toBigInt } from "../src/bytes.js";
import { must, VerificationError } from "../src/errors.js";
import type { Steps } from "../src/steps.js";

const { Fp, Fp12, Fr } = bn254.fields;
const [P, R] = [Fp.ORDER, Fr.ORDER];
const LAMBDA = 4407920970296243842393367215006156084916469457145843978461n;
const Point = bn254.G1.Point;
const generator = bn254.G2.Point.BASE.toAffine();

type G1 = typeof Point.BASE;
type G2 = typeof bn254.G2.Point.BASE;
type Lines = ReturnType<typeof prepare>;

export const G1_BYTES = 32;
export const G2_BYTES = 128;
export const G2_GENERATOR_HEX = [generator.x.c1, generator.x.c0, generator.y.c1, generator.y.c0]
  .map((n) => n.toString(16).padStart(64, "0"))
  .join("");

export const loadCurve = () => Promise.resolve();
export const samePoint = (a: G1, b: G1) => a.equals(b);
export const randomWeight = () => toBigInt(crypto.getRandomValues(new Uint8Array(16)));
export const prepare = (point: G2) => bn254.utils.calcPairingPrecomputes(point);

function squareRoot(square: bigint, wanted: (root: bigint) => boolean): bigint | undefined {
  const root = Fp.pow(square, (P + 1n) / 4n);
  if (Fp.sqr(root) !== square) return undefined;
  return wanted(root) ? root : Fp.neg(root);
}

function pointAt(x: bigint, wanted: (y: bigint) => boolean): G1 | undefined {
  const y = squareRoot(Fp.create(x * x * x + 3n), wanted);
  return y === undefined ? undefined : Point.fromAffine({ x, y });
}

export function decodeG1(bytes: Uint8Array): G1 {
  must(bytes.length === G1_BYTES, "a point is not 32 bytes");
  const [flags, x] = [toBigInt(bytes) >> 254n, BigInt.asUintN(254, toBigInt(bytes))];
  if (flags === 1n && x === 0n) return Point.ZERO;
  must(flags > 1n && x < P, "a point is badly encoded");
  const point = pointAt(x, (y) => y > P / 2n === (flags === 3n));
  must(point !== undefined, "a point is not on the curve");
  return point;
}

export function decodeG2(bytes: Uint8Array): G2 {
  const coordinate = (at: number) => ({ c1: toBigInt(bytes.subarray(at, at + 32)), c0: toBigInt(bytes.subarray(at + 32, at + 64)) });
  try {
    const point = bn254.G2.Point.fromAffine({ x: coordinate(0), y: coordinate(64) });
    point.assertValidity();
    must(!point.is0(), "the point is the identity");
    return point;
  } catch (cause) {
    throw new VerificationError("this is not a point of G2", { cause });
  }
}

const C3 = squareRoot(P - 12n, (root) => root % 2n === 0n) as bigint;
const C4 = Fp.div(P - 16n, 3n);

function mapToG1(u: bigint): G1 {
  const [t1, t2] = [Fp.create(1n - 4n * u * u), Fp.create(1n + 4n * u * u)];
  const t3 = Fp.inv(Fp.mul(t1, t2));
  const t4 = u * t1 * t3 * C3;
  const at = (x: bigint) => pointAt(Fp.create(x), (y) => y % 2n === u % 2n);
  return (at(P / 2n - t4) ?? at(P / 2n + t4) ?? at(1n + C4 * (t2 * t2 * t3) ** 2n)) as G1;
}

export function hashToG1(message: Uint8Array, domain: string): G1 {
  const wide = expand_message_xmd(message, domain, 96, sha256);
  const half = (at: number) => mapToG1(toBigInt(wide.subarray(at, at + 48)) % P);
  return half(0).add(half(48));
}

export function hashToScalar(...parts: Uint8Array[]): bigint {
  const digest = hash(...parts);
  return (1n + toBigInt(digest.subarray(0, 13)) + LAMBDA * toBigInt(digest.subarray(13, 26))) % R;
}

export function sum(terms: readonly (readonly [bigint, G1])[]): G1 {
  const points = terms.map(([weight, point]) => (weight < 0n ? point.negate() : point));
  return mulAddUnsafe(Point, points, terms.map(([weight]) => (weight < 0n ? -weight : weight) % R));
}

export function* sumInSteps(terms: Parameters<typeof sum>[0]): Steps<G1> {
  yield;
  return sum(terms);
}

export function* pairingsCancel(pairs: readonly (readonly [G1, Lines])[]): Steps<boolean> {
  yield;
  const loops = pairs.filter(([point]) => !point.is0()).map(([point, lines]): [Lines, bigint, bigint] => {
    const { x, y } = point.toAffine();
    return [lines, x, y];
  });
  return Fp12.eql(Fp12.finalExponentiate(bn254.millerLoopBatch(loops)), Fp12.ONE);
}
