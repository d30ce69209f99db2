// Positions, bases and deeds, and the opening check.

import { concat, fromHex, type Span, toBytes, toHex, uint } from "./bytes.js";
import {
  decodeG2, type G1, G2_BYTES, G2_GENERATOR_HEX, hashToG1, hashToScalar,
  type Lines, pairingsCancel, prepare, randomWeight, sum, type Term,
} from "./curve.js";
import type { Reader } from "./encoding.js";
import { must } from "./errors.js";

const ID_BYTES = 32;
const MAX_LEVELS = 4;
const MAX_RADIX = 32;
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
  readonly top: readonly number[];
  private readonly lower: readonly number[];
  private readonly lcm: bigint;
  private readonly bLines: Lines;
  private readonly oneLines: Lines;
  private readonly aLines: readonly Lines[];

  /** Reads a registry key from its id to its last point of G2. */
  constructor(r: Reader) {
    const radices = () => {
      const read = r.list("radices", () => r.varint("a radix", MAX_RADIX), MAX_LEVELS);
      must(read.length > 0 && read.every((radix) => radix >= 2), "the registry key's shape is too small");
      return read;
    };
    this.id = r.fixed(ID_BYTES);
    this.top = radices();
    this.lower = radices();
    this.levels = this.top.length + this.lower.length;
    this.lcm = 1n;
    for (let n = 2n; n < Math.max(...this.top, ...this.lower); n++) this.lcm *= n / gcd(this.lcm, n);

    const b = r.fixed(G2_BYTES);
    const a = r.list("points", () => r.fixed(G2_BYTES), this.levels + 1);
    must(a.length === this.levels + 1, "the verifying key does not fit the shape");
    must(new Set([G2_GENERATOR_HEX, toHex(b), ...a.map(toHex)]).size === a.length + 2, "the verifying key repeats a point");
    this.bLines = prepare(decodeG2(b), this);
    this.oneLines = prepare(decodeG2(fromHex(G2_GENERATOR_HEX)), this);
    this.aLines = a.map(decodeG2).slice(1).map((point) => prepare(point, this));
  }

  /** Reads a shard and a slot, and checks their ranges (condition 2). */
  readPosition(r: Reader): Position {
    return { shard: r.varint("the shard", product(this.top) - 1), slot: r.varint("the slot", product(this.lower) - 1) };
  }

  private digits({ shard, slot }: Position): number[] {
    return [...digitsOf(shard, this.top), ...digitsOf(slot, this.lower)];
  }

  /** Returns the bases h and g and the deed d behind a claim. */
  basesOf(claim: Claim): { h: G1; g: G1; d: bigint } {
    const digits = Uint8Array.from(this.digits(claim));
    const { lo, hi } = claim.deed;
    return {
      h: hashToG1(concat([this.id, digits]), SLOT_DOMAIN),
      g: hashToG1(concat([this.id, digits.subarray(0, this.top.length)]), DEED_DOMAIN),
      d: hashToScalar(toBytes("shardroot deed 1"), this.id, uint(2, lo.length), lo, hi),
    };
  }

  /** Checks the openings of 1 to 256 claims with one multi-pairing. */
  checkClaims(root: G1, claims: readonly Claim[]): void {
    const equations = claims.map((claim) => {
      const { h, g, d } = this.basesOf(claim);
      const rest = sum([[1n, root], [-claim.digest, h], [-d, g]]);
      return this.equation(rest, this.digits(claim), claim.opening);
    });
    must(this.holds(equations.length === 1 ? nth(equations, 0) : combine(equations)), "the opening does not match the root");
  }

  /** Checks that two top openings of a shard open the roots' difference to nothing. */
  checkUnchanged(shard: number, older: { root: G1 } & Opening, newer: { root: G1 } & Opening): void {
    must(Number.isInteger(shard) && shard >= 0 && shard < product(this.top), "the shard is out of range");
    const minus = (x: G1, y: G1) => sum([[1n, x], [-1n, y]]);
    const opening = { a: newer.a.map((a, i) => minus(a, nth(older.a, i))), b: minus(newer.b, older.b) };
    const equation = this.equation(minus(newer.root, older.root), digitsOf(shard, this.top), opening);
    must(this.holds(equation), "the proofs do not show the shard unchanged");
  }

  private equation(rest: G1, digits: readonly number[], opening: Opening): Equation {
    const terms = opening.a.map((a, i): Term => [-BigInt(nth(digits, i)), a]);
    return { ...opening, left: sum([[-this.lcm, rest], ...terms]) };
  }

  private holds({ left, a, b }: Equation): boolean {
    const levels = a.map((point, i) => [point, nth(this.aLines, i)] as const);
    return pairingsCancel([[left, this.bLines], [b, this.oneLines], ...levels]);
  }
}

/** An opening with the point that pairs with [b]_2, negated so that all the pairings cancel. */
interface Equation extends Opening {
  left: G1;
}

/** Adds equations under weights drawn now, after the proof has arrived (condition 5). */
function combine(equations: readonly Equation[]): Equation {
  const weighted = equations.map((equation) => ({ weight: randomWeight(), equation }));
  const column = (pick: (equation: Equation) => G1) => sum(weighted.map((w) => [w.weight, pick(w.equation)]));
  return {
    left: column((e) => e.left),
    a: nth(equations, 0).a.map((_, i) => column((e) => nth(e.a, i))),
    b: column((e) => e.b),
  };
}
