// Gives large transactions their turns, so that those which wait for a dead shard hold up no others.

import type { Verdict } from "./verdict.js";

/** Parts of this size take their turns apart. A few that wait for a dead shard could otherwise have all the room. */
const LARGE_PART_BYTES = 16 << 10;

export const isLargePart = (bytes: number) => bytes >= LARGE_PART_BYTES;

/** A shard, or undefined without a map. */
type Shard = number | undefined;

/** A transaction with a large part. */
export interface Large {
  bytes: number;
  shards: Shard[];
  /** The shards that a large part of it may have to wait for. */
  partners: Shard[];
  /** Those of its shards at which the last attempt got nowhere. */
  failures: Map<Shard, Verdict>;
  /** It goes beside the others, on lanes of its own. */
  passes?: boolean;
  /** For how long a failing shard held it back, which counts as one change of primary. */
  heldMs?: number;
}

interface Waiter {
  /** Since when one of its shards has been failing. */
  since?: number | undefined;
  resolve: (refusal?: Verdict) => void;
}

const bytesOf = (some: Large[]) => some.reduce((total, { bytes }) => total + bytes, 0);

/** Returns the partners that most of some transactions have in common. */
function commonPartners(some: Large[]): Shard[] {
  const counts = new Map<Shard, number>();
  for (const shard of some.flatMap(({ partners }) => partners)) counts.set(shard, (counts.get(shard) ?? 0) + 1);
  const most = Math.max(0, ...counts.values());
  return [...counts].filter(([, count]) => 2 * count > most).map(([shard]) => shard);
}

/** Lets about `roomBytes` be under way, and as many more that need none of the shards which those may be waiting for. */
export class LargeTurns {
  private readonly underWay = new Set<Large>();
  private readonly waiting = new Map<Large, Waiter>();
  private due = false;

  constructor(private readonly roomBytes: number, private readonly patienceMs: number, private readonly closed: AbortSignal) {
    closed.addEventListener("abort", () => {
      this.review();
    });
  }

  /** Resolves at its turn, or with a refusal once the publisher is closed or it has waited in vain for a shard that fails. */
  enter(large: Large): Promise<Verdict | undefined> {
    this.review();
    return new Promise((resolve) => this.waiting.set(large, { resolve }));
  }

  leave(large: Large): void {
    if (this.underWay.delete(large)) this.review();
  }

  /** Follows a change to the failures. */
  review(): void {
    if (this.due) return;
    this.due = true;
    queueMicrotask(() => {
      this.due = false;
      this.admit();
    });
  }

  private admit(): void {
    const failures = new Map([...this.underWay].flatMap((large) => [...large.failures]));
    const ahead = [...this.underWay].filter(({ passes }) => !passes);
    let [aheadBytes, passingBytes] = [bytesOf(ahead), bytesOf([...this.underWay]) - bytesOf(ahead)];
    let suspects = failures.size > 0 ? [...failures.keys()] : undefined;
    for (const [large, waiter] of this.waiting) {
      const failure = large.shards.map((shard) => failures.get(shard)).find(Boolean);
      if (waiter.since !== undefined) large.heldMs = Math.min(performance.now() - waiter.since, this.patienceMs);
      waiter.since = failure && (waiter.since ?? performance.now());
      if (this.closed.aborted || (waiter.since !== undefined && performance.now() - waiter.since >= this.patienceMs)) {
        this.waiting.delete(large);
        waiter.resolve({ ...(this.closed.aborted ? { reason: "canceled" } : failure), outcome: "refused" });
        continue;
      }
      if (failure) continue;
      if (aheadBytes < this.roomBytes) {
        aheadBytes += large.bytes;
        ahead.push(large);
      } else {
        suspects ??= commonPartners(ahead);
        if (passingBytes >= this.roomBytes || suspects.length === 0 || suspects.some((shard) => large.shards.includes(shard))) continue;
        [large.passes, passingBytes] = [true, passingBytes + large.bytes];
      }
      this.waiting.delete(large);
      this.underWay.add(large);
      waiter.resolve();
    }
  }
}
