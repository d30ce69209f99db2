// Which node to ask next.

import { onAbort } from "./abort.js";
import { Distances } from "./distances.js";
import { type Failure, ForkError, type NamedNode, NoAnswerError, NotAskedError, RefusedError, StaleRootError, VerificationError } from "./errors.js";
import { type Call, Connection, ping } from "./http.js";
import { expectHost, isUnresolved } from "./names.js";
import { isLasting, pushesBack } from "./proxies.js";
import { type AddressKind, Reach } from "./reach.js";
import { Budget } from "./retry.js";
import { type Rivalry, Rivals } from "./rivals.js";
import { runRound, type Search, type Target } from "./round.js";
import { PASSING, SearchGap, Sparing } from "./seeds.js";
import { Rests, Spending } from "./spending.js";
import { Throttle } from "./throttle.js";
import { Traffic } from "./traffic.js";

/** Nodes that one seed may send a call on to. The limit is per seed, so that a liar cannot use up the others' turn. */
const MAX_REFERRALS = 6;
/** Failed nodes to remember. They are asked last, until they answer well again. */
const MAX_SUSPECTS = 256;
/** One that is nearer than the others gets another try after so long, or if it lied, after so long. */
const [SUSPECT_MS, LIAR_MS] = [2000, 60_000];
/** A client whose far seed has given so many answers looks for a nearer node among so many of the map's. */
const [ANSWERS_BEFORE_MAP, MAX_MAPPED] = [16, 16];

/** Behind a front, all attempts of a round may reach one node that is down, cut off or lying. So these may pass there too, as may all that is no refusal. */
const PASSING_AT_FRONT = /^(future_epoch|stale|not_held|unavailable)$/;
/** The pauses between them double. */
const MAX_ROUNDS = 6;
/** A call that has spared some seeds asks them at the latest when one part in so many of its time has passed. */
const SEARCH_SHARE = 3;
/** A proxy's redirect or refusal would only come again. The second round is for a node that has posed as one. */
const MAX_PROXY_ROUNDS = 2;
/** So many more rounds may fail for a front's rate limit. */
const MAX_THROTTLED_ROUNDS = 24;
const FIRST_PAUSE_MS = 100;
/** How long a race waits for a seed before it asks the next too. */
const HEDGE_MS = 500;

const MAX_ORIGIN_CHARS = 300;
const DEFAULT_TIMEOUT_MS = 10_000;
/** A timer that is set for longer fires at once. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** Ways to put a question to a front. Each has its own place in a cache, and goes to another holder first. */
const FRONT_ATTEMPTS = 3;
/** Writes wait for a race, and the nodes at the end of all the usual ways may be cut off. */
const FRONT_ATTEMPTS_IN_RACE = 6;
/** How much of a fingerprint names a registry in a URL. */
const REGISTRY_DIGITS = 16;

/** How the client reaches nodes. */
export interface NodeOptions {
  /** The base URLs of some nodes. One honest, reachable node is enough to find the rest. */
  nodes?: readonly string[];
  /** In place of `nodes`: the base URL of a proxy or CDN with nodes behind it. Every request goes there. */
  front?: string;
  /** Kinds of address to which nodes may send the client although none of `nodes` has one of that kind. */
  allowAddresses?: readonly AddressKind[];
  /** In place of that rule: only if it gives `true` is a node asked that another node names. */
  allowReferral?: (origin: string) => boolean | Promise<boolean>;
  /** How long one request may take. The default is 10 seconds. */
  timeoutMs?: number;
  /** Hears of each answer that was false, malformed or stale, before another node is tried. */
  onBadAnswer?: (failure: Failure) => void;
}

/** @internal */
export function httpURL(text: string): URL | undefined {
  try {
    const url = new URL(text);
    return url.protocol === "http:" || url.protocol === "https:" ? url : undefined;
  } catch {
    return undefined;
  }
}

