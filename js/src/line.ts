// A queue for work of which only so much may be under way.

import { onAbort } from "./abort.js";

/** Ends a wait: with a turn, or with a failure. */
type Waiter = (failure?: Error) => void;

/** Admits up to `width` at once, and no more than `fit`: first the urgent, and otherwise in the order in which they came. */
export class Line {
  underWay = 0;
  fit = Infinity;
  private readonly urgent = new Set<Waiter>();
  private readonly waiting = new Set<Waiter>();

  constructor(public width: number) {}

  enter(signal: AbortSignal | undefined, urgent = false): Promise<void> {
    signal?.throwIfAborted();
    const queue = urgent ? this.urgent : this.waiting;
    return new Promise((resolve, reject) => {
      const end: Waiter = (failure) => {
        queue.delete(end);
        unwatch();
        if (failure || signal?.aborted) reject(failure ?? (signal?.reason as Error));
        else {
          this.underWay++;
          resolve();
        }
      };
      const unwatch = onAbort(signal, end);
      queue.add(end);
      this.admit();
    });
  }

  leave(): void {
    this.underWay--;
    this.admit();
  }

  /** Ends every wait with a failure. */
  fail(failure: Error): void {
    for (const end of [...this.urgent, ...this.waiting]) end(failure);
  }

  private admit(): void {
    while (this.underWay < Math.min(this.width, this.fit)) {
      const [end] = this.urgent.size > 0 ? this.urgent : this.waiting;
      if (!end) return;
      end();
    }
  }
}
