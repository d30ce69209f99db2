// Bounds all of a client's requests. Those beyond the bound wait here, where their time does not run. In a
// browser's own queue, or on a slow link, a crowd of them would all run out of time together (journal/bounded-reads.md).

import { onAbort } from "./abort.js";
import { NoReplyError, RefusedError, SlowReplyError } from "./errors.js";
import { Line } from "./line.js";
import { CUTS } from "./parallel.js";

/** Chromium fails the requests of a page that has somewhat over a thousand under way. */
const [MOST_AT_ONCE, MOST_ASIDE] = [384, 512];
/** An origin starts with as many as a browser sends it at a time, and earns one more with each quick reply. */
const [FIRST_WIDTH, MOST_WIDTH] = [6, 64];
/** One that is silent may have so many more that have stepped aside. */
const MOST_ASIDE_FOR_SILENCE = 32;
/** A node refuses large replies, or closes their connections, while many are under way. So requests are bounded by their usual size too. */
const [MOST_BYTES, FEWEST_AT_ONCE] = [8 << 20, 4];
/** The usual size is that of about so many of the last replies. */
const SIZES_RECALLED = 8;
/** A reply is quick within one part in so many of its time, and slow after twice that. */
const QUICK_SHARE = 8;
/** A request that the client's others have kept from ending is sent up to so many times. */
const MAX_TRIES = 6;
/** A node whose reads are past their share asks for pauses of under MAX_PAUSE_MS. A request sits out MAX_PAUSES_MS of those in all. */
const [MAX_PAUSE_MS, MAX_PAUSES_MS] = [50, 400];
/** Origins with nothing under way are forgotten beyond so many. */
const MAX_ORIGINS = 1024;

/** What the traffic needs to know of a request. */
export interface Plan {
  origin: string;
  signal: AbortSignal | undefined;
  /** Its call has had a turn before, so it goes ahead of new calls. */
  urgent: boolean;
  /** The node may rightly keep the reply back for seconds. */
  held: boolean;
  /** Its caller cannot ask for less, so it is sent again if it chokes beside others. */
  indivisible: boolean;
  /** How long the origin may send nothing before it counts as silent. */
  patienceMs: number;
  /** Hears that the request, or one that it waits behind, has found the origin silent. */
  onSilence: () => void;
  /** Resolves when a front's rate limit lets the request leave. */
  turn?: () => Promise<void> | undefined;
}

/** Makes a request until signal aborts. It calls heard with 0 when the reply begins, and with the size of each piece. */
export type Exchange<T> = (signal: AbortSignal, heard: (bytes: number) => void) => Promise<T>;

class Origin {
  readonly line = new Line(FIRST_WIDTH);
  /** Those that wait or are under way, and of them those that have yet to hear of a silence. */
  users = 0;
  readonly untold = new Set<Plan>();
  aside = 0;
  /** When it last sent anything, and for which request. */
  heardAt = -Infinity;
  heardFor = 0;
  answeredAt = -Infinity;
  silentAt = -Infinity;
  overloadedAt = -Infinity;
  usualBytes = 0;

  noteSilence(): void {
    this.silentAt = performance.now();
    const plans = [...this.untold];
    this.untold.clear();
    for (const plan of plans) plan.onSilence();
  }

  noteOverload(): void {
    this.overloadedAt = performance.now();
    this.line.width = Math.max(FEWEST_AT_ONCE, Math.min(this.line.width, this.line.underWay - 1));
  }

  noteAnswer(bytes: number): void {
    this.answeredAt = performance.now();
    this.usualBytes += (bytes - this.usualBytes) / SIZES_RECALLED;
    this.line.fit = Math.max(FEWEST_AT_ONCE, Math.floor(MOST_BYTES / Math.max(this.usualBytes, bytes)));
  }
}

/** Each request takes a turn at its origin, and then one on the link that they all share. */
export class Traffic {
  private readonly link = new Line(MOST_AT_ONCE);
  private readonly origins = new Map<string, Origin>();
  private aside = 0;
  private sent = 0;
  private heardAt = -Infinity;
  private chokedAt = -Infinity;

  /** Behind a front, silence may be that of one shard. */
  constructor(
    private readonly timeoutMs: number,
    private readonly behindFront: boolean,
  ) {}

  /** Runs exchange in its turn, for at most the timeout. */
  async run<T>(plan: Plan, exchange: Exchange<T>): Promise<T> {
    const origin = this.origins.get(plan.origin) ?? new Origin();
    this.origins.set(plan.origin, origin);
    origin.users++;
    if (!plan.held) origin.untold.add(plan);
    try {
      for (let tries = 1; ; tries++) {
        await origin.line.enter(plan.signal, plan.urgent || tries > 1);
        try {
          await plan.turn?.();
          await this.link.enter(plan.signal);
        } catch (error) {
          origin.line.leave();
          throw error;
        }
        const outcome = await this.send(origin, plan, exchange);
        if ("result" in outcome) return outcome.result;
        if (!outcome.crowded || !plan.indivisible || tries === MAX_TRIES) throw outcome.error;
      }
    } finally {
      origin.untold.delete(plan);
      if (--origin.users === 0 && this.origins.size > MAX_ORIGINS) this.origins.delete(plan.origin);
    }
  }

