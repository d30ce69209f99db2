// Bounds a client's reads of single keys. Those that share a slow link all run out of time together.

import { NoAnswerError, NoReplyError } from "./errors.js";
import { Line } from "./line.js";
import { choked, CUTS } from "./parallel.js";

/** Chromium fails the requests of a page that has somewhat over a thousand under way. */
const [MOST_AT_ONCE, MOST_ASIDE] = [512, 384];
/** A node refuses large replies, or closes their connections, while many are under way. So reads are bounded by their usual size too. */
const [MOST_BYTES, FEWEST_AT_ONCE] = [4 << 20, 4];
/** The usual size is that of about so many of the last proofs. */
const SIZES_RECALLED = 8;
/** A read that ends within this time earns room for another. */
const QUICK_MS = 2500;

const unanswered = (error: unknown) => error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof NoReplyError);

/** Lets reads run in the order of their calls. */
export class Turns {
  private readonly main = new Line(MOST_AT_ONCE);
  private readonly aside = new Line(MOST_ASIDE);
  private begun = 0;
  private cuts = 0;
  private usualBytes = 0;
  /** How often a read has ended among more than fit. */
  private excesses = 0;

  /**
   * Runs read in its turn. If it chokes beside others, it is run again with fewer. Before it asks a node that is away it calls
   * stepAside, and waits only with its like. On a slow link that does nothing, since any node may seem to be away there.
   */
  async run<T extends { proofBytes: number }>(signal: AbortSignal | undefined, read: (stepAside: () => Promise<void>) => Promise<T>): Promise<T> {
    const { main, aside } = this;
    for (let excused = false; ; ) {
      await main.enter(signal);
      let line = main as Line | undefined;
      const stepAside = async () => {
        if (line !== main || main.width < MOST_AT_ONCE) return;
        line = undefined;
        main.leave();
        await aside.enter(signal);
        line = aside;
      };
      const [beganAt, cuts, excesses, number, beside] = [performance.now(), this.cuts, this.excesses, ++this.begun, main.underWay + aside.underWay - 1];
      try {
        const result = await read(stepAside);
        if (performance.now() - beganAt < QUICK_MS) main.width = Math.min(main.width + 1, MOST_AT_ONCE);
        this.weigh(result.proofBytes);
        return result;
      } catch (error) {
        // Sizes are known only once a crowd has begun.
        if (!excused && this.excesses > excesses && error instanceof NoAnswerError && !choked(error)) {
          excused = true;
          continue;
        }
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

  private weigh(proofBytes: number): void {
    this.usualBytes += (proofBytes - this.usualBytes) / SIZES_RECALLED;
    this.main.fit = Math.max(FEWEST_AT_ONCE, Math.floor(MOST_BYTES / this.usualBytes));
    if (this.main.underWay > this.main.fit) this.excesses++;
  }
}
