// A shard's chain of cuts, each with tables of the writes that it decided. docs/outcome-proofs.md specifies the bytes.

import { concat, EMPTY, equal, hash, HASH_BYTES, shortHash, toBytes, uint } from "./bytes.js";
import { Reader } from "./encoding.js";
import { must } from "./errors.js";

/** A fingerprint is the start of the digest that a publisher signs. An entry adds the byte of an outcome. */
export const FINGERPRINT_BYTES = 16;
const ENTRY_BYTES = FINGERPRINT_BYTES + 1;
const [LEAF_ENTRIES, NODE_BYTES] = [3, 26];
const MAX_ENTRIES = 2 ** 30;

const [TABLE_TAG, TAKEN_TAG] = [toBytes("shardroot table 1\n"), toBytes("shardroot taken 2\n")];
const EMPTY_TABLE = hash(EMPTY);

/** How a cut can decide a write, by the byte of its entry. */
const DECISIONS = [undefined, "sealed", "superseded", "condition_failed"] as const;

/** It binds all of a shard's cuts, up to the one that was sealed in its epoch. */
export interface Link {
  hash: Uint8Array;
  epoch: number;
}

/** What a chain shows of one write: a decision, that no cut after its id's epoch has it, or nothing. */
export type Finding = { outcome: NonNullable<(typeof DECISIONS)[number]>; epoch: number } | "absent" | undefined;

/** The entries that a proof shows of one table. */
class ShownTable {
  readonly hash: Uint8Array;
  private readonly entries: Uint8Array;
  /** The index of each entry before which some are hidden, and the number of entries if the last ones are. */
  private readonly gaps = new Set<number>();

  constructor(r: Reader) {
    const leaves: Uint8Array[] = [];
    let shown = 0;
    const readTree = (count: number): Uint8Array => {
      if (!r.bool()) {
        this.gaps.add(shown);
        return r.fixed(NODE_BYTES);
      }
      if (count > LEAF_ENTRIES) {
        const left = LEAF_ENTRIES * 2 ** (31 - Math.clz32(Math.ceil(count / LEAF_ENTRIES) - 1));
        return shortHash(NODE_BYTES, [readTree(left), readTree(count - left)]);
      }
      const leaf = r.fixed(count * ENTRY_BYTES);
      for (let at = FINGERPRINT_BYTES; at < leaf.length; at += ENTRY_BYTES) must(DECISIONS[leaf[at] as number] !== undefined, "an entry has an unknown outcome");
      leaves.push(leaf);
      shown += count;
      return shortHash(NODE_BYTES, [leaf]);
    };
    const count = r.varint("the number of entries", MAX_ENTRIES);
    this.hash = count === 0 ? EMPTY_TABLE : hash(TABLE_TAG, uint(4, count), readTree(count));
    this.entries = concat(leaves);
  }

  /** Returns the decision on a write, "hidden" if it may be among the entries that are left out, and otherwise nothing. */
  find(fingerprint: Uint8Array): (typeof DECISIONS)[number] | "hidden" {
    const { entries } = this;
    let [first, end] = [0, entries.length / ENTRY_BYTES];
    while (first < end) {
      const middle = (first + end) >> 1;
      const at = middle * ENTRY_BYTES;
      let same = 0;
      while (same < FINGERPRINT_BYTES && entries[at + same] === fingerprint[same]) same++;
      if (same === FINGERPRINT_BYTES) return DECISIONS[entries[at + same] as number];
      if ((entries[at + same] as number) < (fingerprint[same] as number)) first = middle + 1;
      else end = middle;
    }
    return this.gaps.has(first) ? "hidden" : undefined;
  }
}

/** What a proof shows of a shard's newest cuts. */
export class Chain {
  private readonly startEpoch: number;
  /** The newest comes first. */
  private readonly cuts: { epoch: number; tables: ShownTable[] }[];

  /** Throws a VerificationError unless the proof's cuts lead to the link `end`. */
  constructor(end: Link, proof: Uint8Array) {
    const r = new Reader(proof, Infinity);
    let link: Link = { hash: r.fixed(HASH_BYTES), epoch: r.varint("an epoch") };
    this.startEpoch = link.epoch;
    this.cuts = r.list("cuts", () => {
      const [epoch, attested, taken] = [r.varint("an epoch"), new ShownTable(r), new ShownTable(r)];
      const cut = taken.hash === EMPTY_TABLE ? attested.hash : hash(TAKEN_TAG, attested.hash, taken.hash);
      link = { hash: hash(link.hash, uint(8, link.epoch), cut, uint(8, epoch)), epoch };
      return { epoch, tables: [attested, taken] };
    }).reverse();
    r.end();
    must(link.epoch === end.epoch && equal(link.hash, end.hash), "the cuts do not lead to the end of the chain");
  }

  /** Looks a write up. Two members have attested each table, so at least one honest member has sorted it. */
  find(fingerprint: Uint8Array, idEpoch: number): Finding {
    let absent = this.startEpoch <= idEpoch;
    for (const { epoch, tables } of this.cuts) {
      if (epoch <= idEpoch) break;
      for (const table of tables) {
        const outcome = table.find(fingerprint);
        if (outcome === "hidden") absent = false;
        else if (outcome) return { outcome, epoch };
      }
    }
    return absent ? "absent" : undefined;
  }
}
