// Which node to ask next.

import { type Failure, ForkError, NoAnswerError, RefusedError, StaleRootError, VerificationError } from "./errors.js";
import { Connection, type Query } from "./http.js";

/** Nodes that one seed may send a call on to. The limit is per seed, so that a liar cannot use up the others' turn. */
const MAX_REFERRALS = 6;
/** Failed nodes to remember. They are asked last, until they answer well again. */
const MAX_SUSPECTS = 256;

/** After one of these refusals a call goes through its nodes again, at most MAX_ROUNDS times in all, with pauses that double. */
const PASSING = ["recovering", "overloaded"];
/** Behind a front, all attempts of a round may reach one node that is down, cut off or lying. So these may pass too, as may all that is no refusal. */
const PASSING_AT_FRONT = /^(future_epoch|stale|not_held|unavailable|http_5..)$/;
const MAX_ROUNDS = 6;
const FIRST_PAUSE_MS = 100;
/** How long a race waits for a seed before it asks the next too. */
const HEDGE_MS = 500;

const DEFAULT_TIMEOUT_MS = 10_000;
/** A timer that is set for longer fires at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** Ways to put a question to a front. Each has its own place in a cache, and goes to another holder first. */
const FRONT_ATTEMPTS = 3;
/** How much of a fingerprint names a registry in a URL. */
const REGISTRY_DIGITS = 16;

/** How the client reaches nodes. */
export interface NodeOptions {
  /** The base URLs of some nodes. One honest, reachable node is enough to find the rest. */
  nodes?: readonly string[];
  /** In place of `nodes`: the base URL of a proxy or CDN with nodes behind it. Every request goes there. */
  front?: string;
  /** Only if it gives `true` is a node asked that another node names. By default, any HTTP or HTTPS origin is asked. */
  allowReferral?: (origin: string) => boolean | Promise<boolean>;
  /** How long one request may take. The default is 10 seconds. */
  timeoutMs?: number;
  /** Hears of each answer that was false, malformed or stale, before another node is tried. */
  onBadAnswer?: (failure: Failure) => void;
}

function httpURL(text: string): URL | undefined {
  try {
    const url = new URL(text);
    return url.protocol === "http:" || url.protocol === "https:" ? url : undefined;
  } catch {
    return undefined;
  }
}

/** Makes the connections of one call. */
type Connect = (url: string, front?: Query) => Connection;

/** The seed nodes, and those that they name. */
export class Nodes {
  private readonly seeds: string[];
  /** In order of their last failure, oldest first. */
  private readonly suspects = new Set<string>();
  /** The suspects whose last failure was no refusal. */
  private readonly away = new Set<string>();

  /** A front needs the registry key's fingerprint. */
  constructor(
    private readonly options: NodeOptions,
    private readonly fingerprint = "",
  ) {
    if (options.timeoutMs !== undefined && options.timeoutMs <= 0) throw new RangeError("timeoutMs must be above 0");
    if (options.front && options.nodes) throw new RangeError("give nodes or a front, not both");
    this.seeds = (options.front ? [options.front] : (options.nodes ?? [])).map((text) => {
      const url = httpURL(text);
      if (!url) throw new RangeError(`${text} is not an HTTP or HTTPS URL`);
      if (url.username || url.password || url.search || url.hash) throw new RangeError(`the URL of ${url.origin} may have a path, but no user, query or fragment`);
      return url.origin + url.pathname.replace(/\/+$/, "");
    });
    if (this.seeds.length === 0) throw new RangeError("give the URL of at least one node, or a front");
  }

  /**
   * Runs attempt, which must verify what it fetches, on one node after another until it succeeds. After the refusals
   * in slowerWay the caller gets its proof by other questions, so then a node that is away is not waited for again.
   */
  async ask<T>(signal: AbortSignal | undefined, attempt: (node: Connection) => Promise<T>, slowerWay: readonly string[] = []): Promise<T> {
    const beganAt = performance.now();
    const connect = this.connector(signal, beganAt);
    for (let round = 0; ; round++) {
      const [failures, spent]: [Failure[], string[]] = [[], []];
      const needless = (url: string) => {
        const codes = failures.flatMap(({ error }) => (error instanceof RefusedError ? error.code : []));
        return this.away.has(url) && codes.length > 0 && codes.every((code) => slowerWay.includes(code));
      };
      for await (const node of this.options.front ? this.throughFront(connect) : this.direct(connect, failures, spent, needless)) {
        try {
          const result = await attempt(node);
          // A seed that refuses, or names nodes that stall, would otherwise have the first turn in every call.
          for (const seed of spent) this.demote(seed);
          this.acquit(node.url);
          return result;
        } catch (error) {
          signal?.throwIfAborted();
          failures.push(this.failed(node, error));
        }
      }
      // A round that waited for a timeout has been long enough.
      const codes = failures.map(({ error }) => (error instanceof RefusedError ? error.code : ""));
      const atFront = this.options.front && !codes.some((code) => slowerWay.includes(code));
      const passing = codes.some((code) => PASSING.includes(code) || (atFront && (code === "" || PASSING_AT_FRONT.test(code))));
      if (!passing || round + 1 === MAX_ROUNDS || performance.now() - beganAt > this.timeoutMs) throw new NoAnswerError(failures);
      await new Promise((resolve) => setTimeout(resolve, FIRST_PAUSE_MS * 2 ** round * (0.5 + Math.random())));
    }
  }

