// BN254 as docs/formats.md encodes it. No other file touches the pairing library.

import { concat, hash, isBytes, toBigInt, toBytes, toHex } from "./bytes.js";
import { must } from "./errors.js";
import { call, compute, load, mcl, pass, status, type Value } from "./mcl.js";
import { atOnce, type Steps } from "./steps.js";

/** An element of the base field, in Montgomery's form. */
type Fp = Value;
/** A point's x, y and z, which is zero in the identity. */
export type G1 = Value;
export type G2 = Value;
/** The address of a point of G2 with the lines of its Miller loop worked out. */
export type Lines = number;

/** The library has room for larger fields, so the last words of an element mean nothing. */
const [LIMBS, FP_WORDS, G1_WORDS, GT_WORDS] = [8, 12, 36, 144];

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

/** Returns the limbs of n, which is below 2^256, in a value of so many words. */
function limbsOf(n: bigint, words = FP_WORDS): Value {
  const limbs = new BigUint64Array(words / 2);
  for (let i = 0; i < LIMBS / 2; i++, n >>= 64n) limbs[i] = n;
  return new Int32Array(limbs.buffer);
}

/** Multiplying by the first two takes limbs into Montgomery's form, and by the third out of it. */
const [INTO_FP, INTO_FR, OUT] = [limbsOf(2n ** 512n % P), limbsOf(2n ** 512n % R, LIMBS), limbsOf(1n)];
const [ZERO, HALF, IDENTITY] = [limbsOf(0n), limbsOf(P / 2n), new Int32Array(G1_WORDS)];

const add = (a: Fp, b: Fp) => compute(FP_WORDS, mcl.mclBnFp_add, pass(a), pass(b));
const sub = (a: Fp, b: Fp) => compute(FP_WORDS, mcl.mclBnFp_sub, pass(a), pass(b));
const mul = (a: Fp, b: Fp) => compute(FP_WORDS, mcl.mclBnFp_mul, pass(a), pass(b));
const sqr = (a: Fp) => mul(a, a);
const inv = (a: Fp) => compute(FP_WORDS, mcl.mclBnFp_inv, pass(a));
const plus = (a: G1, b: G1) => compute(G1_WORDS, mcl.mclBnG1_add, pass(a), pass(b));

/** Returns n, which must be in (-p, p), as a field element. */
const fp = (n: bigint) => mul(limbsOf(n < 0n ? n + P : n), INTO_FP);

const isOdd = (element: Fp) => ((mul(element, OUT)[0] as number) & 1) === 1;

function isAboveHalf(element: Fp): boolean {
  const limbs = mul(element, OUT);
  let i = LIMBS - 1;
  while (i > 0 && limbs[i] === HALF[i]) i--;
  return (limbs[i] as number) >>> 0 > (HALF[i] as number) >>> 0;
}

function join(...elements: Value[]): Value {
  const joined = new Int32Array(elements.length * FP_WORDS);
  for (const [i, element] of elements.entries()) joined.set(element, i * FP_WORDS);
  return joined;
}

let loading: Promise<void> | undefined;
/** Field elements can be made only once the library has loaded. */
let constants: Record<"one" | "three" | "minusHalf" | "c3" | "c4", Fp>;

/** Compiles the WebAssembly, once. Nothing else here works until it resolves. */
export function loadCurve(): Promise<void> {
  return (loading ??= load().then(() => {
    const c3 = squareRoot(fp(-12n), (root) => !isOdd(root)) as Fp;
    constants = { one: fp(1n), three: fp(3n), minusHalf: fp(P / 2n), c3, c4: mul(fp(-16n), inv(fp(3n))) };
  }));
}

/** Returns the square root of `square` that `wanted` picks, if it has any. */
function squareRoot(square: Fp, wanted: (root: Fp) => boolean): Fp | undefined {
  const root = compute(FP_WORDS, mcl.mclBnFp_squareRoot, pass(square));
  if (status !== 0) return undefined;
  return wanted(root) ? root : sub(ZERO, root);
}

/** Returns the point at x whose y `wanted` picks, if the curve has any there. */
function pointAt(x: Fp, wanted: (y: Fp) => boolean): G1 | undefined {
  const y = squareRoot(add(mul(sqr(x), x), constants.three), wanted);
  return y && join(x, y, constants.one);
}

/** Decodes a compressed point. G1 has prime order, so being on the curve is enough. */
export function decodeG1(bytes: Uint8Array): G1 {
  must(isBytes(bytes) && bytes.length === G1_BYTES, "a point is not 32 bytes");
  const encoded = toBigInt(bytes);
  const flags = Number(encoded >> 254n);
  const x = BigInt.asUintN(254, encoded);
  if (flags === FLAG_IDENTITY && x === 0n) return IDENTITY;
  must((flags === FLAG_LESSER_Y || flags === FLAG_GREATER_Y) && x < P, "a point is badly encoded");
  const point = pointAt(fp(x), (y) => isAboveHalf(y) === (flags === FLAG_GREATER_Y));
  must(point !== undefined, "a point is not on the curve");
  return point;
}

