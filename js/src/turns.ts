// Paces a publisher's writes under kept prefixes.

import { Line } from "./line.js";

/** They keep a shard busy. It seals half as many in an epoch, so more would spend their patience on waiting. */
const WRITES_PER_SHARD = 2048;
/** A group leaves once all its writes have their turns. */
export const KEPT_GROUP_WRITES = WRITES_PER_SHARD / 8;

/** When a shard last decided one of those writes, by `performance.now`. */
export interface Progress {
  decidedAt: number;
}

/** Has only so many writes under way for each shard. */
export class Turns {
  private readonly shards = new Map<number | undefined, [Line, Progress]>();

  constructor(private readonly signal: AbortSignal) {}

  /** Calls send when a shard has room for so many writes, or at once when the signal ends the wait. */
  async take(shard: number | undefined, writes: number, send: (progress: Progress) => Promise<void>): Promise<void> {
    const [line, progress] = this.shards.get(shard) ?? [new Line(WRITES_PER_SHARD), { decidedAt: -Infinity }];
    this.shards.set(shard, [line, progress]);
    const turns = await Promise.allSettled(Array.from({ length: this.signal.aborted ? 0 : writes }, () => line.enter(this.signal)));
    try {
      await send(progress);
    } finally {
      for (const { status } of turns) if (status === "fulfilled") line.leave();
    }
  }
}
