// One round of a call: it asks the next node whenever all that it has asked have failed or are silent.

import { type Call, Connection, type Query } from "./http.js";

/** A repeat waits so long first, since the node may only be slow. */
const REPEAT_MS = 1000;

/** A node to ask, or a way to ask a front. */
export interface Target {
  url: string;
  front?: Query;
  /** It is being asked already, and the round does not wait for this second request. */
  repeat?: boolean;
}

/** Chooses the nodes of a round. It is told which are silent. */
export interface Search {
  next(silent: string[]): Target | undefined;
  /** If it throws, that ends the call. */
  failed(node: Connection, error: unknown): Promise<void> | undefined;
  answered(url: string, silent: string[]): void;
}

/** Lets one attempt at a time work on a reply, so that only one can succeed and leave its mark on the caller's state. */
class Baton {
  private holder: object | undefined;
  private readonly waiting: (() => void)[] = [];

  async take(who: object): Promise<void> {
    while (this.holder && this.holder !== who) await new Promise<void>((resolve) => this.waiting.push(resolve));
    this.holder = who;
  }

  leave(who: object): void {
    if (this.holder !== who) return;
    this.holder = undefined;
    for (const wake of this.waiting.splice(0)) wake();
  }
}

/** Returns the result of the first attempt that succeeds, or nothing if all fail. The others go on until the call's signal aborts. */
export function runRound<T>(call: Call, search: Search, attempt: (node: Connection) => Promise<T>): Promise<{ result: T } | undefined> {
  const [pending, silent, baton] = [new Set<Target>(), new Set<Target>(), new Baton()];
  const silentURLs = () => Array.from(silent, ({ url }) => url);
  let over = false;
  let repeating: ReturnType<typeof setTimeout> | undefined;
  return new Promise<{ result: T } | undefined>((resolve, reject) => {
    const advance = () => {
      if (over || silent.size < pending.size) return;
      const target = search.next(silentURLs());
      if (target?.repeat) repeating = setTimeout(() => void ask(target).catch(reject), REPEAT_MS);
      else if (target) {
        pending.add(target);
        ask(target).catch(reject);
      } else if (pending.size === 0) resolve(undefined);
    };
    const ask = async (target: Target) => {
      let ended = false;
      const node = new Connection(target.url, call, target.front, {
        asking: () => {
          baton.leave(target);
        },
        silent: () => {
          if (pending.has(target)) silent.add(target);
          baton.leave(target);
          advance();
        },
        replied: async () => {
          if (!ended) pending.add(target);
          silent.delete(target);
          if (!over) await baton.take(target);
          // An attempt may have two requests under way, and end with the first.
          if (ended) baton.leave(target);
          if (over || ended) throw new Error("the attempt is over");
        },
      });
      try {
        const result = await call.spending.run(target.url, call.signal, () => attempt(node));
        over = true;
        search.answered(target.url, silentURLs());
        resolve({ result });
      } catch (error) {
        ended = true;
        call.signal.throwIfAborted();
        if (!over && pending.has(target)) await search.failed(node, error);
        pending.delete(target);
        silent.delete(target);
        baton.leave(target);
        advance();
      }
    };
    advance();
  }).finally(() => {
    over = true;
    clearTimeout(repeating);
  });
}
