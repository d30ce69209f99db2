// Takes writes to their primaries, again and again, and then pursues those that no proof has decided. It runs in Node.js only.

/// <reference types="node" />
import { setTimeout as sleep } from "node:timers/promises";
import { Appeals } from "./appeal.js";
import type { Client } from "./index.js";
import { Inquirer } from "./inquirer.js";
import { type Consignment, type Ending, Lanes } from "./lanes.js";
import { isLargePart, type LargeTurns } from "./large.js";
import { isFinal } from "./outcome.js";
import { Patience } from "./patience.js";
import { awaitsSuccessor, type Commit, isAhead, keepsDeadline, type Pending, review, whyUnknown } from "./pending.js";
import { type Path, Routes, type WritePort } from "./primaries.js";
import { Resends } from "./resends.js";
import { type Content, type Operation, type Part, sizeOf } from "./signing.js";
import { partsOf } from "./transaction.js";
import { CANCELED, claims, lookupFailed, mayHaveMoved, NO_ROOT, UNCONFIRMED } from "./verdict.js";

const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [50, 500];
/** A map is kept for at least this long, however many writes fail. */
const MIN_ROUTES_AGE_MS = 300;

/** What is sent as one write or part, and the pending writes whose attempt that is. */
interface Sending extends Consignment {
  pending: Pending[];
}

/** Returns what some writes are sent as, or the parts that some of a transaction's operations belong to. */
function sendingsOf(due: Pending[], commit: Commit | undefined, routes: Routes | undefined): Sending[] {
  if (!commit) return due.map((p) => ({ ticket: p.ticket, content: p.ticket.content, keeps: (p.kept = keepsDeadline(p, commit)), pending: [p] }));
  const { ticket, operations, pending } = commit;
  const [parts, sendings, keeps] = [partsOf(operations, routes), new Map<Part, Sending>(), keepsDeadline(due[0] as Pending, commit)];
  for (const p of due) {
    const i = pending.indexOf(p);
    const [part, { key }] = [parts[i] as Part, operations[i] as Operation];
    (sendings.get(part) ?? sendings.set(part, { ticket, content: { key, part }, keeps, pending: [] }).get(part))?.pending.push(p);
    p.kept = keeps;
  }
  return [...sendings.values()];
}

function lanesOf(content: Content, commit: Commit | undefined) {
  if (!commit) return "writes";
  if (!isLargePart(sizeOf(content))) return "small";
  return commit.large?.passes ? "spare" : "large";
}

/** Has the map, the lanes to the primaries, and the ways to an outcome that go around them. */
export class Courier {
  private fetching: Promise<Routes | undefined> | undefined;
  private lastRoutes: Routes | undefined;
  private readonly lanes: Record<"writes" | "small" | "large" | "spare", Lanes<Sending>>;
  private readonly appeals: Appeals;
  private readonly inquirer: Inquirer;
  private readonly resends: Resends;

  constructor(
    private readonly client: Client,
    private readonly port: WritePort,
    private readonly largeTurns: LargeTurns,
    private readonly patienceMs: number,
  ) {
    const lanesTo = (path: Path) => new Lanes<Sending>(path, port, () => this.renewRoutes());
    this.lanes = { writes: lanesTo("writes"), small: lanesTo("txns"), large: lanesTo("txns"), spare: lanesTo("txns") };
    this.resends = new Resends(client.nodes.retries);
    this.appeals = new Appeals(port);
    this.inquirer = new Inquirer(client.nodes, port.dates, () => this.lastRoutes, port.closed);
  }

  /** Returns the shard map, unless no seed gives one. */
  routes(): Promise<Routes | undefined> {
    return (this.fetching ??= this.fetchRoutes());
  }

