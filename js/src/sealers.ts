// Who may sign which epochs: the founding sealers and their successions.

import { Point } from "@noble/ed25519";
import { sha512 } from "@noble/hashes/sha2.js";
import type { Handover } from "./answers.js";
import { concat, equal, hash, toBigInt, toBytes, toHex } from "./bytes.js";
import { list, type Reader } from "./encoding.js";
import { must } from "./errors.js";
import type { Steps } from "./steps.js";

export const PUBLIC_KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;
const MAX_SEALERS = 15;
const MAX_SUCCESSIONS = 1024;
/** How many epochs each root log has for its own. */
export const LOG_EPOCHS = 2 ** 40;

/** Returns the number of the root log whose sealers make an epoch. */
export const logOf = (epoch: number) => Math.floor(epoch / LOG_EPOCHS);

/** Returns the first epoch of that log. */
export const logStart = (epoch: number) => logOf(epoch) * LOG_EPOCHS;

/** The order of Ed25519's base point. */
const ORDER = Point.CURVE().n;

/** A signature by the sealer at an index. */
export interface Signature {
  index: bigint;
  bytes: Uint8Array;
}

interface AppointedHandover extends Handover {
  recoveryKeys: Uint8Array[];
  /** The last sealers' signatures for those keys. */
  appointment: Signature[];
}

/** A change of sealers, signed by those before it, or by the recovery keys of its hand-over. */
export interface Succession {
  epoch: bigint;
  sealers: Uint8Array[];
  signatures: Signature[];
  handover: AppointedHandover | undefined;
  /** The encoding of all but the signatures. */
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
export function* signs(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): Steps<boolean> {
  const [encodedR, s] = [signature.subarray(0, PUBLIC_KEY_BYTES), littleEndian(signature.subarray(PUBLIC_KEY_BYTES))];
  const [a, r] = [pointOf(publicKey), pointOf(encodedR)];
  if (signature.length !== SIGNATURE_BYTES || !a || !r || s >= ORDER || a.isSmallOrder()) return false;
  yield;
  const k = littleEndian(sha512(concat([encodedR, publicKey, message]))) % ORDER;
  // The two products of [k]A - [s]B share their doublings.
  const addends = [undefined, a, Point.BASE.negate(), a.subtract(Point.BASE)];
  let sum = Point.ZERO;
  for (let bit = BigInt(ORDER.toString(2).length - 1); bit >= 0n; bit--) {
    const addend = addends[Number(((k >> bit) & 1n) + 2n * ((s >> bit) & 1n))];
    sum = addend ? sum.double().add(addend) : sum.double();
    if (bit % 8n === 0n) yield;
  }
  return r.add(sum).clearCofactor().is0();
}

/** Reads `sealers`. */
export function readSealers(r: Reader, mayBeEmpty = false): Uint8Array[] {
  const sealers = r.list("sealers", () => r.fixed(PUBLIC_KEY_BYTES), MAX_SEALERS);
  must((mayBeEmpty || sealers.length > 0) && new Set(sealers.map(toHex)).size === sealers.length, "the sealers are missing or repeated");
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
    const listed = readSealers(r, true); // A hand-over starts with an empty list.
    const sealers = listed.length > 0 ? listed : readSealers(r);
    const declared = sealers === listed ? undefined : { base: r.varint("the base"), baseTimeMs: r.varint("the base's time"), recoveryKeys: readSealers(r) };
    const [terms, signatures] = [r.since(start), readSignatures(r)];
    const handover = declared && { ...declared, appointment: readSignatures(r) };
    return { epoch, sealers, terms, signatures, handover, encoded: r.since(start) };
  };
  return r.list("successions", readOne, MAX_SUCCESSIONS);
}

function* checkMajority(sealers: readonly Uint8Array[], message: Uint8Array, signatures: readonly Signature[]): Steps<void> {
  must(2 * signatures.length > sealers.length, "too few sealers signed");
  let last = -1n;
  for (const { index, bytes } of signatures) {
    const publicKey = sealers[Number(index)];
    must(index > last && publicKey !== undefined, "the signers are unknown, repeated or out of order");
    must(yield* signs(publicKey, message, bytes), "a sealer's signature is wrong");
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
  *extend(offered: readonly Succession[]): Steps<Lineage> {
    let longer: Lineage | undefined;
    for (const [i, succession] of offered.entries()) {
      const known = this.successions[i];
      if (known) must(equal(known.terms, succession.terms), "a succession contradicts the registry key");
      else longer = yield* (longer ?? this).succeed(succession);
    }
    return longer ?? this;
  }

  private *succeed(succession: Succession): Steps<Lineage> {
    const { epoch, terms, signatures, handover } = succession;
    must(epoch > (this.successions.at(-1)?.epoch ?? 0n) && epoch <= Number.MAX_SAFE_INTEGER, "the successions are out of order");
    const history = hash(this.founding, ...this.successions.map((earlier) => earlier.terms));
    const text = (kind: string, body: Uint8Array) => concat([toBytes(`shardroot ${kind} 1\n`), history, body]);
    if (handover) {
      must(Number(epoch) === logStart(Number(epoch)), "a hand-over does not lead to the start of a root log");
      must(this.beginsLogOf(handover.base) && !this.lostBy(handover.base), "the base of a hand-over is no epoch of the registry's");
      yield* this.checkSigned(this.lastEpoch, text("appointment", list(handover.recoveryKeys)), handover.appointment);
      yield* checkMajority(handover.recoveryKeys, text("hand-over", terms), signatures);
    } else {
      yield* this.checkSigned(Number(epoch), text("succession", terms), signatures);
    }
    return new Lineage(this.founding, this.founders, [...this.successions, succession]);
  }

  /** Checks that a majority of an epoch's sealers signed message. No sealers have a say in another root log. */
  *checkSigned(epoch: number, message: Uint8Array, signatures: readonly Signature[]): Steps<void> {
    must(this.beginsLogOf(epoch), "no hand-over leads to that epoch's root log");
    const sealers = this.successions.filter((s) => s.epoch <= epoch).at(-1)?.sealers ?? this.founders;
    yield* checkMajority(sealers, message, signatures);
  }

  private beginsLogOf(epoch: number): boolean {
    return logOf(epoch) === 0 || this.successions.some((s) => Number(s.epoch) === logStart(epoch));
  }

  /** Returns the hand-over with the earliest base that has declared an epoch lost, among those up to a later epoch. */
  lostBy(epoch: number, later = Infinity): Handover | undefined {
    const all = this.successions.flatMap(({ epoch: start, handover }) => (handover && handover.base < epoch && epoch < start && start <= later ? [handover] : []));
    return all.sort((a, b) => a.base - b.base)[0];
  }

  /** Reports whether the state of one epoch is known to have led to that of another, or is that. */
  precedes(earlier: number, later: number): boolean {
    return earlier <= later && (logOf(earlier) === logOf(later) || (this.beginsLogOf(later) && !this.lostBy(earlier, later)));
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
