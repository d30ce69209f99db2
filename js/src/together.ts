// Lets calls that are made together share one piece of work.

import { onAbort } from "./abort.js";

interface Group<T, U> {
  items: T[];
  /** How many of its callers still wait. */
  waiting: number;
  over: AbortController;
  results: Promise<U[]>;
}

/** Gathers the items that callers give under one name, until their group leaves. */
export class Together<T, U> {
  private readonly open = new Map<string, Group<T, U>>();

  /**
   * Returns the result for item. The first caller under a name supplies `work`, which gives a result for each item,
   * and `departure`, which says when the group leaves. By default that is as soon as the running code has ended.
   * A signal ends only its own call, and the work once nobody waits for it.
   */
  async join(name: string, item: T, signal: AbortSignal | undefined, work: (items: T[], signal: AbortSignal) => Promise<U[]>, departure?: () => Promise<unknown>): Promise<U> {
    signal?.throwIfAborted();
    const group = this.open.get(name) ?? this.start(name, work, departure);
    const place = group.items.push(item) - 1;
    group.waiting++;
    let unwatch: (() => void) | undefined;
    try {
      const results = await new Promise<U[]>((resolve, reject) => {
        unwatch = onAbort(signal, () => {
          reject(signal?.reason as Error);
          if (--group.waiting > 0) return;
          if (this.open.get(name) === group) this.open.delete(name);
          group.over.abort(signal?.reason);
        });
        group.results.then(resolve, reject);
      });
      return results[place] as U;
    } finally {
      unwatch?.();
    }
  }

  private start(name: string, work: (items: T[], signal: AbortSignal) => Promise<U[]>, departure?: () => Promise<unknown>): Group<T, U> {
    const [items, over]: [T[], AbortController] = [[], new AbortController()];
    const results = Promise.resolve(departure?.()).then(() => {
      over.signal.throwIfAborted();
      this.open.delete(name);
      return work(items, over.signal);
    });
    const group = { items, waiting: 0, over, results };
    this.open.set(name, group);
    return group;
  }
}
