// The chains of request ids of a test's log, and proofs of them as docs/outcome-proofs.md specifies. A proof hides no entry.

import { createHash } from "node:crypto";

export const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
export const hash = (...parts) => createHash("sha256").update(bytes(...parts)).digest();
export const u64 = (n) => Buffer.from(n.toString(16).padStart(16, "0"), "hex");
export const varint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...varint(Math.floor(n / 128))]);
export const list = (items) => Buffer.concat([Buffer.from(varint(items.length)), ...items.map((item) => Buffer.from(item))]);
export const withLength = (data) => bytes(varint(data.length), data);

const OUTCOME_BYTES = { sealed: 1, superseded: 2, refused: 3 };

/** Returns the hash of the tree over some entries, and its encoding. */
function treeOf(entries) {
  if (entries.length <= 3) return [hash(...entries).subarray(0, 26), bytes([1], ...entries)];
  let cut = 3;
  while (2 * cut < entries.length) cut *= 2;
  const [left, right] = [treeOf(entries.slice(0, cut)), treeOf(entries.slice(cut))];
  return [hash(left[0], right[0]).subarray(0, 26), bytes([1], left[1], right[1])];
}

/** One shard's decisions. */
export class TestShard {
  /** By the fingerprint in hex, each with its epoch. */
  decided = new Map();
  cuts = [];
  link = { hash: Buffer.alloc(32), epoch: 0 };
  unsealed = [];

  constructor(number, lo, hi) {
    Object.assign(this, { number, lo, hi });
  }

  /** Makes a verdict true as of the cut of an epoch, unless the write has one. It returns the one that holds. */
  decide(fingerprint, verdict, epoch) {
    if (!this.decided.has(fingerprint)) {
      this.decided.set(fingerprint, { ...verdict, epoch });
      this.unsealed.push(bytes(Buffer.from(fingerprint, "hex"), [OUTCOME_BYTES[verdict.outcome]]));
    }
    return this.decided.get(fingerprint);
  }

  seal(epoch) {
    const entries = this.unsealed.splice(0).sort(Buffer.compare);
    if (entries.length === 0) return;
    const [root, tree] = treeOf(entries);
    const table = hash("shardroot table 1\n", u64(entries.length).subarray(4), root);
    this.cuts.push({ before: this.link, epoch, encoded: bytes(varint(epoch), varint(entries.length), tree, [0]) });
    this.link = { hash: hash(this.link.hash, u64(this.link.epoch), table, u64(epoch)), epoch };
  }

  get leaf() {
    return bytes(varint(this.number), withLength(this.lo), withLength(this.hi), this.link.hash, varint(this.link.epoch));
  }

  /** Encodes its part of a proof, with the cuts after an epoch. */
  prove(path, after) {
    const cuts = this.cuts.filter(({ epoch }) => epoch > after);
    const first = cuts[0]?.before ?? this.link;
    return bytes(this.leaf, list(path), withLength(bytes(first.hash, varint(first.epoch), list(cuts.map((cut) => cut.encoded)))));
  }
}
