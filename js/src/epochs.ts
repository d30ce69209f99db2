// What a publisher knows of the sealers' epoch. It believes only their signatures.

import type { Client } from "./client.js";

/** For how long one look at the roots dates request ids. */
const DATE_LIFE_MS = 2000;
/** A root that is dated this near to now is taken for the newest. A node that is cut off goes on serving an old one. */
const RECENT_MS = 10_000;
/** How long to look for such a root. After that the newest that was seen will do. */
const DATING_MS = 3000;

/** Calls that need the same root share one search for it. */
export class Epochs {
  private datedAt = -Infinity;
  private dating: Promise<void> | undefined;
  private readonly confirming = new Map<number, Promise<void>>();

  constructor(
    private readonly client: Client,
    private readonly closed: AbortSignal,
  ) {}

  /** The newest epoch that is known to be signed. */
  get signed(): number {
    return this.client.log.floor;
  }

  /** Resolves once `signed` is recent enough for request ids, or no seed has a newer root. It rejects if the client has never had one. */
  async refresh(): Promise<void> {
    this.closed.throwIfAborted();
    if (performance.now() - this.datedAt > DATE_LIFE_MS) await (this.dating ??= this.date().finally(() => (this.dating = undefined)));
  }

  private async date(): Promise<void> {
    const { nodes, log } = this.client;
    const recent = (timeMs: number) => Math.abs(Date.now() - timeMs) <= RECENT_MS;
    // The first root passes the witnesses too, so nothing is written to a registry that cannot be read.
    if (log.head || !recent((await nodes.race(this.closed, (node) => log.fetch(node, {}))).header.timeMs)) {
      const search = nodes.race(this.closed, async (node) => {
        if (!recent((await log.confirm(node, this.signed)).timeMs)) throw new Error("its newest root is old");
      }, DATING_MS);
      await search.catch(() => undefined);
    }
    this.datedAt = performance.now();
  }

  /** Resolves once `signed` has reached epoch, or no seed shows that it has come. */
  async confirm(epoch: number): Promise<void> {
    const { nodes, log } = this.client;
    // A search that was under way may have been for a false claim, made before the epoch had come.
    await this.confirming.get(epoch);
    if (this.signed < epoch && !this.confirming.has(epoch)) {
      const search = nodes.race(this.closed, (node) => log.confirm(node, epoch));
      this.confirming.set(epoch, search.catch(() => undefined).then(() => void this.confirming.delete(epoch)));
    }
    await this.confirming.get(epoch);
  }
}
