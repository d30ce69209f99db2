// Receipts: a question, its proof and a signed root, saved for checking offline.

import type { RangeQuestion } from "./answers.js";
import { concat, EMPTY, equal, hash, MAX_KEY_BYTES, toBytes } from "./bytes.js";
import { list, Reader, varint, withLength } from "./encoding.js";
import { must } from "./errors.js";

const MAGIC = "shardroot receipt 1\n";
const CHECKSUM_BYTES = 8;

/** A receipt's fields, none of them checked yet. */
export interface Receipt {
  signedRoot: Uint8Array;
  /** A key, or a range. */
  question: Uint8Array | RangeQuestion;
  proofs: Uint8Array[];
}

const checksum = (body: Uint8Array) => hash(body).subarray(0, CHECKSUM_BYTES);

function readRangeQuestion(r: Reader): RangeQuestion {
  const [start, end, limit] = [r.bytes("the start"), r.bytes("the end"), r.bigVarint()];
  must(limit < 1n << 63n, "the limit is out of range");
  // Rounding a limit above 2^53 changes nothing, since no answer reaches it.
  return { start, end, limit: Number(limit), keysOnly: r.bool() };
}

/** Parses a receipt. */
export function decodeReceipt(data: Uint8Array): Receipt {
  const r = new Reader(data, Infinity);
  r.magic(MAGIC);
  const signedRoot = r.bytes("the signed root");
  const key = r.bytes("the key", MAX_KEY_BYTES);
  const question = key.length > 0 ? key : readRangeQuestion(r);
  const proofs = r.list("proofs", () => {
    const proof = r.bytes("a proof");
    must(proof.length > 0, "a proof is empty");
    return proof;
  });
  const body = data.subarray(0, r.offset);
  must(equal(r.fixed(CHECKSUM_BYTES), checksum(body)), "the receipt is damaged: its checksum is wrong");
  r.end();
  return { signedRoot, question, proofs };
}

/** Encodes a receipt. */
export function encodeReceipt({ signedRoot, question: q, proofs }: Receipt): Uint8Array {
  const question =
    q instanceof Uint8Array
      ? [withLength(q)]
      : [withLength(EMPTY), withLength(q.start), withLength(q.end), varint(q.limit), Uint8Array.of(Number(q.keysOnly))];
  const body = concat([toBytes(MAGIC), withLength(signedRoot), ...question, list(proofs.map(withLength))]);
  return concat([body, checksum(body)]);
}
