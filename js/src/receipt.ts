// Receipts: a question, its proof and a signed root, saved for checking offline.

import type { Part, RangeQuestion } from "./answers.js";
import { concat, EMPTY, equal, hash, MAX_KEY_BYTES, toBytes } from "./bytes.js";
import { list, Reader, varint, withLength } from "./encoding.js";
import { must } from "./errors.js";
import { MAX_KEPT_PREFIXES } from "./history.js";
import { readParts } from "./many.js";

const MAGIC = "shardroot receipt 1\n";
const MANY_MAGIC = "shardroot keys receipt 1\n";
const CHECKSUM_BYTES = 8;
const [KEYS_ONLY, DESCENDING, HIDES_VERSIONS] = [1, 2, 4];

/** A question about a key, a range or many keys, and its proofs. */
export type Evidence = { question: Uint8Array | RangeQuestion; proofs: Uint8Array[] } | { keys: Uint8Array[]; parts: Part[] };

/** A receipt's fields, none of them checked yet. */
export type Receipt = Evidence & { signedRoot: Uint8Array };

const checksum = (body: Uint8Array) => hash(body).subarray(0, CHECKSUM_BYTES);

function readRangeQuestion(r: Reader): RangeQuestion {
  const [start, end, limit, flags] = [r.bytes("the start"), r.bytes("the end"), r.bigVarint(), r.varint("the flags", KEYS_ONLY | DESCENDING | HIDES_VERSIONS)];
  must(limit < 1n << 63n, "the limit is out of range");
  // Rounding a limit above 2^53 changes nothing, since no answer reaches it.
  const question = { start, end, limit: Number(limit), keysOnly: (flags & KEYS_ONLY) !== 0, descending: (flags & DESCENDING) !== 0 };
  if ((flags & HIDES_VERSIONS) === 0) return question;
  const hideVersions = r.list("prefixes", () => r.bytes("a prefix"), MAX_KEPT_PREFIXES);
  must(hideVersions.length > 0, "the receipt lists no prefixes");
  return { ...question, hideVersions };
}

function readOne(r: Reader): Evidence {
  const key = r.bytes("the key", MAX_KEY_BYTES);
  const question = key.length > 0 ? key : readRangeQuestion(r);
  const proofs = r.list("proofs", () => {
    const proof = r.bytes("a proof");
    must(proof.length > 0, "a proof is empty");
    return proof;
  });
  return { question, proofs };
}

function readMany(r: Reader): Evidence {
  const keys = r.list("keys", () => {
    const key = r.bytes("a key", MAX_KEY_BYTES);
    must(key.length > 0, "a key is empty");
    return key;
  });
  return { keys, parts: readParts(r, keys.length) };
}

/** Parses a receipt. */
export function decodeReceipt(data: Uint8Array): Receipt {
  const r = new Reader(data, Infinity);
  const many = equal(data.subarray(0, MANY_MAGIC.length), toBytes(MANY_MAGIC));
  r.magic(many ? MANY_MAGIC : MAGIC);
  const receipt = { signedRoot: r.bytes("the signed root"), ...(many ? readMany(r) : readOne(r)) };
  const body = data.subarray(0, r.offset);
  must(equal(r.fixed(CHECKSUM_BYTES), checksum(body)), "the receipt is damaged: its checksum is wrong");
  r.end();
  return receipt;
}

function encodeQuestion(q: Uint8Array | RangeQuestion): Uint8Array {
  if (q instanceof Uint8Array) return withLength(q);
  const hidden = q.hideVersions ? list(q.hideVersions.map(withLength)) : EMPTY;
  const flags = (q.keysOnly ? KEYS_ONLY : 0) | (q.descending ? DESCENDING : 0) | (q.hideVersions ? HIDES_VERSIONS : 0);
  return concat([withLength(EMPTY), withLength(q.start), withLength(q.end), varint(q.limit), varint(flags), hidden]);
}

const encodePart = ({ indexes, proof }: Part) => concat([list(indexes.map(varint)), withLength(proof)]);

/** Encodes a receipt. */
export function encodeReceipt(receipt: Receipt): Uint8Array {
  const signedRoot = withLength(receipt.signedRoot);
  const body = concat(
    "keys" in receipt
      ? [toBytes(MANY_MAGIC), signedRoot, list(receipt.keys.map(withLength)), list(receipt.parts.map(encodePart))]
      : [toBytes(MAGIC), signedRoot, encodeQuestion(receipt.question), list(receipt.proofs.map(withLength))],
  );
  return concat([body, checksum(body)]);
}
