// Takes a watcher past epochs that are gone. A refusal only makes it look: what it passes, a statement decides.

import type { Span } from "./bytes.js";
import { NoAnswerError, RefusedError, StaleRootError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./verifier.js";

/** For how long the oldest kept epoch may stay the same while it still moves with time. Archives report that seldom. */
const RESTING_BEATS = 12;

/** @internal What a gap needs of its watcher's client. */
export interface GapSource {
  nodes: Nodes;
  /** Returns the verifier with every change of sealers that the client has seen. */
  newestVerifier(): Verifier;
  /** Returns the last epoch of the log that the client follows. */
  held(): number;
}

/** Returns the newest epoch, by its own word, of each node that has refused an epoch as gone. */
export const calledGoneAt = (error: unknown): number[] =>
  (error instanceof NoAnswerError ? error.failures : []).flatMap((f) => (f.error instanceof RefusedError && f.error.code === "outside_window" ? f.error.epoch : []));

/**
 * What a watcher has learnt of the epochs after its own.
 *
 * The oldest kept epoch may go before a long step has ended. So each further try aims twice as far past it, and
 * a step that succeeds there waits until all the epochs that it passes are gone. That leaves the watcher at the
 * very edge again, with no time for its next step, so it proves the next ones while it waits.
 */
export class Gap {
  /** A statement has called those before it gone. */
  private end = 0;
  /** How many epochs were found gone since the watcher last kept up. */
  private tries = 0;

  constructor(
    private readonly source: GapSource,
    private readonly keys: readonly Span[],
  ) {}

  /** Returns the epoch to prove, given the one after the watcher's. It may be one that the client has yet to see. */
  aim(next: number): number {
    return this.end <= next ? next : this.end + 2 ** Math.max(this.tries - 1, 0) - 1;
  }

  /**
   * Reports whether a statement calls an epoch gone that no node has proven, and so lets the watcher aim further.
   * It takes what `calledGoneAt` gives of the failure.
   */
  async passes(next: number, epoch: number, refusedAt: readonly number[], signal?: AbortSignal): Promise<boolean> {
    let stated = await this.fetch(this.source.held(), signal);
    // The nodes that refused may be far ahead of the statement. If they only claim so, this one stands.
    const claimed = Math.min(...refusedAt.filter((at) => at > stated.epoch));
    if (claimed < Infinity && stated.firstKept(epoch) === epoch) stated = await this.fetch(claimed, signal).catch(() => (signal?.throwIfAborted(), stated));
    // If it is the oldest that is kept, the node that refused may be an epoch ahead of the statement.
    if (refusedAt.length > 0 && stated.firstKept(epoch - 1) === epoch) stated = await this.fetch(stated.epoch + 1, signal);
    this.end = stated.firstKept(Math.max(next, this.end));
    this.tries = this.end > epoch ? this.tries + 1 : 0;
    return this.end > epoch;
  }

  /**
   * Waits until the epochs from `next` up to a proven one are gone, and reports false if they are not going.
   * The watcher then aims at the first of them. It calls meanwhile with the epoch of each statement.
   */
  async closes(next: number, epoch: number, meanwhile: (newest: number) => Promise<void>, signal?: AbortSignal): Promise<boolean> {
    const { tries } = this;
    this.tries = 0;
    if (epoch === next) return true;
    for (let minEpoch = this.source.held(), movedAt: number | undefined; epoch > this.end; ) {
      const stated = await this.fetch(minEpoch, signal);
      const end = stated.firstKept(this.end);
      if (end > this.end || movedAt === undefined) [this.end, movedAt] = [end, stated.beat];
      else if (stated.beat > movedAt + RESTING_BEATS) return false;
      await meanwhile(stated.epoch);
      minEpoch = stated.epoch + 1;
    }
    this.tries = tries;
    return true;
  }

  private fetch(minEpoch: number, signal?: AbortSignal) {
    return this.source.nodes.ask(signal, async (node) => {
      const reply = await node.get("annex", { min_epoch: minEpoch });
      const verifier = this.source.newestVerifier();
      const statement = verifier.checkStatement(reply.base64("statement"));
      if (statement.epoch < verifier.lastSuccession) throw new StaleRootError(`the statement of epoch ${statement.epoch} is by sealers that have retired`);
      const annex = statement.checkAnnex(reply.base64("annex"));
      if (statement.epoch < minEpoch) throw new StaleRootError(`the statement of epoch ${statement.epoch} is older than ${minEpoch}`);
      const firstKept = (from: number): number => {
        const next = this.keys.reduce((epoch, span) => annex.nextKept(span, epoch), from);
        return next === from ? from : firstKept(next);
      };
      return { epoch: statement.epoch, beat: statement.beat, firstKept };
    });
  }
}
