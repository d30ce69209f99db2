// Paces a publisher's writes under kept prefixes.

import { Line } from "./line.js";

/** They keep a shard busy. It seals half as many in an epoch, so more would spend their patience on waiting. */
const WRITES_PER_SHARD = 2048;
/** A group leaves once all its writes have their turns. */
export const KEPT_GROUP_WRITES = WRITES_PER_SHARD / 8;

/** Has only so many writes under way for each shard. */
export class Turns {
  private readonly lines = new Map<number | undefined, Line>();

  constructor(private readonly signal: AbortSignal) {}

  /** Calls send when a shard has room for so many writes, or at once when the signal ends the wait. */
  async take(shard: number | undefined, writes: number, send: () => Promise<void>): Promise<void> {
    const line = this.lines.get(shard) ?? new Line(WRITES_PER_SHARD);
    this.lines.set(shard, line);
    const turns = await Promise.allSettled(Array.from({ length: this.signal.aborted ? 0 : writes }, () => line.enter(this.signal)));
    try {
      await send();
    } finally {
      for (const { status } of turns) if (status === "fulfilled") line.leave();
    }
  }
}
