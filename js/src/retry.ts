// Keeps a client from adding to the load of nodes that are failing. The Go client has the same rules (journal/retry-budget.md).

/** How many retries each call earns. */
const SHARE = 0.3;
/** A client that makes few calls earns so many a second instead, and can save up so many. */
const [LEAST_PER_SECOND, LONE_STOCK] = [8, 40];
/** Beyond that, what calls have earned lapses over about this time. */
const MEMORY_MS = 1000;
/** Each kind leaves so many for the next more pressing. A repeat also leaves half of what calls have lately earned. */
const KIND_RESERVE = 3;
/** Retries that are answered are no burden. Each earns another for every so many that have been answered in a row. */
const STREAK_STEP = 4;

/** A repeat goes to a node that has failed the call already, and a failover to another. Many calls wait for a vital one. */
export type Kind = "repeat" | "failover" | "vital";
const RESERVES: Record<Kind, number> = { repeat: 2 * KIND_RESERVE, failover: KIND_RESERVE, vital: 0 };

/** Says whether there may be another retry. */
export class Budget {
  private countedAt = performance.now();
  private stock = LONE_STOCK;
  /** What calls have earned and has not lapsed, and by how much that is more than the least. */
  private recent = 0;
  private ahead = 0;
  /** The retries that were answered in a row, and those that they have earned. */
  private streak = 0;
  private bonus = 0;
  private answeredAt = -Infinity;

  /** Notes calls, each of which has its first request for free. */
  offer(calls: number): void {
    const passedMs = Math.max(0, performance.now() - this.countedAt);
    const earned = SHARE * calls;
    this.countedAt = performance.now();
    this.recent = this.recent * Math.exp(-passedMs / MEMORY_MS) + earned;
    this.ahead -= (LEAST_PER_SECOND * passedMs) / 1000;
    this.stock = Math.min(this.stock + earned - Math.min(this.ahead, 0), LONE_STOCK + this.recent);
    this.ahead = Math.min(Math.max(this.ahead, 0) + earned, LEAST_PER_SECOND);
  }

  /** Returns how many of some retries may be sent, and counts those. */
  take(kind: Kind, retries = 1): number {
    this.offer(0);
    if (this.countedAt - this.answeredAt > MEMORY_MS) this.bonus = 0; // It says nothing of the next fault.
    const free = Math.min(retries, this.bonus);
    const paid = Math.min(retries - free, Math.max(0, Math.floor(this.stock - RESERVES[kind] - (kind === "repeat" ? this.recent / 2 : 0))));
    [this.bonus, this.stock] = [this.bonus - free, this.stock - paid];
    return free + paid;
  }

  /** Notes retries that have served their calls. So a backlog gets through in a few round trips once service is back. */
  answered(retries = 1): void {
    this.streak += retries;
    this.bonus = Math.min(this.bonus + retries * Math.floor(this.streak / STREAK_STEP), STREAK_STEP * this.streak);
    this.answeredAt = performance.now();
  }

  /** Notes a retry that was in vain. */
  failed(): void {
    this.streak = this.bonus = 0;
  }
}
