// Positions, bases and deeds, and the opening check.

import { concat, fromHex, type Span, toBytes, toHex, uint } from "./bytes.js";
import {
  decodeG2, type G1, G2_BYTES, G2_GENERATOR_HEX, hashToG1, hashToScalar,
  type Lines, negate, pairingsCancel, prepare, randomWeight, sum, sumInSteps, type Term,
} from "./curve.js";
import { type Reader, repeat } from "./encoding.js";
import { must } from "./errors.js";
import { mapInSteps, type Steps } from "./steps.js";

const ID_BYTES = 32;
const MAX_LEVELS = 4;
const MAX_RADIX = 32;
/** Bases of slots that have moved are kept, up to about 20 MB. A watcher needs the same ones in every epoch. */
const MAX_KEPT_BASES = 1 << 16;
const SLOT_DOMAIN = "SHARDROOT-V01-SLOT-with-BN254G1_XMD:SHA-256_SVDW_RO_";
const DEED_DOMAIN = "SHARDROOT-V01-DEED-with-BN254G1_XMD:SHA-256_SVDW_RO_";

/** A slot of a shard. */
export interface Position {
  shard: number;
  slot: number;
}

/** The points A_1.. and B. A shard proof has only the top levels. */
export interface Opening {
  a: G1[];
  b: G1;
}

/** That a slot holds a page's digest, and that its shard owns the range `deed`. */
export interface Claim extends Position {
  deed: Span;
  digest: bigint;
  opening: Opening;
}

/** By how much a slot's value changed. */
export interface Move {
  slot: number;
  by: bigint;
}

const product = (radices: readonly number[]) => radices.reduce((a, b) => a * b);
const gcd = (a: bigint, b: bigint): bigint => (b === 0n ? a : gcd(b, a % b));

/** Writes n in the given radices, most significant first. */
function digitsOf(n: number, radices: readonly number[]): number[] {
  const digits: number[] = [];
  for (const radix of [...radices].reverse()) {
    digits.unshift(n % radix);
    n = Math.floor(n / radix);
  }
  return digits;
}

/** Returns items[i], which the caller knows to exist. */
function nth<T>(items: readonly T[], i: number): T {
  const item = items[i];
  if (item === undefined) throw new RangeError(`no item ${i} of ${items.length}`);
  return item;
}

/** The part of a registry key that never changes: its id, shape and verifying key. */
export class Scheme {
  readonly id: Uint8Array;
  /** The number of digits in a position, k. */
  readonly levels: number;
  /** The number of slots in a shard. */
  readonly slots: number;
  readonly top: readonly number[];
  private readonly lower: readonly number[];
  private readonly lcm: bigint;
  /** Those of [b]_2, of [1]_2, and then of each level's point. */
  private readonly lines: Lines[] = [];
  private readonly movedBases = new Map<number, G1>();

  /** Reads a registry key from its id to its last point of G2. */
  static *read(r: Reader): Steps<Scheme> {
    const scheme = new Scheme(r);
    const b = r.fixed(G2_BYTES);
    const a = r.list("points", () => r.fixed(G2_BYTES), scheme.levels + 1);
    must(a.length === scheme.levels + 1, "the verifying key does not fit the shape");
    must(new Set([G2_GENERATOR_HEX, toHex(b), ...a.map(toHex)]).size === a.length + 2, "the verifying key repeats a point");
    const points = yield* mapInSteps([b, fromHex(G2_GENERATOR_HEX), ...a], decodeG2);
    points.splice(2, 1); // No check needs the first of a.
    scheme.lines.push(...(yield* mapInSteps(points, (point) => prepare(point, scheme))));
    return scheme;
  }

  private constructor(r: Reader) {
    const radices = () => {
      const read = r.list("radices", () => r.varint("a radix", MAX_RADIX), MAX_LEVELS);
      must(read.length > 0 && read.every((radix) => radix >= 2), "the registry key's shape is too small");
      return read;
    };
    this.id = r.fixed(ID_BYTES);
    this.top = radices();
    this.lower = radices();
    this.levels = this.top.length + this.lower.length;
    this.slots = product(this.lower);
    this.lcm = 1n;
    for (let n = 2n; n < Math.max(...this.top, ...this.lower); n++) this.lcm *= n / gcd(this.lcm, n);
  }

  /** Reads a shard and a slot, and checks their ranges (condition 2). */
  readPosition(r: Reader): Position {
    return { shard: r.varint("the shard", product(this.top) - 1), slot: r.varint("the slot", this.slots - 1) };
  }

  /** Returns a position's digits, top first. */
  digits({ shard, slot }: Position): number[] {
    return [...digitsOf(shard, this.top), ...digitsOf(slot, this.lower)];
  }

