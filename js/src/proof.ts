// What all proofs share, record and absence proofs, shard proofs and proofs of changes.

import { equal, hash, HASH_BYTES, MAX_KEY_BYTES, MAX_VALUE_BYTES, toBigInt, within } from "./bytes.js";
import { decodeG1, type G1, G1_BYTES, R } from "./curve.js";
import { Reader, repeat } from "./encoding.js";
import { must } from "./errors.js";
import { pageDigest, readPath } from "./page.js";
import type { KeyAnswer } from "./answers.js";
import type { Claim, Move, Opening, Scheme } from "./scheme.js";

export const MAX_PROOF_BYTES = 8 << 20;

export const RECORD = 0x11;
export const ABSENCE = 0x12;
const SHARD = 0x14;
const CHANGES = 0x15;
const MAX_MOVES = 1 << 16;
const SCALAR_BYTES = 32;

/** Reads a point of a proof. */
export function readG1(r: Reader): G1 {
  return decodeG1(r.fixed(G1_BYTES));
}

function readOpening(r: Reader, levels: number): Opening {
  return { a: repeat(levels, () => readG1(r)), b: readG1(r) };
}

/** Makes every check of a record or absence proof but that of its opening. */
export function readKeyProof(scheme: Scheme, key: Uint8Array, proof: Uint8Array): { claim: Claim; answer: KeyAnswer } {
  const r = new Reader(proof, MAX_PROOF_BYTES);
  const format = r.u8();
  must(format === RECORD || format === ABSENCE, "this is not a record or absence proof of version 1");
  const position = scheme.readPosition(r);
  const opening = readOpening(r, scheme.levels);
  const deed = { lo: r.near(key), hi: r.near(key) };
  const shown = readCell(r, scheme, key, format === RECORD, { ...position, deed, opening });
  r.end();
  return shown;
}

/** Reads the cell that settles key, and its path, in the page at place. */
export function readCell(r: Reader, scheme: Scheme, key: Uint8Array, present: boolean, place: Omit<Claim, "digest">): { claim: Claim; answer: KeyAnswer } {
  must(key.length >= 1 && key.length <= MAX_KEY_BYTES, "a key is 1 to 1,024 bytes");
  const span = { lo: r.near(key), hi: r.near(key) };
  const path = readPath(r, 1);
  const value = present ? r.bytes("the value", MAX_VALUE_BYTES) : undefined;
  const record = value ? { key, valueHash: hash(value) } : { key: r.near(key), valueHash: r.fixed(HASH_BYTES) };

  must(within(key, place.deed), "the shard does not own the key");
  must(within(key, span), "the cell does not cover the key");
  must(present || !equal(record.key, key), "the absence proof shows the key itself");
  return {
    claim: { ...place, digest: pageDigest(scheme.id, place, [{ ...span, ...record }], path) },
    answer: value ? { key, present: true, value } : { key, present: false },
  };
}

/** Reads a shard's top opening. */
export function readShardProof(scheme: Scheme, proof: Uint8Array): Opening {
  const r = new Reader(proof, MAX_PROOF_BYTES);
  must(r.u8() === SHARD, "this is not a shard proof of version 1");
  const opening = readOpening(r, scheme.top.length);
  r.end();
  return opening;
}

/** Reads a proof of changes: a shard's proofs under two roots, and how its slots moved between them. */
export function readChanges(scheme: Scheme, proof: Uint8Array): { older: Uint8Array; newer: Uint8Array; moves: Move[] } {
  const r = new Reader(proof, MAX_PROOF_BYTES);
  must(r.u8() === CHANGES, "this is not a proof of changes of version 1");
  const [older, newer] = [r.bytes("the older proof"), r.bytes("the newer proof")];
  let last = -1;
  const readMove = () => {
    const move = { slot: r.varint("a slot", scheme.slots - 1), by: toBigInt(r.fixed(SCALAR_BYTES)) };
    must(move.slot > last && move.by > 0n && move.by < R, "a move is out of order or out of range");
    last = move.slot;
    return move;
  };
  const moves = r.list("moves", readMove, MAX_MOVES);
  r.end();
  return { older, newer, moves };
}