/** Decodes a point of order r. The identity has no encoding. */
export function decodeG2(bytes: Uint8Array): G2 {
  const coordinate = (at: number) => {
    const [imaginary, real] = [toBigInt(bytes.subarray(at, at + 32)), toBigInt(bytes.subarray(at + 32, at + 64))];
    must(imaginary < P && real < P, "a point of G2 is badly encoded");
    return [fp(real), fp(imaginary)];
  };
  const point = join(...coordinate(0), ...coordinate(64), constants.one, ZERO);
  const holds = (test: typeof mcl.mclBnG2_isValid) => call(test, pass(point)) === 1;
  must(holds(mcl.mclBnG2_isValid) && holds(mcl.mclBnG2_isValidOrder), `${toHex(bytes.subarray(0, 4))}... is not a point of G2`);
  return point;
}

/** The Shallue-van de Woestijne map with Z = 1. */
function mapToG1(u: Fp): G1 {
  const { one, minusHalf, c3, c4 } = constants;
  const fourUU = sqr(add(u, u));
  const [t1, t2] = [sub(one, fourUU), add(one, fourUU)];
  const t3 = inv(mul(t1, t2));
  const t4 = mul(mul(u, t1), mul(t3, c3));
  const odd = isOdd(u);
  const at = (x: Fp) => pointAt(x, (y) => isOdd(y) === odd);
  // The map is built so that one of the three is always on the curve.
  return (at(sub(minusHalf, t4)) ?? at(add(minusHalf, t4)) ?? at(add(one, mul(c4, sqr(mul(sqr(t2), t3)))))) as G1;
}

/** `expand_message_xmd` of RFC 9380, for 96 bytes and a domain of at most 255. */
function expand(message: Uint8Array, domain: string): Uint8Array {
  const suffix = concat([toBytes(domain), Uint8Array.of(domain.length)]);
  const first = hash(new Uint8Array(64), message, Uint8Array.of(0, 96, 0), suffix);
  let last: Uint8Array = new Uint8Array(first.length);
  return concat([1, 2, 3].map((n) => (last = hash(first.map((byte, i) => byte ^ (last[i] as number)), Uint8Array.of(n), suffix))));
}

/** `hash_to_curve` of RFC 9380. */
export function hashToG1(message: Uint8Array, domain: string): G1 {
  const wide = expand(message, domain);
  const half = (at: number) => mapToG1(fp(toBigInt(wide.subarray(at, at + 48)) % P));
  return plus(half(0), half(48));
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
  const negated = point.slice();
  negated.set(sub(ZERO, point.subarray(FP_WORDS, 2 * FP_WORDS)), FP_WORDS);
  return negated;
}

/** So many terms take a slow phone about 30 ms. */
const MAX_TERMS = 64;

/** Adds up a few terms. */
export const sum = (terms: readonly Term[]): G1 => atOnce(sumInSteps(terms));

/** Adds up terms. */
export function* sumInSteps(terms: readonly Term[]): Steps<G1> {
  let total: G1 = IDENTITY;
  const weighted: Term[] = [];
  for (const term of terms) {
    if (term[0] === 1n) total = plus(total, term[1]);
    else weighted.push(term);
  }
  for (let at = 0; at < weighted.length; at += MAX_TERMS) {
    const some = weighted.slice(at, at + MAX_TERMS);
    const scalars = some.map(([weight]) => compute(LIMBS, mcl.mclBnFr_mul, pass(limbsOf((weight < 0n ? -weight : weight) % R, LIMBS)), pass(INTO_FR)));
    const points = some.map(([weight, point]) => (weight < 0n ? negate(point) : point));
    total = plus(total, compute(G1_WORDS, mcl.mclBnG1_mulVec, points.map(pass)[0] as number, scalars.map(pass)[0], some.length));
    yield;
  }
  return total;
}

// Lines live in WebAssembly memory, which the garbage collector does not manage.
const abandonedLines = new FinalizationRegistry<Lines>((lines) => {
  mcl.free(lines);
});

/** Prepares point for pairings. The lines are valid for as long as owner lives. */
export function prepare(point: G2, owner: object): Lines {
  const lines = mcl.malloc(8 * mcl.mclBn_getUint64NumToPrecompute());
  call(mcl.mclBn_precomputeG2, lines, pass(point));
  abandonedLines.register(owner, lines);
  return lines;
}

/** Reports whether the product of the pairings is 1. */
export function* pairingsCancel(pairs: readonly (readonly [G1, Lines])[]): Steps<boolean> {
  let product = join(constants.one, ...Array<Fp>(11).fill(ZERO));
  // Two loops at a time share their squarings.
  const left = pairs.filter(([point]) => point.subarray(2 * FP_WORDS, 2 * FP_WORDS + LIMBS).some((limb) => limb !== 0));
  for (let first = left.pop(); first; first = left.pop()) {
    const second = left.pop();
    const loop = second
      ? compute(GT_WORDS, mcl.mclBn_precomputedMillerLoop2, pass(first[0]), first[1], pass(second[0]), second[1])
      : compute(GT_WORDS, mcl.mclBn_precomputedMillerLoop, pass(first[0]), first[1]);
    product = compute(GT_WORDS, mcl.mclBnGT_mul, pass(product), pass(loop));
    yield;
  }
  return call(mcl.mclBnGT_isOne, pass(compute(GT_WORDS, mcl.mclBn_finalExp, pass(product)))) === 1;
}
