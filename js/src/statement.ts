// The statement that the sealers sign with each root, its tree of shards, and its annex.

import type { Checkpoint } from "./answers.js";
import { below, compare, concat, equal, hash, HASH_BYTES, type Span, toBytes } from "./bytes.js";
import { Reader, varint, withLength } from "./encoding.js";
import { must } from "./errors.js";
import { Outcomes } from "./outcome.js";
import { rootOfPath } from "./rootlog.js";
import { type Lineage, logOf, readSignatures, readSuccessions } from "./sealers.js";
import { atOnce } from "./steps.js";

const MAX_STATEMENT_BYTES = 2 << 20;
const MAX_ANNEX_BYTES = 8 << 20;
/** The longest duration that Go holds. */
const MAX_TOOK_MS = 9223372036854;

/** What a statement says of one shard that owns keys. */
export interface ShardLeaf extends Span {
  shard: number;
  /** The head of its chain of request ids, and the epoch of that chain's last link. */
  ids: Uint8Array;
  cutEpoch: number;
}

/** A place in the root log where the dates may not show how much time went by. */
export interface ClockStep {
  epoch: number;
  /** The dates of the root before that epoch's, and of its own. */
  beforeMs: number;
  afterMs: number;
  /** What the sealers' timers counted between the two, if any ran. */
  tookMs: number | undefined;
}

/** The epochs from `first` up to `end`. An `end` of 0 is no bound. */
interface Run {
  first: number;
  end: number;
}

/** The lists that a statement names by their hash. */
export interface Annex {
  /** Every step of the clocks after the epoch `stepsFrom`, in order. */
  steps: ClockStep[];
  stepsFrom: number;
  /**
   * Returns the first epoch from the given one on that the statement does not call gone for some keys.
   * An epoch is gone if it lies before the window, and the archives do not have all those keys among them.
   */
  nextKept(keys: Span, epoch: number): number;
}

/** What most sealers have signed with a root. A beat is a regular seal, of which there is one every two seconds by default. */
export class SealedStatement {
  readonly epoch: number;
  readonly timeMs: number;
  readonly checkpoint: Checkpoint;
  readonly beat: number;
  /** No later epoch seals a batch that was judged by an epoch of an earlier beat. */
  readonly judgedFromBeat: number;
  /** The oldest epoch that a live request id names. */
  readonly oldestId: number;
  /** The oldest epoch that the nodes must prove. */
  readonly windowStart: number;
  /** The oldest epoch that the archives must prove. */
  readonly archivedFrom: number;

  /** @internal The sealers that were known, with any changes that came with the statement. */
  readonly lineage: Lineage;

  private readonly shardSlots: number;
  private readonly shards: Uint8Array;
  private readonly annex: Uint8Array;

  /** @internal Checks a signed statement of the registry with the given id. */
  constructor(id: Uint8Array, known: Lineage, signed: Uint8Array) {
    const r = new Reader(signed, MAX_STATEMENT_BYTES);
    must(r.u8() === 1, "this is not a statement of version 1");
    const start = r.offset;
    const log = r.varint("the root log's number");
    r.fixed(HASH_BYTES); // It names the recovery keys, for monitors.
    const epoch = (this.epoch = r.varint("the epoch"));
    must(log === logOf(epoch), "the statement's epoch is not in its root log");
    this.timeMs = r.varint("the time");
    this.checkpoint = { size: r.varint("the log's size"), hash: r.fixed(HASH_BYTES) };
    must(this.checkpoint.size === epoch + 1, "the statement's checkpoint does not end with its epoch");
    this.beat = r.varint("the beat", epoch);
    this.judgedFromBeat = r.varint("the oldest judged beat", this.beat);
    this.oldestId = r.varint("the oldest id's epoch", epoch);
    this.shardSlots = r.varint("the number of shards", 2 ** 32 - 1);
    this.shards = r.fixed(HASH_BYTES);
    this.windowStart = r.varint("the window's start", epoch);
    r.varint("the first epoch that has not expired", epoch);
    this.archivedFrom = r.varint("the first archived epoch", epoch);
    this.annex = r.fixed(HASH_BYTES);
    r.bytes("what later releases say");
    const text = concat([toBytes("shardroot statement 1\n"), id, r.since(start)]);
    const [signatures, successions] = [readSignatures(r), readSuccessions(r)];
    r.end();
    this.lineage = atOnce(known.extend(successions));
    atOnce(this.lineage.checkSigned(epoch, text, signatures));
  }

  /** Throws a VerificationError unless path shows that leaf was a shard's in this epoch. */
  checkShard({ shard, lo, hi, ids, cutEpoch }: ShardLeaf, path: readonly Uint8Array[]): void {
    const isCount = (n: number) => Number.isSafeInteger(n) && n >= 0;
    must(isCount(shard) && isCount(cutEpoch) && shard < this.shardSlots && ids.length === HASH_BYTES, "the statement has no such shard");
    const leaf = hash(Uint8Array.of(0), varint(shard), withLength(lo), withLength(hi), ids, varint(cutEpoch));
    must(equal(rootOfPath(leaf, shard, this.shardSlots, path), this.shards), `shard ${shard} is not so in the statement of epoch ${this.epoch}`);
  }

  /** Checks a proof of what has become of some writes. An old statement is as good as a new one, since it can only prove less. */
  checkOutcomes(proof: Uint8Array): Outcomes {
    return new Outcomes(this, proof);
  }

  /** Parses an annex, and throws a VerificationError unless it is this statement's. */
  checkAnnex(annex: Uint8Array): Annex {
    const r = new Reader(annex, MAX_ANNEX_BYTES);
    must(equal(hash(annex), this.annex), `this is not the annex of the statement of epoch ${this.epoch}`);
    must(r.u8() === 1, "this is not an annex of version 1");
    const readRuns = () => r.list("runs", () => ({ first: r.varint("an epoch"), end: r.varint("an epoch") }));
    // The interval, the retentions, the leases and the lessors are for archives.
    r.bigVarint();
    r.bigVarint();
    r.list("retentions", () => [r.bigVarint(), r.varint("an epoch")]);
    readRuns();
    r.bytes("the lessors");
    const pieces = r.list("pieces", () => ({ lo: r.bytes("a key"), runs: readRuns() }));
    const stepsFrom = r.varint("an epoch");
    const steps = r.list("steps", () => ({
      epoch: r.varint("an epoch"),
      beforeMs: r.varint("a time"),
      afterMs: r.varint("a time"),
      tookMs: r.bool() ? r.varint("a duration", MAX_TOOK_MS) : undefined,
    }));
    r.bytes("what later releases say");
    r.end();
    const nextKept = (keys: Span, epoch: number) => {
      const needed = pieces.filter(({ lo }, i) => below(lo, keys.hi) && (i + 1 === pieces.length || compare(pieces[i + 1]?.lo ?? lo, keys.lo) > 0));
      return epoch >= this.windowStart || pieces.length === 0 ? Math.max(epoch, this.windowStart) : this.nextInAll(needed.map(({ runs }) => runs), epoch);
    };
    return { steps, stepsFrom, nextKept };
  }

  /** Returns the first archived epoch from the given one on that each list has, or else the window's start. */
  private nextInAll(lists: readonly Run[][], from: number): number {
    for (let epoch = Math.max(from, this.archivedFrom); epoch < this.windowStart; ) {
      const next = lists.reduce((latest, runs) => Math.max(latest, runs.find(({ end }) => end === 0 || end > epoch)?.first ?? Infinity), epoch);
      if (next === epoch) return epoch;
      epoch = next;
    }
    return this.windowStart;
  }
}
