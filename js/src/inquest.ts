// Finds the epoch of a transaction's failed condition. Each shard records only its own failure, and two may
// do so in different epochs. The first of those counts, so that every call under one id names the same.

import { decides, type Verdict } from "./primaries.js";
import type { Operation } from "./signing.js";

/** What one call knows of the failures that shards have recorded. Operations go by their indexes. */
export class Inquest {
  /** No shard can have recorded a failure before this epoch. */
  soonest = 0;
  private first: Verdict | undefined;
  /** For each operation that has a condition, until its shard tells of a failure: the attempts whose end is not known. */
  private readonly open = new Map<number, number>();

  constructor(operations: readonly Operation[], sentBefore: boolean) {
    for (const [i, { condition }] of operations.entries()) if (condition !== undefined) this.open.set(i, Number(sentBefore));
  }

  sent(operation: number): void {
    this.count(operation, (open) => open + 1);
  }

  /** Takes the end of one attempt, and returns the transaction's decision once there is one. */
  heard(operation: number, v: Verdict): Verdict | undefined {
    if (v.outcome !== "refused") return decides(v) ? v : undefined;
    if (decides(v)) {
      this.open.delete(operation);
      if ((v.epoch ?? 0) < this.firstEpoch) this.first = v;
    }
    // A conflict speaks for the earlier attempts too, since the shard has looked the id up.
    this.count(operation, (open) => (v.reason === "conflict" ? 0 : Math.max(0, open - 1)));
    return this.first && ![...this.open.keys()].some((i) => this.needs(i)) ? this.first : undefined;
  }

  /** Reports whether the transaction has failed, and the operation's shard has yet to say whether it did so there first. */
  needs(operation: number): boolean {
    return this.first !== undefined && this.firstEpoch > this.soonest && Boolean(this.open.get(operation));
  }

  private get firstEpoch(): number {
    return this.first ? (this.first.epoch ?? 0) : Infinity;
  }

  private count(operation: number, next: (open: number) => number): void {
    const open = this.open.get(operation);
    if (open !== undefined) this.open.set(operation, next(open));
  }
}