  /**
   * Attempts the writes of one group, or the operations of a transaction, until each is decided or out of
   * time. None waits for another's attempt to end, but for a part that is out of step. It passes each write that is out of time to `giveUp`.
   */
  async persist(writes: Pending[], commit?: Commit, giveUp?: (p: Pending) => void): Promise<void> {
    const { closed, dates } = this.port;
    for (const p of writes) p.patience ??= new Patience(this.patienceMs, commit?.large?.heldMs);
    this.client.nodes.retries.offer(commit ? 1 : writes.length);
    const due = [...writes];
    let open = writes.length;
    let wake: (() => void) | undefined;
    const finish = (p: Pending) => {
      open--;
      commit?.finished.push(p);
      if (!claims(p.last)) giveUp?.(p);
      else p.done?.();
    };
    const ended = (some: Pending[]) => {
      // The nodes hold the other parts of a large one until it ends.
      if (some.some((p) => !commit?.large || claims(p.last))) commit?.makeRoom?.();
      if (commit) this.noteFailures(commit, some);
      const again = new Set(review(some, commit, dates.now));
      for (const p of some) {
        if (again.has(p)) due.push(p);
        else finish(p);
      }
      if (commit?.ticket.decision) commit.decide?.();
      if (due.length > 0 || open === 0) wake?.();
    };
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, MAX_PAUSE_MS)) {
      const waits = (p: Pending) => !closed.aborted && !commit?.finished.length && isAhead(p, commit);
      const some = due.filter((p) => !waits(p));
      due.splice(0, due.length, ...(commit ? due.filter(waits) : []));
      if (closed.aborted) for (const p of some) p.last = CANCELED;
      if (closed.aborted || commit?.finished.length) some.forEach(finish);
      else if (some.length > 0) await this.attempt(some, ended, commit);
      if (due.every(waits) && open > 0) await new Promise<void>((resolve) => (wake = resolve));
      if (open === 0) return;
      // After a conflict, another shard may be about to say that a condition has failed.
      if (due.some((p) => p.last.reason === "conflict")) pause = MAX_PAUSE_MS;
      else if (due.every((p) => p.last.reason === "expired" && p.kept)) pause = FIRST_PAUSE_MS;
      if (!closed.aborted) await sleep(pause * (0.5 + Math.random()));
    }
  }

  /**
   * Finds the outcome of a write that has had its last attempt, or of the transaction of such an operation. It appeals
   * unless that is pointless or too soon, and then asks for a proof if any signature may have left.
   */
  async pursue(p: Pending, commit?: Commit): Promise<void> {
    const [{ ticket }, { closed, dates }] = [p, this.port];
    if (!ticket.decision && !ticket.foreign && !closed.aborted) await this.appeal(p, commit);
    ticket.freeze(dates.now);
    if (ticket.live && !isFinal(ticket.proven)) {
      if (ticket.foreign) await this.routes();
      const lapsed = await this.inquirer.settle(ticket, p.inDoubt);
      p.doubt = closed.aborted ? "canceled" : whyUnknown(p, lapsed, dates.now);
    }
  }

  private async appeal(p: Pending, commit: Commit | undefined): Promise<void> {
    const routes = this.lastRoutes;
    if (!routes || this.patienceMs <= 0) return;
    const parts = () => sendingsOf(commit ? [p, ...commit.pending] : [p], commit, routes).map(({ content }) => content);
    // The deletes of a range have no limit.
    const hearing = await this.appeals.start(p.ticket, parts, routes, p.bulk ? undefined : p.patience?.appealMs());
    p.inDoubt ||= hearing?.taken === true;
    // A backup can tell why a primary is out of reach.
    if (p.last.reason === "unreachable" && hearing?.refusal?.reason === "no_quorum") p.last = hearing.refusal;
  }

  private noteFailures({ large, operations, pending }: Commit, ended: Pending[]): void {
    if (!large) return;
    for (const p of ended) {
      const shard = this.lastRoutes?.shardOf((operations[pending.indexOf(p)] as Operation).key);
      if (mayHaveMoved(p.last)) large.failures.set(shard, p.last);
      else large.failures.delete(shard);
    }
    this.largeTurns.review();
  }

  private async renewRoutes(): Promise<void> {
    const fetching = this.routes();
    const routes = await fetching;
    if (routes && performance.now() - routes.fetchedAt > MIN_ROUTES_AGE_MS && this.fetching === fetching) this.fetching = undefined;
    await this.routes();
  }

  private async fetchRoutes(): Promise<Routes | undefined> {
    // A map is fetched again only when it is in doubt, so another seed is asked.
    if (this.lastRoutes) this.client.nodes.demote(this.lastRoutes.source);
    const routes = await Routes.fetch(this.client, this.port.closed, this.lastRoutes, this.port.dates.now.epoch).catch(() => undefined);
    this.lastRoutes = routes ?? this.lastRoutes;
    if (routes) for (const part of [...Object.values(this.lanes), this.resends]) part.follow(routes);
    return routes;
  }

  private heldBack(due: Pending[], routes: Routes, keyOf: (p: Pending) => Uint8Array, together: boolean): Set<Pending> {
    const { now } = this.port.dates;
    const waiting = new Set(due.filter((p) => awaitsSuccessor(p, () => routes.nameOf(keyOf(p)), now)));
    return new Set([...waiting, ...this.resends.held(due.filter((p) => !waiting.has(p)), routes, keyOf, together)]);
  }

  /** Starts an attempt at each write, and passes each to `ended` once, when `last` says how it went. */
  private async attempt(writes: Pending[], ended: (some: Pending[]) => void, commit?: Commit): Promise<void> {
    const fetching = this.routes();
    const wasFresh = this.port.dates.now.fresh;
    const [routes] = await Promise.all([fetching, this.port.dates.refresh().catch(() => undefined)]);
    if (wasFresh) await this.port.dates.areComing();
    if (routes && this.client.log.hasEnded(routes.version)) {
      this.client.log.tellOfHandover(routes.source);
      if (this.fetching === fetching) this.fetching = undefined;
      return this.attempt(writes, ended, commit);
    }
    const { now } = this.port.dates;
    if (!now.fresh) {
      for (const p of writes) [p.last, p.failedAt] = [NO_ROOT, undefined];
      ended(writes);
      return;
    }
    const end = (some: Pending[]) => {
      // Whatever a node says, it may not be the primary: it may be cut off, or named by a false map.
      const doubted = !routes || (performance.now() - routes.fetchedAt > MIN_ROUTES_AGE_MS && some.some((p) => !claims(p.last)));
      if (doubted && this.fetching === fetching) this.fetching = undefined;
      ended(some);
    };
    const keyOf = (p: Pending) => (commit?.operations[commit.pending.indexOf(p)] ?? p.ticket.content).key;
    // Those that are held back end as their last attempts did, so their patience runs as if they had been sent.
    const held = routes ? this.heldBack(writes, routes, keyOf, commit !== undefined) : new Set<Pending>();
    const sentAt = performance.now();
    const record = (endings: Ending<Sending>[]) => {
      const [some, at] = [[] as Pending[], performance.now()];
      for (const { item, verdict, excusedMs, down } of endings) {
        // The proof of its refusal would otherwise be asked of that primary first.
        const primary = down ? routes?.holdersOf(item.content.key)[0] : undefined;
        if (primary) this.client.nodes.demote(primary.url);
        for (const p of item.pending) {
          [p.last, p.down, p.tookMs] = [verdict, down, at - sentAt - excusedMs];
          if (!claims(verdict)) p.patience?.excuse(excusedMs);
          if (lookupFailed(verdict)) p.patience?.excuseLookup(at - sentAt);
          some.push(p);
        }
      }
      if (routes) this.resends.note(some, routes, keyOf);
      if (some.length > 0) end(some);
    };
    // An honest node's proof may leave some out, so those are asked for before they are sent again.
    const confirm = async (endings: Ending<Sending>[]) => {
      await Promise.all(endings.map(({ item }) => this.inquirer.settle(item.ticket, true)));
      record(endings.map((ending) => ({ ...ending, verdict: ending.item.ticket.decision ?? UNCONFIRMED })));
    };
    const hear = (endings: Ending<Sending>[]) => {
      const unconfirmed = endings.filter(({ verdict }) => verdict === UNCONFIRMED);
      if (unconfirmed.length > 0) void confirm(unconfirmed);
      record(endings.filter(({ verdict }) => verdict !== UNCONFIRMED));
    };
    const [byPrimary, unrouted] = [new Map<string, Sending[]>(), [] as Pending[]];
    for (const sending of held.size === writes.length ? [] : sendingsOf(writes.filter((p) => !held.has(p)), commit, routes)) {
      sending.ticket.begin(now);
      const url = routes?.primaryOf(sending.content.key);
      if (url === undefined) unrouted.push(...sending.pending);
      else (byPrimary.get(url) ?? byPrimary.set(url, []).get(url))?.push(sending);
    }
    for (const [url, all] of byPrimary) {
      for (const [name, lanes] of Object.entries(this.lanes)) {
        const some = all.filter(({ content }) => name === lanesOf(content, commit));
        if (some.length > 0) lanes.send(url, some, hear);
      }
    }
    for (const p of unrouted) p.last = { outcome: "refused", reason: routes ? "not_primary" : "unreachable" };
    end([...unrouted, ...held]);
  }
}
