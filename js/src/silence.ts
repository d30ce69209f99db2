// Tells a node that is down from one that is busy, and from a slow link. It runs in Node.js only.
//
// A paused or cut-off node takes a request on an open connection and says nothing, as a busy one does. But it
// completes no new handshake. Nor might any node behind a slow link, so another must complete one quickly.

import { QUICK_HANDSHAKE_MS, waitedMs, whenLate } from "./waiting.js";

/** Each node is asked for a handshake at most once in this time, however many requests wait for it. */
export const PROBE_GAP_MS = 4000;

/** Has the latest handshake with each node. */
export class Probes {
  private readonly latest = new Map<string, Promise<number>>();

  /** `shakeHands` resolves once the node has reacted to a new connection in any way, and rejects if it has not in time. */
  constructor(private readonly shakeHands: (url: string) => Promise<void>) {}

  /** Reports whether a node completes no handshake, although one of the others does. */
  async isSilent(url: string, others: readonly string[]): Promise<boolean> {
    return (await this.handshakeMs(url)) === Infinity && this.reachesAny(others);
  }

  /** Reports whether one of these nodes completes a handshake quickly. */
  async reachesAny(urls: readonly string[]): Promise<boolean> {
    const quick = Promise.any(urls.map(async (url) => (await this.handshakeMs(url)) < QUICK_HANDSHAKE_MS || Promise.reject(new Error("slow"))));
    return Promise.race([quick.catch(() => false), new Promise<false>((resolve) => whenLate(QUICK_HANDSHAKE_MS, resolve.bind(null, false)))]);
  }

  private handshakeMs(url: string): Promise<number> {
    let took = this.latest.get(url);
    if (!took) {
      const began = waitedMs();
      this.latest.set(url, (took = this.shakeHands(url).then(() => waitedMs() - began, () => Infinity)));
      setTimeout(() => this.latest.delete(url), PROBE_GAP_MS).unref();
    }
    return took;
  }
}