/** The seed nodes, and those that they name. */
export class Nodes {
  readonly seeds: readonly string[];
  /** In order of their last failure, oldest first, each with the time from which being nearer earns it another try. */
  private readonly suspects = new Map<string, number>();
  /** The suspects whose last failure was no refusal. */
  private readonly away = new Set<string>();
  readonly reach: Reach;
  /** @internal It is the client's one budget, for its writes too. */
  readonly retries = new Budget();
  private readonly rests = new Rests();
  private readonly searchGap = new SearchGap();
  /** The last race has failed, so the next is a retry. */
  private raceLost = false;
  private readonly traffic: Traffic;
  private readonly throttle: Throttle | undefined;
  private readonly rivals = new Rivals();
  private readonly distances = new Distances((url) => ping(url, this.guardOf(url)));
  /** The nearest node that is no seed. Any node names a key's holders, so calls begin there if the seeds are farther. */
  private nearest: string | undefined;
  /** How many answers have come, unless any needed a referral. */
  private unreferred = 0;
  /** Some nodes of the shard map, once it has been asked for. */
  private mapped: string[] | undefined;

  /** @internal It hears of each attempt that fails. */
  onFailure: ((failure: Failure) => void) | undefined;

  /** Relays are asked without the registry key's fingerprint. */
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
    for (const seed of this.seeds) expectHost(new URL(seed).origin);
    this.traffic = new Traffic(this.timeoutMs, Boolean(options.front));
    this.throttle = options.front ? new Throttle(this.timeoutMs) : undefined;
    // Only writes go around a front, to nodes that need no public address. They send nothing until TLS has shown a node.
    this.reach = new Reach(this.seeds, [...(options.allowAddresses ?? []), ...(options.front ? (["private"] as const) : [])]);
  }

  /**
   * Runs attempt, which must verify what it fetches, on one node after another until it succeeds. A silent one is not waited for alone.
   * After the refusals in slowerWay the caller gets its proof by other questions, so then a node that is away is not waited for again.
   * Any `holders` are asked before the seeds, in their order but with suspects last, unless there is a front. They come with a question of the client's own, which earns no retries.
   */
  async ask<T>(signal: AbortSignal | undefined, attempt: (node: Connection) => Promise<T>, slowerWay: readonly string[] = [], holders: readonly NamedNode[] = []): Promise<T> {
    signal?.throwIfAborted();
    const over = new AbortController();
    const unwatch = onAbort(signal, () => {
      over.abort(signal?.reason);
    });
    const rivalry = this.rivals.begin();
    if (holders.length === 0) this.retries.offer(1);
    try {
      const result = await this.inRounds(this.newCall(over.signal), rivalry, attempt, slowerWay, holders);
      this.rivals.noteSuccess(rivalry);
      return result;
    } finally {
      this.rivals.end(rivalry);
      unwatch();
      over.abort(null);
    }
  }

  private async inRounds<T>(call: Call, rivalry: Rivalry, attempt: (node: Connection) => Promise<T>, slowerWay: readonly string[], holders: readonly NamedNode[]): Promise<T> {
    const { spending } = call;
    let [round, easedAt, overloaded] = [0, 0, false];
    let failures: Failure[] = [];
    const sparing = new Sparing(this.searchGap);
    spending.deadline = () => {
      overloaded ||= failures.some(({ error }) => error instanceof RefusedError && error.code === "overloaded");
      if (overloaded) this.rivals.noteOverload(rivalry);
      // Waiting for the client's own calls uses neither rounds nor time.
      if (overloaded && rivalry.eased) [rivalry.eased, easedAt, round] = [false, performance.now(), 0];
      return Math.max(call.beganAt, easedAt, this.throttle?.excusedUntil ?? 0) + this.timeoutMs;
    };
    for (let pauses = 0, throttled = 0; ; round++) {
      failures = [];
      const search = this.options.front ? this.throughFront(failures) : this.direct(failures, slowerWay, sparing, holders.length > 0 ? await this.allowed(holders, failures) : []);
      const outcome = await runRound(call, search, attempt);
      if (outcome) return outcome.result;
      // A round that waited for a timeout has been long enough.
      const errors = failures.map(({ error }) => error).filter((error) => !isLasting(error) || round + 1 < MAX_PROXY_ROUNDS);
      const codes = errors.map((error) => (error instanceof RefusedError ? error.code : ""));
      const pushed = errors.filter(pushesBack);
      const atFront = this.options.front && !codes.some((code) => slowerWay.includes(code));
      const passing = pushed.length > 0 || codes.some((code) => PASSING.includes(code) || (atFront && (code === "" || PASSING_AT_FRONT.test(code))));
      overloaded = codes.includes("overloaded");
      const deadline = spending.deadline();
      if (!spending.asked || (pushed.length === failures.length && this.throttle && throttled++ < MAX_THROTTLED_ROUNDS)) round--;
      [spending.kind, spending.asked] = ["repeat", false];
      const askedMs = spending.pauseMs(failures);
      const hasRounds = round + 1 < MAX_ROUNDS || (overloaded && this.rivals.underWay > 1);
      const ends = !passing || !hasRounds || performance.now() + askedMs > deadline;
      const pauseMs = Math.max(askedMs, FIRST_PAUSE_MS * 2 ** Math.min(pauses, MAX_ROUNDS - 2) * (0.5 + Math.random()));
      if (sparing.nextRound(ends || performance.now() + pauseMs > call.beganAt + this.timeoutMs / SEARCH_SHARE)) {
        [round, spending.kind] = [round - 1, "failover"];
        continue;
      }
      if (ends) throw new NoAnswerError(failures);
      pauses++;
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
  }

  /**
   * It is `ask` for a question that any node answers, and that may be put to several at once. It goes on to the next
   * seed as soon as one fails or is slow.
   */
  async race<T>(signal: AbortSignal, attempt: (node: Connection) => Promise<T>): Promise<T> {
    const over = new AbortController();
    const end = () => {
      over.abort(signal.reason);
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    const call = { ...this.newCall(over.signal, !this.raceLost), sent: true };
    call.spending.kind = "vital";
    const targets = this.options.front ? this.waysToFront() : this.bestFirst(this.seeds).map((url): Target => ({ url }));
    const queue = targets.map(({ url, front }) => new Connection(url, call, front));
    const [failures, asked]: [Failure[], Promise<T>[]] = [[], []];
    const timers: ReturnType<typeof setTimeout>[] = [];
    try {
      const result = await new Promise<T>((resolve, reject) => {
        const askNext = () => {
          const node = queue[asked.length];
          if (!node || over.signal.aborted) return;
          const place = asked.push(call.spending.run(node.url, over.signal, () => attempt(node)));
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
      this.raceLost = false;
      return result;
    } catch (error) {
      this.raceLost = true;
      throw error;
    } finally {
      for (const timer of timers) clearTimeout(timer);
      signal.removeEventListener("abort", end);
      end();
    }
  }

  get behindFront(): boolean {
    return Boolean(this.options.front);
  }

  /** Has a node asked after the others, until it answers well. */
  demote(url: string, forMs = SUSPECT_MS): void {
    const until = Math.max(this.suspects.get(url) ?? 0, performance.now() + forMs);
    this.suspects.delete(url);
    this.suspects.set(url, until);
    for (const oldest of this.suspects.keys()) {
      if (this.suspects.size <= MAX_SUSPECTS) break;
      this.acquit(oldest);
    }
  }

  private acquit(url: string): void {
    this.suspects.delete(url);
    this.away.delete(url);
  }

  private get timeoutMs(): number {
    return Math.min(this.options.timeoutMs ?? DEFAULT_TIMEOUT_MS, MAX_TIMEOUT_MS);
  }

  private newCall(signal: AbortSignal, firstIsFree = true): Call {
    const { traffic, distances, throttle, guardOf } = this;
    const spending = new Spending(this.retries, throttle ? undefined : this.rests, firstIsFree ? 1 : 0);
    return { traffic, distances, throttle, guardOf, spending, registry: this.fingerprint.slice(0, REGISTRY_DIGITS) || undefined, signal, beganAt: performance.now(), sent: false };
  }

  /** @internal */
  readonly guardOf = (url: string) => (this.options.allowReferral || this.seeds.includes(url) ? undefined : this.reach.check);

  /** Notes a node's failure. It throws one that no other node can make good: a fork, or the failure of all relays. */
  private failed(node: Connection, error: unknown): Failure {
    if (error instanceof ForkError || error instanceof NoAnswerError) throw error;
    const failure = { node: node.url, error: error as Error };
    if (error instanceof NotAskedError) return failure;
    this.onFailure?.(failure);
    if (error instanceof RefusedError) this.away.delete(node.url);
    else {
      this.away.add(node.url);
      this.demote(node.url, error instanceof VerificationError ? LIAR_MS : SUSPECT_MS);
    }
    if (error instanceof VerificationError || error instanceof StaleRootError) this.options.onBadAnswer?.(failure);
    return failure;
  }

  private waysToFront(): Target[] {
    const url = this.seeds[0] as string;
    return Array.from({ length: FRONT_ATTEMPTS_IN_RACE }, (_, n) => ({ url, front: { local: undefined, forward: 1, attempt: n || undefined } }));
  }

  private throughFront(failures: Failure[]): Search {
    const ways = this.waysToFront().slice(0, FRONT_ATTEMPTS);
    return { next: () => ways.shift(), failed: (node, error) => void failures.push(this.failed(node, error)), answered: () => undefined };
  }

  /** Goes through each holder and each seed, and then the nodes that it names. */
  private direct(failures: Failure[], slowerWay: readonly string[], sparing: Sparing, holders: readonly string[]): Search {
    // A node is asked once. What it named counts again in a later seed's turn, which an earlier one thus cannot use up.
    const named = new Map<string, string[]>();
    const spent = new Set<string>();
    const forwarders = new Set<string>();
    let repeated = false;
    const needless = (url: string) => {
      const codes = failures.flatMap(({ error }) => (error instanceof RefusedError ? error.code : []));
      return this.away.has(url) && codes.length > 0 && codes.every((code) => slowerWay.includes(code));
    };
    const seeds = this.bestFirst(this.nearest && !this.suspects.has(this.nearest) ? [...this.seeds, this.nearest] : this.seeds);
    const present = holders.filter((url) => !this.away.has(url));
    const first = [...sparing.holders, ...present.filter((url) => !this.suspects.has(url)), ...present];
    const entries = [...first, ...seeds, ...holders];
    return {
      next: (silent) => {
        for (const seed of entries) {
          // A round that waits for a silent node is the call's last, and may be a liar's doing.
          if (!first.includes(seed) && !holders.includes(seed) && !named.has(seed) && silent.length === 0 && sparing.spares()) continue;
          const visited = new Set<string>();
          for (let queue = [seed], url; visited.size <= MAX_REFERRALS && (url = queue.find((each) => !visited.has(each))); ) {
            visited.add(url);
            if (!named.has(url) && !needless(url)) {
              named.set(url, []);
              return { url };
            }
            queue = this.bestFirst([...queue, ...(named.get(url) ?? [])].filter((each) => !visited.has(each)));
          }
          spent.add(seed);
        }
        // A node can reach those whose names do not resolve here, so one that has named them is asked to forward.
        const forwarder = [...named].find(([each, others]) => !forwarders.has(each) && others.some(isUnresolved))?.[0];
        if (forwarder !== undefined) {
          forwarders.add(forwarder);
          return { url: forwarder, front: { local: undefined, forward: 1 } };
        }
        // A firewall may have forgotten the connection to a node that was working. A second request takes another.
        const url = repeated ? undefined : silent.find((each) => this.distances.hasMet(each) && !this.away.has(each));
        repeated ||= url !== undefined;
        return url === undefined ? undefined : { url, repeat: true };
      },
      failed: async (node, error) => {
        failures.push(this.failed(node, error));
        if (error instanceof RefusedError) named.set(node.url, await this.allowed(error.nodes, failures));
        // The next round, or call, begins with other seeds.
        if (sparing.note(node.url, error, named.get(node.url) ?? []) && seeds.includes(node.url)) this.demote(node.url);
      },
      answered: (url, silent) => {
        // A seed that refuses, or names nodes that stall, would otherwise have the first turn in every call.
        for (const loser of [...spent, ...silent]) this.demote(loser);
        this.acquit(url);
        sparing.noteAnswer();
        this.seekNearer(url, [...named.values()].find((urls) => urls.includes(url)));
      },
    };
  }

  /** After an answer from url, which was named among some holders or else a seed, measures now and then the nodes that may be nearer. */
  private seekNearer(url: string, holders: string[] | undefined): void {
    const { distances, seeds } = this;
    const entry = holders ? (this.bestFirst(seeds)[0] as string) : url;
    const isSlow = (used: string) => distances.isFar(used) || distances.keepsStalling(used);
    const rivals = (used: string, urls: readonly string[]) => urls.filter((other) => isSlow(used) || distances.isNearer(other, used));
    // Holders may all be strangers, each of which is asked too seldom to be known as far.
    const unsure = holders && !distances.isNear(url) ? holders : rivals(url, holders ?? []);
    for (const other of [...unsure, ...rivals(entry, [...seeds, ...(this.mapped ?? [])])]) {
      void distances.survey(other).then((replied) => {
        if (!replied) return;
        if (distances.isNearer(other, url) && performance.now() > (this.suspects.get(other) ?? Infinity)) this.acquit(other);
        this.noteNear(other);
      });
    }
    this.noteNear(url);
    // A node that never refers to others holds every shard, so the registry and its map are small.
    this.unreferred = holders ? -Infinity : this.unreferred + 1;
    if (this.unreferred >= ANSWERS_BEFORE_MAP && isSlow(url) && !this.mapped && this.fingerprint) void this.readMap(url);
  }

  private noteNear(url: string): void {
    const { nearest } = this;
    if (this.seeds.includes(url) || this.suspects.has(url)) return;
    if (!nearest || this.suspects.has(nearest) || this.distances.isNearer(url, nearest) || this.distances.sort([nearest, url])[0] === url) this.nearest = url;
  }

  private async readMap(url: string): Promise<void> {
    this.mapped = [];
    try {
      const map = await new Connection(url, this.newCall(new AbortController().signal)).get("map", {});
      this.mapped = await this.allowed(map.nodes().slice(0, MAX_MAPPED), []);
    } catch {
      // Reads go on as before.
    }
  }

  /** Returns the origins of those nodes that the guard allows. A guard that is at fault allows nothing, and adds to failures. */
  private async allowed(nodes: readonly NamedNode[], failures: Failure[]): Promise<string[]> {
    const { allowReferral = (origin: string) => this.reach.check(new URL(origin).hostname).then(() => true) } = this.options;
    const allowed = [];
    for (const { url, site } of nodes.slice(0, MAX_SUSPECTS)) {
      const origin = httpURL(url)?.origin;
      if (!origin || origin.length > MAX_ORIGIN_CHARS) continue;
      this.distances.locate(origin, site);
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

  /** Returns the nodes that are not suspects by distance, and then the others. */
  private bestFirst(urls: readonly string[]): string[] {
    const sound = urls.filter((url) => !this.suspects.has(url));
    return [...this.distances.sort(sound), ...(sound.length < urls.length ? [...this.suspects.keys()].filter((url) => urls.includes(url)) : [])];
  }
}