  /** Runs exchange, and ends its turns. A failure is crowded if the client's other requests may have caused it. */
  private async send<T>(origin: Origin, plan: Plan, exchange: Exchange<T>): Promise<{ result: T } | { error: unknown; crowded: boolean }> {
    const { link, timeoutMs } = this;
    const [beganAt, number, first] = [performance.now(), ++this.sent, link.underWay + this.aside === 1];
    const state = { begun: false, bytes: 0, aside: false, late: false, overloaded: false };
    const request = new AbortController();
    const unwatch = onAbort(plan.signal, () => {
      request.abort(plan.signal?.reason);
    });
    const timer = setTimeout(() => {
      state.late = true;
      // A browser does not say that a request waits for a connection, but earlier ones are then still being answered.
      const queued = origin.heardFor < number && origin.answeredAt > beganAt + timeoutMs / 2;
      if (state.begun) request.abort(new SlowReplyError(`the reply did not end within ${timeoutMs} ms`));
      else request.abort(new (queued && !plan.held ? SlowReplyError : NoReplyError)(`no reply within ${timeoutMs} ms`));
    }, timeoutMs);
    const watch = setInterval(() => {
      if (this.isStalled(origin, plan, number)) state.aside ||= this.stepAside(origin, plan);
    }, plan.patienceMs);
    try {
      plan.signal?.throwIfAborted();
      const result = await this.inTurn(origin, () =>
        exchange(request.signal, (bytes) => {
          clearInterval(watch);
          [state.begun, state.bytes, origin.heardFor] = [true, state.bytes + bytes, number];
          this.heardAt = origin.heardAt = performance.now();
        }),
      );
      origin.noteAnswer(state.bytes);
      return { result };
    } catch (error) {
      const choked = error instanceof SlowReplyError;
      if (choked) this.narrow(origin, beganAt);
      // Such a refusal is quick, but shows that the node takes no more than the others under way.
      state.overloaded = error instanceof RefusedError && error.code === "overloaded";
      if (state.overloaded) origin.noteOverload();
      const crowded = state.late && this.chokedAt > beganAt && !(first && this.sent === number);
      // Those that wait would only fail as slowly, a few at a time.
      if (!crowded && !plan.signal?.aborted && origin.heardAt < beganAt && origin.silentAt > beganAt) origin.line.fail(error as Error);
      return { error, crowded };
    } finally {
      clearTimeout(timer);
      clearInterval(watch);
      unwatch();
      request.abort(null);
      if (state.begun && !state.late && !state.aside && !state.overloaded) this.follow(origin, performance.now() - beganAt);
      if (state.aside) [origin.aside, this.aside] = [origin.aside - 1, this.aside - 1];
      else this.leave(origin);
    }
  }

  /** Sits out a node's first short pause, and further ones while it answers others. Any other node would pay more for the read. */
  private async inTurn<T>(origin: Origin, attempt: () => Promise<T>): Promise<T> {
    for (let pausedMs = 0; ; ) {
      try {
        return await attempt();
      } catch (error) {
        const waitMs = error instanceof RefusedError && error.code === "overloaded" && !this.behindFront ? error.retryAfterMs : 0;
        const answers = pausedMs === 0 || performance.now() - origin.answeredAt < MAX_PAUSES_MS;
        if (waitMs <= 0 || waitMs >= MAX_PAUSE_MS || !answers || (pausedMs += waitMs) > MAX_PAUSES_MS) throw error;
        await new Promise((resolve) => setTimeout(resolve, waitMs));
      }
    }
  }

  private leave(origin: Origin): void {
    origin.line.leave();
    this.link.leave();
  }

  /** Reports whether a request whose reply has not begun waits for something other than the client's own requests. */
  private isStalled(origin: Origin, plan: Plan, number: number): boolean {
    if (plan.held) return true;
    // On a slow link, another origin's reply may be in the way.
    const silent = performance.now() - (this.link.width < MOST_AT_ONCE ? this.heardAt : origin.heardAt) >= plan.patienceMs;
    if (silent) origin.noteSilence();
    return silent || origin.heardFor > number;
  }

  /** Gives a stalled request's turns to others, if there is room for it to wait without them. */
  private stepAside(origin: Origin, plan: Plan): boolean {
    const silent = origin.silentAt > origin.heardAt;
    if (this.aside >= MOST_ASIDE || (silent && !plan.held && !this.behindFront && origin.aside >= MOST_ASIDE_FOR_SILENCE)) return false;
    if (this.behindFront || plan.held) origin.line.width = Math.min(origin.line.width + 1, MOST_WIDTH);
    [origin.aside, this.aside] = [origin.aside + 1, this.aside + 1];
    this.leave(origin);
    return true;
  }

  /** Fits the lines to how long a reply took. */
  private follow({ line, overloadedAt }: Origin, tookMs: number): void {
    const quickMs = this.timeoutMs / QUICK_SHARE;
    // Each try at a wider line may cost some call one of its rounds.
    const mayWiden = line.underWay >= line.width && performance.now() - overloadedAt > 2 * quickMs;
    if (tookMs > 2 * quickMs) line.width = Math.max(line.width - 1, Math.min(line.width, FIRST_WIDTH));
    else if (tookMs < quickMs && mayWiden) line.width = Math.min(line.width + 1, MOST_WIDTH);
    if (tookMs < 2 * quickMs) this.link.width = this.link.width < MOST_WIDTH ? this.link.width + 1 : MOST_AT_ONCE;
  }

  /** Requests that choke together narrow the lines once. */
  private narrow({ line }: Origin, beganAt: number): void {
    if (this.chokedAt > beganAt) return;
    this.chokedAt = performance.now();
    this.link.width = Math.max(1, Math.floor(Math.min(this.link.width, this.link.underWay + this.aside) / CUTS));
    line.width = FIRST_WIDTH;
  }
}
