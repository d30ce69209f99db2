// Bounds a client's reads of single keys. Those that share a slow link all run out of time together.

import { choked, CUTS } from "./parallel.js";

/** Chromium fails the requests of a page that has somewhat over a thousand under way. */
const MOST_AT_ONCE = 512;
/** A read that ends within this time earns room for another. */
const QUICK_MS = 2500;

/** Lets reads run in the order of their calls. */
export class Turns {
  private width = MOST_AT_ONCE;
  private underWay = 0;
  private begun = 0;
  private readonly waiting = new Set<() => void>();

  /** Runs read in its turn. If it chokes beside others, it is run again with fewer. */
  async run<T>(signal: AbortSignal | undefined, read: () => Promise<T>): Promise<T> {
    for (;;) {
      await this.enter(signal);
      const [beganAt, number, beside] = [performance.now(), ++this.begun, this.underWay - 1];
      try {
        const result = await read();
        if (performance.now() - beganAt < QUICK_MS) this.width = Math.min(this.width + 1, MOST_AT_ONCE);
        return result;
      } catch (error) {
        if (!choked(error) || (beside === 0 && this.begun === number)) throw error;
        this.width = Math.max(1, Math.floor(Math.min(this.width, this.underWay) / CUTS));
      } finally {
        this.underWay--;
        this.admit();
      }
    }
  }

  private enter(signal: AbortSignal | undefined): Promise<void> {
    signal?.throwIfAborted();
    return new Promise((resolve, reject) => {
      const go = () => {
        signal?.removeEventListener("abort", leave);
        resolve();
      };
      const leave = () => {
        this.waiting.delete(go);
        reject(signal?.reason as Error);
      };
      signal?.addEventListener("abort", leave, { once: true });
      this.waiting.add(go);
      this.admit();
    });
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
