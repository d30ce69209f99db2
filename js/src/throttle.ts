// Keeps a client within a front's rate limit. The Go client has the same rules (journal/fronts.md).

import { onAbort } from "./abort.js";
import type { ProxyError } from "./errors.js";
import { pushesBack } from "./proxies.js";

/** The gap between requests doubles whenever the front has served some and then pushed back. Below the least there is none. */
const [MIN_GAP_MS, FIRST_GAP_MS, MAX_GAP_MS] = [1, 20, 1000];
/** Each reply that it serves takes one part in so many off. */
const GAP_RECOVERY = 24;
/** For a while after a doubling, a lone refusal adds one part in so many, up to so many times that gap. */
const [GAP_GROWTH, GAP_HEADROOM, HEADROOM_MS] = [6, 4, 60_000];
/** A front that names no wait and serves nothing gets pauses that double up to this. */
const MAX_OWN_PAUSE_MS = 2000;

/**
 * Spaces all of a client's requests to one front, once that has pushed back. A lying node can pose as the
 * front, so it takes two ways beyond the first, which lead to different nodes, with no answer between them.
 */
export class Throttle {
  /** When the front last served a request under the throttle, or the end of the wait that it then asked for. */
  excusedUntil = -Infinity;
  private readonly refusedWays = new Set<number>();
  private gapMs = 0;
  private ceilingMs = 0;
  private pauseMs = 0;
  /** The times of the next request, and of the end of the last pause. */
  private nextAt = -Infinity;
  private resumeAt = -Infinity;
  /** Only if it has served a request since that pause began. */
  private servedAt: number | undefined;
  private cause: ProxyError | undefined;
  private readonly queues = [new Set<() => void>(), new Set<() => void>()] as const;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly timeoutMs: number) {}

  /** Returns a function that waits until a request may leave. That fails at once if the front has asked for a longer wait than a call has. */
  turnFor(signal: AbortSignal, urgent: boolean): () => Promise<void> | undefined {
    return () => {
      const now = performance.now();
      if (this.cause && this.resumeAt - Math.max(now, this.excusedUntil) > this.timeoutMs) throw this.cause;
      if (this.timer === undefined && now >= this.nextAt) {
        this.nextAt = now + this.gapMs;
        return undefined;
      }
      return this.wait(signal, this.queues[urgent ? 0 : 1]);
    };
  }

  /** Takes a node's reply, which may be a refusal. */
  noteServed(answered: boolean): void {
    this.refusedWays.clear();
    this.servedAt = performance.now();
    if (answered && this.gapMs > 0) this.excusedUntil = Math.max(this.excusedUntil, this.servedAt);
    this.gapMs -= this.gapMs / GAP_RECOVERY;
    if (this.gapMs < MIN_GAP_MS) this.gapMs = 0;
  }

  /** Takes the front's own reply to a request by one of the ways. Those that come during a pause are to requests from before it. */
  noteProxy(way: number, error: ProxyError): void {
    const now = performance.now();
    if (!pushesBack(error)) return;
    if (way > 0) this.refusedWays.add(way);
    if (now < this.resumeAt) return;
    if (this.refusedWays.size < 2) {
      if (now - this.resumeAt < HEADROOM_MS && this.gapMs < this.ceilingMs) this.gapMs += this.gapMs / GAP_GROWTH;
      return;
    }
    if (this.servedAt !== undefined || this.gapMs === 0) this.pauseMs = this.gapMs = Math.min(Math.max(2 * this.gapMs, FIRST_GAP_MS), MAX_GAP_MS);
    else this.pauseMs = Math.min(2 * this.pauseMs, MAX_OWN_PAUSE_MS); // It may be down, which says nothing of its limit.
    this.ceilingMs = Math.min(GAP_HEADROOM * this.gapMs, MAX_GAP_MS);
    this.nextAt = this.resumeAt = now + Math.max(this.pauseMs, error.retryAfterMs);
    if (now - (this.servedAt ?? -Infinity) < this.timeoutMs && error.status !== 503) this.excusedUntil = this.resumeAt;
    [this.servedAt, this.cause] = [undefined, error];
    this.refusedWays.clear();
  }

  private wait(signal: AbortSignal, queue: Set<() => void>): Promise<void> {
    signal.throwIfAborted();
    return new Promise((resolve, reject) => {
      const grant = () => {
        unwatch();
        resolve();
      };
      const unwatch = onAbort(signal, () => {
        queue.delete(grant);
        this.release();
        reject(signal.reason as Error);
      });
      queue.add(grant);
      this.release();
    });
  }

  /** Grants the turns that are due, and runs again while any wait. */
  private release(): void {
    const now = performance.now();
    for (const queue of this.queues) {
      for (const grant of queue) {
        if (now < this.nextAt) break;
        this.nextAt = now + this.gapMs;
        queue.delete(grant);
        grant();
      }
    }
    clearTimeout(this.timer);
    this.timer = this.queues.some(({ size }) => size > 0) ? setTimeout(this.release.bind(this), Math.ceil(this.nextAt - now)) : undefined;
  }
}
