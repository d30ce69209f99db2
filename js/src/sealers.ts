// Who may sign which epochs: the founding sealers and their successions.

import { Point } from "@noble/ed25519";
import { sha512 } from "@noble/hashes/sha2.js";
import { concat, equal, hash, toBigInt, toBytes, toHex } from "./bytes.js";
import { list, type Reader } from "./encoding.js";
import { must } from "./errors.js";

export const PUBLIC_KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;
const MAX_SEALERS = 15;
const MAX_SUCCESSIONS = 1024;

/** The order of Ed25519's base point. */
const ORDER = Point.CURVE().n;

/** A signature by the sealer at an index. */
export interface Signature {
  index: bigint;
  bytes: Uint8Array;
}

/** A change of sealers, signed by those before it. */
export interface Succession {
  epoch: bigint;
  sealers: Uint8Array[];
  signatures: Signature[];
  /** The encoding of the epoch and the sealers. */
  terms: Uint8Array;
  /** The encoding of the whole succession. */
  encoded: Uint8Array;
}

const littleEndian = (bytes: Uint8Array) => toBigInt(Uint8Array.from(bytes).reverse());

function pointOf(bytes: Uint8Array): Point | undefined {
  try {
    return Point.fromBytes(bytes, false);
  } catch {
    return undefined;
  }
}

/**
 * Reports whether signature is good under RFC 8032, section 5.1.7, and its key is not of small order. The library's own
 * check first builds a table for the base point, which would freeze a phone for as long as a dozen checks take.
 */
export function signs(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const [encodedR, s] = [signature.subarray(0, PUBLIC_KEY_BYTES), littleEndian(signature.subarray(PUBLIC_KEY_BYTES))];
  const [a, r] = [pointOf(publicKey), pointOf(encodedR)];
  if (signature.length !== SIGNATURE_BYTES || !a || !r || s >= ORDER || a.isSmallOrder()) return false;
  const k = littleEndian(sha512(concat([encodedR, publicKey, message]))) % ORDER;
  // The two products of [k]A - [s]B share their doublings.
  const addends = [undefined, a, Point.BASE.negate(), a.subtract(Point.BASE)];
  let sum = Point.ZERO;
  for (let bit = BigInt(ORDER.toString(2).length - 1); bit >= 0n; bit--) {
    const addend = addends[Number(((k >> bit) & 1n) + 2n * ((s >> bit) & 1n))];
    sum = addend ? sum.double().add(addend) : sum.double();
  }
  return r.add(sum).clearCofactor().is0();
}

/** Reads `sealers`. */
export function readSealers(r: Reader): Uint8Array[] {
  const sealers = r.list("sealers", () => r.fixed(PUBLIC_KEY_BYTES), MAX_SEALERS);
  must(sealers.length > 0 && new Set(sealers.map(toHex)).size === sealers.length, "the sealers are missing or repeated");
  return sealers;
}

/** Reads `signatures`. */
export function readSignatures(r: Reader): Signature[] {
  return r.list("signatures", () => ({ index: r.bigVarint(), bytes: r.fixed(SIGNATURE_BYTES) }));
}

/** Reads a list of successions, without checking their signatures. */
export function readSuccessions(r: Reader): Succession[] {
  const readOne = () => {
    const start = r.offset;
    const epoch = r.bigVarint();
    const sealers = readSealers(r);
    const terms = r.since(start);
    return { epoch, sealers, terms, signatures: readSignatures(r), encoded: r.since(start) };
  };
  return r.list("successions", readOne, MAX_SUCCESSIONS);
}

function checkMajority(sealers: readonly Uint8Array[], message: Uint8Array, signatures: readonly Signature[]): void {
  must(2 * signatures.length > sealers.length, "too few sealers signed");
  let last = -1n;
  for (const { index, bytes } of signatures) {
    const publicKey = sealers[Number(index)];
    must(index > last && publicKey !== undefined, "the signers are unknown, repeated or out of order");
    must(signs(publicKey, message, bytes), "a sealer's signature is wrong");
    last = index;
  }
}

/** An immutable, checked chain of sealers. */
export class Lineage {
  constructor(
    /** The registry key's bytes, up to the end of the founding sealers. */
    readonly founding: Uint8Array,
    private readonly founders: readonly Uint8Array[],
    private readonly successions: readonly Succession[] = [],
  ) {}

  /** Checks a chain that starts at the founding, and returns the longer of it and this. */
  extend(offered: readonly Succession[]): Lineage {
    const chain = [...this.successions];
    for (const [i, succession] of offered.entries()) {
      const known = chain[i];
      if (known) {
        must(equal(known.terms, succession.terms), "a succession contradicts the registry key");
        continue;
      }
      const last = chain.at(-1);
      must(succession.epoch > (last?.epoch ?? 0n), "the successions are out of order");
      const history = hash(this.founding, ...chain.map((earlier) => earlier.terms));
      const message = concat([toBytes("shardroot succession 1\n"), history, succession.terms]);
      checkMajority(last?.sealers ?? this.founders, message, succession.signatures);
      chain.push(succession);
    }
    return chain.length === this.successions.length ? this : new Lineage(this.founding, this.founders, chain);
  }

  /** Checks that a majority of an epoch's sealers signed message. */
  checkSigned(epoch: number, message: Uint8Array, signatures: readonly Signature[]): void {
    const sealers = this.successions.filter((s) => s.epoch <= epoch).at(-1)?.sealers ?? this.founders;
    checkMajority(sealers, message, signatures);
  }

  /** The first epoch of the last sealers that are known. */
  get lastEpoch(): number {
    return Number(this.successions.at(-1)?.epoch ?? 0n);
  }

  /** Encodes the successions that lead from the founding to an epoch's sealers, and at least `least` of them. */
  encodeUpTo(epoch: number, least: number): Uint8Array {
    return list(this.successions.filter((s, i) => i < least || s.epoch <= epoch).map((s) => s.encoded));
  }

  /** Encodes the whole registry key. */
  encode(): Uint8Array {
    return concat([this.founding, list(this.successions.map((s) => s.encoded))]);
  }
}
