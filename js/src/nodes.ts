// Which node to ask next.

import { type Failure, ForkError, NoAnswerError, RefusedError, StaleRootError, VerificationError } from "./errors.js";
import { Connection, type Query } from "./http.js";

/** Nodes that one seed may send a call on to. The limit is per seed, so that a liar cannot use up the others' turn. */
const MAX_REFERRALS = 6;
/** Failed nodes to remember. They are asked last, until they answer well again. */
const MAX_SUSPECTS = 256;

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

  /** Runs attempt, which must verify what it fetches, on one node after another until it succeeds. */
  async ask<T>(signal: AbortSignal | undefined, attempt: (node: Connection) => Promise<T>): Promise<T> {
    const failures: Failure[] = [];
    const [timeoutMs, beganAt] = [Math.min(this.options.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS), performance.now()];
    const connect: Connect = (url, front) => new Connection(url, timeoutMs, signal, beganAt, front);
    for await (const node of this.options.front ? this.throughFront(connect) : this.direct(connect, failures)) {
      try {
        const result = await attempt(node);
        this.suspects.delete(node.url);
        return result;
      } catch (error) {
        signal?.throwIfAborted();
        if (error instanceof ForkError) throw error;
        const failure = { node: node.url, error: error as Error };
        failures.push(failure);
        if (!(error instanceof RefusedError)) this.suspect(failure);
      }
    }
    throw new NoAnswerError(failures);
  }

  private throughFront(connect: Connect): Connection[] {
    const registry = this.fingerprint.slice(0, REGISTRY_DIGITS);
    return Array.from({ length: FRONT_ATTEMPTS }, (_, n) =>
      connect(this.seeds[0] as string, { local: undefined, forward: 1, registry, attempt: n || undefined }),
    );
  }

  /** Yields each seed, and then the nodes that it names. The caller adds to failures before it takes the next. */
  private async *direct(connect: Connect, failures: Failure[]): AsyncGenerator<Connection> {
    const untried = (url: string) => failures.every((failure) => failure.node !== url);
    for (const seed of this.trustiestFirst(this.seeds)) {
      let queue = [seed];
      for (let asked = 0; asked <= MAX_REFERRALS; asked++) {
        const node = queue.find(untried);
        if (node === undefined) break;
        yield connect(node);
        const error = failures.at(-1)?.error;
        if (error instanceof RefusedError) queue = this.trustiestFirst([...queue, ...(await this.referrals(error, failures))]);
      }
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

  private suspect(failure: Failure): void {
    this.suspects.delete(failure.node);
    this.suspects.add(failure.node);
    for (const oldest of this.suspects) {
      if (this.suspects.size <= MAX_SUSPECTS) break;
      this.suspects.delete(oldest);
    }
    if (failure.error instanceof VerificationError || failure.error instanceof StaleRootError) {
      this.options.onBadAnswer?.(failure);
    }
  }
}
