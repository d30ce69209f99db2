// Bounds a client's reads of single keys. Those that share a slow link all run out of time together.

import { NoAnswerError, NoReplyError } from "./errors.js";
import { choked, CUTS } from "./parallel.js";

/** Chromium fails the requests of a page that has somewhat over a thousand under way. */
const [MOST_AT_ONCE, MOST_ASIDE] = [512, 384];
/** A read that ends within this time earns room for another. */
const QUICK_MS = 2500;

const unanswered = (error: unknown) => error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof NoReplyError);

/** Admits up to `width` at once, in the order in which they came. */
class Line {
  underWay = 0;
  private readonly waiting = new Set<() => void>();

  constructor(public width: number) {}

  enter(signal: AbortSignal | undefined): Promise<void> {
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      const go = () => {
        signal?.removeEventListener("abort", giveUp);
        resolve();
      };
      const giveUp = () => {
        this.waiting.delete(go);
        reject(signal?.reason as Error);
      };
      signal?.addEventListener("abort", giveUp, { once: true });
      this.waiting.add(go);
      this.admit();
    });
  }

  leave(): void {
    this.underWay--;
    this.admit();
  }

  private admit(): void {
    for (const go of this.waiting) {
      if (this.underWay >= this.width) return;
      this.waiting.delete(go);
      this.underWay++;
      go();
    }
  }
}

/** Lets reads run in the order of their calls. */
export class Turns {
  private readonly main = new Line(MOST_AT_ONCE);
  private readonly aside = new Line(MOST_ASIDE);
  private begun = 0;
  private cuts = 0;

  /**
   * Runs read in its turn. If it chokes beside others, it is run again with fewer. Before it asks a node that is away it calls
   * stepAside, and waits only with its like. On a slow link that does nothing, since any node may seem to be away there.
   */
  async run<T>(signal: AbortSignal | undefined, read: (stepAside: () => Promise<void>) => Promise<T>): Promise<T> {
    const { main, aside } = this;
    for (;;) {
      await main.enter(signal);
      let line = main as Line | undefined;
      const stepAside = async () => {
        if (line !== main || main.width < MOST_AT_ONCE) return;
        line = undefined;
        main.leave();
        await aside.enter(signal);
        line = aside;
      };
      const [beganAt, cuts, number, beside] = [performance.now(), this.cuts, ++this.begun, main.underWay + aside.underWay - 1];
      try {
        const result = await read(stepAside);
        if (performance.now() - beganAt < QUICK_MS) main.width = Math.min(main.width + 1, MOST_AT_ONCE);
        return result;
      } catch (error) {
        // One that began late in a crowd may have seen no reply at all.
        if (!choked(error) && this.cuts > cuts && unanswered(error)) continue;
        if (!choked(error) || (beside === 0 && this.begun === number)) throw error;
        this.cuts++;
        main.width = Math.max(1, Math.floor(Math.min(main.width, main.underWay + aside.underWay) / CUTS));
      } finally {
        line?.leave();
      }
    }
  }
}
