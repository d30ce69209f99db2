// A queue for work of which only so much may be under way.

/** Admits up to `width` at once, and no more than `fit`, in the order in which they came. */
export class Line {
  underWay = 0;
  fit = Infinity;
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
      if (this.underWay >= Math.min(this.width, this.fit)) return;
      this.waiting.delete(go);
      this.underWay++;
      go();
    }
  }
}