  /**
   * It is `ask` for a question that any node answers, and that may be put to several at once. It goes on to the next
   * seed as soon as one fails or is slow, and gives up after limitMs.
   */
  async race<T>(signal: AbortSignal, attempt: (node: Connection) => Promise<T>, limitMs = MAX_TIMEOUT_MS): Promise<T> {
    const over = new AbortController();
    const end = () => {
      over.abort(signal.reason);
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    const connect = this.connector(over.signal);
    const queue = this.options.front ? this.throughFront(connect) : this.trustiestFirst(this.seeds).map((url) => connect(url));
    const [failures, asked]: [Failure[], Promise<T>[]] = [[], []];
    const timers = [setTimeout(end, limitMs)];
    try {
      return await new Promise<T>((resolve, reject) => {
        const askNext = () => {
          const node = queue[asked.length];
          if (!node || over.signal.aborted) return;
          const place = asked.push(attempt(node));
          const moveOn = () => {
            if (asked.length > place) return;
            this.demote(node.url);
            askNext();
          };
          timers.push(setTimeout(moveOn, HEDGE_MS));
          (asked.at(-1) as Promise<T>)
            .then(resolve, (error: unknown) => {
              over.signal.throwIfAborted();
              if (failures.push(this.failed(node, error)) === queue.length) throw new NoAnswerError(failures);
              moveOn();
            })
            .catch(reject);
        };
        askNext();
      });
    } finally {
      for (const timer of timers) clearTimeout(timer);
      signal.removeEventListener("abort", end);
      end();
    }
  }

  /** Has a node asked after the others, until it answers well. */
  demote(url: string): void {
    this.suspects.delete(url);
    this.suspects.add(url);
    for (const oldest of this.suspects) {
      if (this.suspects.size <= MAX_SUSPECTS) break;
      this.acquit(oldest);
    }
  }

  /** Reports whether a node gave no reply when it was last asked. A front's silence may be that of one shard. */
  isAway(url: string): boolean {
    return !this.options.front && this.away.has(url);
  }

  private acquit(url: string): void {
    this.suspects.delete(url);
    this.away.delete(url);
  }

  private get timeoutMs(): number {
    return Math.min(this.options.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS);
  }

  private connector(signal: AbortSignal | undefined, beganAt = performance.now()): Connect {
    return (url, front) => new Connection(url, this.timeoutMs, signal, beganAt, front);
  }

  /** Notes a node's failure. It throws one that no other node can make good: a fork, or the failure of all relays. */
  private failed(node: Connection, error: unknown): Failure {
    if (error instanceof ForkError || error instanceof NoAnswerError) throw error;
    const failure = { node: node.url, error: error as Error };
    if (error instanceof RefusedError) this.away.delete(node.url);
    else {
      this.away.add(node.url);
      this.demote(node.url);
    }
    if (error instanceof VerificationError || error instanceof StaleRootError) this.options.onBadAnswer?.(failure);
    return failure;
  }

  private throughFront(connect: Connect): Connection[] {
    const registry = this.fingerprint.slice(0, REGISTRY_DIGITS);
    return Array.from({ length: FRONT_ATTEMPTS }, (_, n) =>
      connect(this.seeds[0] as string, { local: undefined, forward: 1, registry, attempt: n || undefined }),
    );
  }

  /**
   * Yields each seed, and then the nodes that it names. The caller adds to failures before it takes
   * the next. A seed whose whole turn has failed is added to spent.
   */
  private async *direct(connect: Connect, failures: Failure[], spent: string[], needless: (url: string) => boolean): AsyncGenerator<Connection> {
    // A node is asked once. What it named counts again in a later seed's turn, which an earlier one thus cannot use up.
    const named = new Map<string, string[]>();
    for (const seed of this.trustiestFirst(this.seeds)) {
      const visited = new Set<string>();
      let queue = [seed];
      while (visited.size <= MAX_REFERRALS) {
        const node = queue.find((url) => !visited.has(url));
        if (node === undefined) break;
        visited.add(node);
        if (!named.has(node) && !needless(node)) {
          yield connect(node);
          const error = failures.at(-1)?.error;
          named.set(node, error instanceof RefusedError ? await this.referrals(error, failures) : []);
        }
        queue = this.trustiestFirst([...queue, ...(named.get(node) ?? [])]);
      }
      spent.push(seed);
    }
  }

  /** Returns the origins that a refusal names and the guard allows. A guard that is at fault allows nothing, and adds to failures. */
  private async referrals(refusal: RefusedError, failures: Failure[]): Promise<string[]> {
    const { allowReferral = () => true } = this.options;
    const allowed = [];
    for (const origin of refusal.referrals.slice(0, MAX_SUSPECTS).flatMap((text) => httpURL(text)?.origin ?? [])) {
      try {
        const verdict: unknown = await allowReferral(origin);
        if (verdict === true) allowed.push(origin);
        else if (verdict) throw new RangeError("allowReferral must give true or false");
      } catch (error) {
        failures.push({ node: origin, error: new Error(`it was not asked: ${String(error)}`, { cause: error }) });
      }
    }
    return allowed;
  }

  private trustiestFirst(nodes: readonly string[]): string[] {
    const order = [...this.suspects];
    return [...nodes].sort((a, b) => order.indexOf(a) - order.indexOf(b));
  }
}