  /** Returns the base h of a slot. With `keep`, it is not hashed again. */
  slotBase(position: Position, keep = false): G1 {
    const name = position.shard * this.slots + position.slot;
    const base = this.movedBases.get(name) ?? hashToG1(concat([this.id, Uint8Array.from(this.digits(position))]), SLOT_DOMAIN);
    if (keep && this.movedBases.size < MAX_KEPT_BASES) this.movedBases.set(name, base);
    return base;
  }

  /** Returns the base g of a shard's deed. */
  deedBase(shard: number): G1 {
    return hashToG1(concat([this.id, Uint8Array.from(digitsOf(shard, this.top))]), DEED_DOMAIN);
  }

  /** Returns the deed d of a range. */
  deed({ lo, hi }: Span): bigint {
    return hashToScalar(toBytes("shardroot deed 1"), this.id, uint(2, lo.length), lo, hi);
  }

  /**
   * Checks the openings of claims with one multi-pairing. It adds their equations under
   * weights drawn now, after the proofs have arrived (condition 5). A point or base that
   * several claims share is then multiplied once, by the sum of their weights.
   */
  *checkClaims(root: G1, claims: readonly Claim[]): Steps<void> {
    const { slots } = this;
    const [opened, deeds, bs] = [new Weights<number>(), new Weights<number>(), new Weights<G1>()];
    const levels = [...this.top, ...this.lower].map((radix) => repeat(radix, () => new Weights<G1>()));
    let total = 0n;
    for (const [n, claim] of claims.entries()) {
      const weight = n === 0 ? 1n : randomWeight();
      total += weight;
      opened.add(claim.shard * slots + claim.slot, -weight * claim.digest);
      deeds.add(claim.shard, -weight * this.deed(claim.deed));
      bs.add(claim.opening.b, weight);
      for (const [i, digit] of this.digits(claim).entries()) nth(nth(levels, i), digit).add(nth(claim.opening.a, i), weight);
      yield;
    }
    const rest = yield* sumInSteps([
      [total, root],
      ...(yield* opened.terms((at) => this.slotBase({ shard: Math.floor(at / slots), slot: at % slots }))),
      ...(yield* deeds.terms((shard) => this.deedBase(shard))),
    ]);
    // Each A_i is needed under its weight, and under that times its digit. Adding up
    // the points of each digit first gives both for the price of one.
    const [byDigit, a]: [Term[], G1[]] = [[], []];
    for (const level of levels) {
      const sums: Term[] = [];
      for (const [digit, points] of level.entries()) if (points.size > 0) sums.push([BigInt(digit), yield* sumInSteps(yield* points.terms(itself))]);
      byDigit.push(...sums);
      a.push(sum(sums.map(([, point]) => [1n, point])));
    }
    const b = yield* sumInSteps(yield* bs.terms(itself));
    must(yield* this.holds(rest, byDigit, { a, b }), "the opening does not match the root");
  }

  /** Checks that two top openings of a shard open the roots' difference to nothing but moves. */
  *checkMoves(shard: number, older: { root: G1 } & Opening, newer: { root: G1 } & Opening, moves: readonly Move[]): Steps<void> {
    must(Number.isInteger(shard) && shard >= 0 && shard < product(this.top), "the shard is out of range");
    const minus = (x: G1, y: G1) => sum([[1n, x], [-1n, y]]);
    const opening = { a: newer.a.map((a, i) => minus(a, nth(older.a, i))), b: minus(newer.b, older.b) };
    const byDigit = digitsOf(shard, this.top).map((digit, i): Term => [BigInt(digit), nth(opening.a, i)]);
    const moved = yield* sumInSteps(yield* mapInSteps(moves, ({ slot, by }): Term => [by, this.slotBase({ shard, slot }, true)]));
    must(yield* this.holds(minus(minus(newer.root, older.root), moved), byDigit, opening), `the proofs do not show the shard unchanged outside ${moves.length} pages`);
  }

  /** Reports whether opening opens rest to nothing. byDigit is each A_i with its digit. */
  private *holds(rest: G1, byDigit: readonly Term[], { a, b }: Opening): Steps<boolean> {
    const left = negate(yield* sumInSteps([[this.lcm, rest], ...byDigit]));
    return yield* pairingsCancel([left, b, ...a].map((point, i) => [point, nth(this.lines, i)] as const));
  }
}

const itself = (point: G1) => point;

/** A weight for each of some points, or for each of the names of some. */
class Weights<T> extends Map<T, bigint> {
  add(name: T, weight: bigint): void {
    this.set(name, (this.get(name) ?? 0n) + weight);
  }

  terms(pointOf: (name: T) => G1): Steps<Term[]> {
    return mapInSteps(this, ([name, weight]): Term => [weight, pointOf(name)]);
  }
}
