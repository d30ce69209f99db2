// Keeps one call within the client's budget of retries, and away from the nodes that have named a wait.

import { type Failure, NotAskedError, RefusedError } from "./errors.js";
import { pushesBack } from "./proxies.js";
import type { Budget, Kind } from "./retry.js";

/** The longest wait that a node can ask for. One liar may be at the end of all the ways through a front. */
const [MAX_REST_MS, MAX_FRONT_REST_MS] = [5000, 400];
/** A call that the budget holds back tries again after pauses that double. */
const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [50, 400];

/** An honest refusal names no more nodes than this. */
const MAX_NAMED = 24;
const LASTING = ["outside_window", "not_found", "bad_input"];

/** The waits that nodes have named, and the errors that did so. */
export class Rests {
  private readonly byURL = new Map<string, { until: number; cause: Error }>();

  note(url: string, waitMs: number, cause: Error): void {
    for (const [other, { until }] of this.byURL) {
      if (until > performance.now()) break;
      this.byURL.delete(other);
    }
    this.byURL.delete(url);
    this.byURL.set(url, { until: performance.now() + waitMs, cause });
  }

  leftMs(url: string): number {
    return Math.max(0, (this.byURL.get(url)?.until ?? 0) - performance.now());
  }

  causeOf(url: string): Error | undefined {
    return this.leftMs(url) > 0 ? this.byURL.get(url)?.cause : undefined;
  }
}

/** What one call has sent, and may still send. */
export class Spending {
  /** What its next request is for, unless that is free. */
  kind: Kind = "failover";
  /** Some request has left since this was last cleared. */
  asked = false;
  /** It waits for the budget only until this has passed. */
  deadline: () => number = () => Infinity;
  /** The nodes to which it has been referred. */
  private readonly named = new Set<string>();
  private readonly own = new Rests();
  /** The errors that stand for requests which were not sent. */
  private readonly unsent = new WeakSet<Error>();

  /** `rests` has the waits that are about all of a node's reads. A front has none, since any node may be at the end of a way. */
  constructor(
    private readonly budget: Budget,
    private readonly rests: Rests | undefined,
    private free: number,
  ) {}

  /** Throws a node's last refusal if the wait that it named lasts. */
  mindRest(url: string): void {
    const cause = this.rests && (this.own.causeOf(url) ?? this.rests.causeOf(url));
    if (!cause) return;
    this.unsent.add(cause);
    throw cause;
  }

  /** Runs an attempt at a node once it may be sent. It fails unsent if the node rests, or if the budget stays empty for all of the call's time. */
  async run<T>(url: string, signal: AbortSignal, attempt: () => Promise<T>): Promise<T> {
    this.mindRest(url);
    const paid = this.free === 0;
    if (!paid) this.free--;
    for (let pauseMs = FIRST_PAUSE_MS; paid && this.budget.take(this.kind) === 0; pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS)) {
      if (performance.now() > this.deadline()) throw new NotAskedError("it was not asked, since too many of the client's requests are failing");
      await new Promise((resolve) => setTimeout(resolve, (pauseMs * (1 + Math.random())) / 2));
      signal.throwIfAborted();
    }
    try {
      const result = await attempt();
      if (paid) this.budget.answered();
      return result;
    } catch (error) {
      this.noteFailure(url, error as Error, paid);
      throw error;
    }
  }

  /** Returns the wait before another round. One that a node has named holds up no other. */
  pauseMs(failures: readonly Failure[]): number {
    return Math.min(...failures.map(({ node, error }) => (this.rests ? Math.max(this.own.leftMs(node), this.rests.leftMs(node)) : this.waitOf(error))));
  }

  private noteFailure(url: string, error: Error, paid: boolean): void {
    if (this.unsent.has(error)) {
      this.free++;
      return;
    }
    this.asked = true;
    const [waitMs, refusal] = [this.waitOf(error), error instanceof RefusedError ? error : undefined];
    // The nodes that it names hold this call's key, and no other's.
    if (waitMs > 0 && refusal?.code === "overloaded") this.rests?.note(url, waitMs, new RefusedError(refusal.code, "it has asked for a wait", []));
    else if (waitMs > 0) this.own.note(url, waitMs, error);
    // A front's throttle paces what follows its own refusals.
    if (refusal ? this.isUsual(url, refusal) : !this.rests && pushesBack(error)) this.free++;
    else if (paid) this.budget.failed();
  }

  /**
   * Reports whether reads meet such a refusal without any fault, so that the next request is no retry. A client has no map, so
   * seeds refer it to holders, and those perhaps to archives. And each must be heard before an epoch counts as gone.
   */
  private isUsual(url: string, { code, referrals }: RefusedError): boolean {
    const before = this.named.size;
    if (code === "not_held") for (const other of referrals.slice(0, MAX_NAMED)) this.named.add(other);
    return this.kind !== "repeat" && (code === "not_held" ? this.named.size > before || this.named.has(url) : LASTING.includes(code));
  }

  /** A front's own wish is its throttle's business. */
  private waitOf(error: Error): number {
    if (error instanceof RefusedError) return Math.min(error.retryAfterMs, this.rests ? MAX_REST_MS : MAX_FRONT_REST_MS);
    return this.rests && pushesBack(error) ? error.retryAfterMs : 0;
  }
}
