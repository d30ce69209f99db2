// The rule for how long a write or an operation is tried. The Go client has the same.
//
// It has one patience, and time in which it only waits for its turn is not counted. It gets a new one when it first meets
// a change of primary, or another part of its transaction does. Doubt and such renewals together give it no more than
// MOST_PATIENCE times the first.

/** A write whose outcome is in doubt has all of this, since `unknown` is the least useful one. */
const MOST_PATIENCE = 3;
/** An appeal is awaited until this long after the most patience, so an attempt that has run past that shortens the wait. */
const APPEAL_MS = 23_500;
const LEAST_APPEAL_MS = 2000;
const MAX_TIMER_MS = 2 ** 31 - 1;

/** How much of its time a write has used. Times are by `performance.now`. */
export class Patience {
  /** From when the present one runs. */
  private startedAt = performance.now();
  private lookupMs = 0;

  /** `renewedMs` is by how much renewals have put the start off. */
  constructor(private readonly eachMs: number, private renewedMs = 0) {}

  /** Takes a wait that was no failure out of the count. */
  excuse(waitMs: number): void {
    this.startedAt = Math.min(this.startedAt + Math.max(0, waitMs), performance.now());
  }

  /** Excuses the longest attempt that ended in a failed lookup, or a dead primary's name would leave no time for the successor. */
  excuseLookup(tookMs: number): void {
    this.lookupMs = Math.max(this.lookupMs, tookMs);
  }

  /** Starts it again. The first renewal is whole, however long the attempt before it took. */
  renew(): void {
    const mostMs = this.renewedMs > 0 ? Math.max(0, (MOST_PATIENCE - 1) * this.eachMs - this.renewedMs) : Infinity;
    const gainMs = Math.min(performance.now() - this.startedAt, mostMs);
    this.startedAt += gainMs;
    this.renewedMs += gainMs;
  }

  /** Returns for how long a write is tried, from its present start. */
  spanMs(inDoubt: boolean): number {
    return inDoubt ? Math.max(this.eachMs, MOST_PATIENCE * this.eachMs - this.renewedMs) : this.eachMs;
  }

  /** Reports whether a failed attempt is followed by another, or would be if it ended in `afterMs`. */
  lasts(inDoubt: boolean, afterMs = 0): boolean {
    return this.usedMs + afterMs < this.spanMs(inDoubt);
  }

  /** Returns for how long an appeal is awaited that starts now. */
  appealMs(): number {
    return Math.min(MAX_TIMER_MS, Math.max(this.spanMs(true) + APPEAL_MS - this.usedMs, LEAST_APPEAL_MS));
  }

  private get usedMs(): number {
    return Math.max(0, performance.now() - this.startedAt - this.lookupMs);
  }
}
