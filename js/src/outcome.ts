// Decides what has become of a write, from a statement and a proof of outcomes. docs/outcome-proofs.md specifies it.

import { compare, HASH_BYTES, isBytes, placeOf, type Span, within } from "./bytes.js";
import { Reader } from "./encoding.js";
import { must } from "./errors.js";
import { Chain, FINGERPRINT_BYTES } from "./idtable.js";
import type { SealedStatement } from "./statement.js";

const MAX_PROOF_BYTES = 16 << 20;
const FORMAT = 0x18;

/** Each says more than those before it. */
const OUTCOMES = ["unproven", "pending", "doomed", "expired", "condition_failed", "superseded", "sealed"] as const;

/** What a publisher knows of a write, or of one key of a transaction. */
export interface OutcomeQuestion {
  key: Uint8Array;
  /** The first 16 bytes of the digest that was signed. */
  fingerprint: Uint8Array;
  /** The epoch of its request id. */
  idEpoch: number;
  /** The highest of all the signatures that were ever sent for it. It must be 0 unless the id is bound to the write key. */
  deadline: number;
}

/** What is proven of a write or a transaction. */
export interface OutcomeVerdict {
  /**
   * `pending` says that no epoch so far has decided it, and `expired` that none ever will unless it is signed again.
   * A `doomed` transaction is never applied, but some shard has yet to show that no condition failed earlier.
   */
  readonly outcome: (typeof OUTCOMES)[number];
  /** That of the decision, or else the statement's. It is 0 if nothing is proven. */
  readonly epoch: number;
}

/** @internal */
export const UNPROVEN: OutcomeVerdict = Object.freeze({ outcome: "unproven", epoch: 0 });

const rankOf = ({ outcome }: Pick<OutcomeVerdict, "outcome">) => OUTCOMES.indexOf(outcome);

/** @internal Reports whether no proof can add to a verdict. */
export const isFinal = (v: OutcomeVerdict): boolean => rankOf(v) >= rankOf({ outcome: "expired" });

/** Returns the one that says more of two verdicts on one question. Drop an `expired` one on signing again. */
export function betterVerdict(a: OutcomeVerdict, b: OutcomeVerdict): OutcomeVerdict {
  return rankOf(b) > rankOf(a) || (b.outcome === a.outcome && b.epoch > a.epoch) ? b : a;
}

/**
 * Returns what is proven of a transaction, given the verdict on each of its keys, and whether the operation on that key has a condition.
 *
 * The sealers take all its parts in one epoch or none, so any one shard can show that it is sealed or expired.
 * It has failed as of the first epoch in which a condition did, which takes the word of each shard that has one.
 */
export function txnVerdict(keys: readonly OutcomeVerdict[], conditional: readonly boolean[]): OutcomeVerdict {
  if (keys.length !== conditional.length) throw new RangeError("say of each key whether it has a condition");
  const best = keys.reduce(betterVerdict, UNPROVEN);
  if (best.outcome !== "condition_failed") return best;
  const epoch = keys.reduce((first, v) => (v.outcome === "condition_failed" ? Math.min(first, v.epoch) : first), best.epoch);
  const mayBeEarlier = keys.some((v, i) => conditional[i] && !isFinal(v) && (v.outcome !== "pending" || v.epoch < epoch));
  return { outcome: mayBeEarlier ? "doomed" : "condition_failed", epoch };
}

/** A proof of outcomes that has been checked. */
export class Outcomes {
  /** In the order of their keys. */
  private readonly shards: (Span & { chain: Chain })[];

  /** @internal */
  constructor(
    private readonly statement: SealedStatement,
    proof: Uint8Array,
  ) {
    const r = new Reader(proof, MAX_PROOF_BYTES);
    must(r.u8() === FORMAT, "this is not a proof of outcomes");
    let last: Uint8Array | undefined;
    this.shards = r.list("shards", () => {
      const leaf = { shard: r.varint("a shard's number"), lo: r.bytes("a key"), hi: r.bytes("a key"), ids: r.fixed(HASH_BYTES), cutEpoch: r.varint("an epoch") };
      must(!last || compare(last, leaf.lo) < 0, "the shards of a proof of outcomes do not ascend");
      last = leaf.lo;
      statement.checkShard(leaf, r.list("hashes", () => r.fixed(HASH_BYTES)));
      return { lo: leaf.lo, hi: leaf.hi, chain: new Chain({ hash: leaf.ids, epoch: leaf.cutEpoch }, r.bytes("a chain")) };
    });
    r.end();
  }

  /** Returns what the proof shows of a write. Only the shard that has the key is heard. */
  verdict({ key, fingerprint, idEpoch, deadline }: OutcomeQuestion): OutcomeVerdict {
    // A malformed question would be found in no table, and so be called expired.
    if (!isBytes(key) || !isBytes(fingerprint) || fingerprint.length !== FINGERPRINT_BYTES || !(idEpoch >= 0 && deadline >= 0)) {
      throw new RangeError("a question has a key, a fingerprint of 16 bytes, the id's epoch and a deadline");
    }
    const shard = this.shards[placeOf(this.shards, key)];
    if (!shard || !within(key, shard)) return UNPROVEN;
    const { epoch, oldestId, judgedFromBeat } = this.statement;
    // Once an id has expired, a merge may have dropped the chain that has its write, or
    // the earlier of a transaction's failed conditions. What was applied stays so.
    const [found, lives] = [shard.chain.find(fingerprint, idEpoch), idEpoch >= oldestId];
    if (typeof found === "object" && (lives || found.outcome !== "condition_failed")) return found;
    if (found !== "absent" || !lives) return UNPROVEN;
    return { outcome: deadline !== 0 && deadline < judgedFromBeat ? "expired" : "pending", epoch };
  }
}

/** A signed statement and a proof of outcomes under it, as a node sends them. Both are empty if it has nothing to prove. */
export interface OfferedProof {
  statement: Uint8Array;
  proof: Uint8Array;
}

/** @internal */
export const readOfferedProof = (r: Reader): OfferedProof => ({ statement: r.bytes("the statement"), proof: r.bytes("the proof") });
