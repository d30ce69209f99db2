// Remembers that a node keeps stalling, as one does under a CPU quota. It is quick between its stalls, so its
// distance does not show that, and each stall is too short for it to count as silent. The Go client has the same measures.

/** A stall is a silence of over so long beyond a round trip, while a reply is owed. */
export const STALL_MS = 20;
/** The share of stalls is that of about the last second. No reply stands for much of it, so one long pause is no habit. */
const [MEMORY_MS, MAX_REPLY_WEIGHT_MS] = [1000, 50];
/** A node keeps stalling from one part in so many of the time. */
const STALLING_PART = 7;
/** Reads that have left it cannot show its recovery, so it gets another try after so long. */
const HABIT_MS = 30_000;

/** One node's record. */
export class Stalls {
  private notedAt = -Infinity;
  private stalledMs = 0;

  /** Takes a reply that has ended a silence. */
  note(silenceMs: number): void {
    const sinceMs = performance.now() - this.notedAt;
    const weightMs = Math.min(sinceMs, MAX_REPLY_WEIGHT_MS);
    this.stalledMs *= sinceMs < HABIT_MS ? 1 - weightMs / MEMORY_MS : 0;
    if (silenceMs > STALL_MS) this.stalledMs += weightMs;
    this.notedAt = performance.now();
  }

  get habitual(): boolean {
    return this.stalledMs > MEMORY_MS / STALLING_PART && performance.now() - this.notedAt < HABIT_MS;
  }
}
