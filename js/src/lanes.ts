// Lets writes for one node share requests, so that thousands of calls take a few connections. It runs in Node.js only.

/// <reference types="node" />
import { SPAN_MS } from "./dates.js";
import { type Hearer, type Path, post, type Routes, Upload, type WritePort } from "./primaries.js";
import { MAX_GROUP_WRITES, sizeOf } from "./signing.js";
import { type Item, signAll } from "./ticket.js";
import { type Passage, QUICK_MS, Uplink } from "./uplink.js";
import { claims, NO_ROOT, type Verdict } from "./verdict.js";

/** What a write may take beyond its key and value. */
const PROOF_BYTES = 384;
/** While a node owes results, writes wait this long for company. */
const LINGER_MS = 100;
/** It is enough for one request in each LINGER_MS, all through the wait for a seal. */
const MAX_REQUESTS = 32;
/** No request starts while the link has yet to take this much of the earlier ones. A write is signed as it leaves, and its deadline then runs. */
const MAX_UNSENT_BYTES = 512 << 10;
/** On a link that is known to be slow, a deadline is at least so many spans ahead. */
const SLOW_LINK_SPANS = 2;
/** A link that no narrow lane has used for this long is no longer taken for slow. */
const IDLE_MS = 50_000;
/** If no narrow lane has had an answer for this long, it is not waiting for a turn that keeps their writes. */
const DEAD_LINK_MS = 20_000;

/** A write that is to be sent. */
export interface Consignment extends Item {
  /** It gets no later deadline, unless the link is slow. */
  keeps: boolean;
}

/** How one attempt at a write ended. A verdict that claims a decision is proven. */
export interface Ending<T> {
  item: T;
  verdict: Verdict;
  /** How long it only waited for its turn. */
  excusedMs: number;
  /** Its node took no connection for it, and the link was not to blame. */
  down: boolean;
}

type Listener<T> = (endings: Ending<T>[]) => void;

/** One write in a lane. */
interface Parcel {
  item: Consignment;
  queuedAt: number;
  excusedMs: number;
  hear: Listener<Consignment>;
}

interface Lane {
  url: string;
  /** The writes that wait, each in the order in which they came: first those whose ids are aging, since a node may hold a copy, and then the others. */
  queues: [Parcel[], Parcel[]];
  requests: Set<Upload>;
  link: Uplink;
  /** When the node last decided a write. */
  decidedAt: number;
  /** Its last request found the node down. That may have made the link narrow, but does not show it to be slow. */
  down?: boolean;
  timer?: NodeJS.Timeout;
}

const waits = (lane: Lane) => lane.queues.some((queue) => queue.length > 0);

const empty = (lane: Lane) => lane.queues.flatMap((queue) => queue.splice(0));

/** Reports whether the lane's own requests leave room for another. */
function hasRoom({ requests }: Lane): boolean {
  return requests.size < MAX_REQUESTS && [...requests].reduce((total, { unsentBytes }) => total + unsentBytes, 0) < MAX_UNSENT_BYTES;
}

/** Excuses the time that parcels have waited until then. */
function excuse(parcels: Parcel[], until = performance.now()): Parcel[] {
  for (const parcel of parcels) parcel.excusedMs = Math.max(0, until - parcel.queuedAt);
  return parcels;
}

/** Removes the writes of the next request, and returns them with their size. */
function board(lane: Lane): [Parcel[], number] {
  let [total, bytes] = [0, 0];
  const parcels = lane.queues.flatMap((queue) => {
    let count = 0;
    for (const { item: { content } } of queue) {
      if (total === MAX_GROUP_WRITES || bytes >= lane.link.requestBytes) break;
      [count, total, bytes] = [count + 1, total + 1, bytes + sizeOf(content) + PROOF_BYTES];
    }
    return queue.splice(0, count);
  });
  return [excuse(parcels), bytes];
}

function report(ended: [Parcel, Verdict][], nodeDown = false): void {
  const byListener = new Map<Parcel["hear"], Ending<Consignment>[]>();
  for (const [{ item, excusedMs, hear }, verdict] of ended) {
    (byListener.get(hear) ?? byListener.set(hear, []).get(hear))?.push({ item, verdict, excusedMs, down: nodeDown && verdict.outcome === "refused" });
  }
  for (const [hear, endings] of byListener) hear(endings);
}

const unsent = (detail: string | undefined): Verdict => ({ outcome: "refused", reason: "unreachable", detail });

/** Ends the attempts of writes that have not left, and excuses their wait until then. */
function handBack(parcels: Parcel[], detail: string, until?: number, nodeDown = false): void {
  report(excuse(parcels, until).map((parcel) => [parcel, unsent(detail)]), nodeDown);
}

/** The writes that wait for each node, or are on their way to it. */
export class Lanes<T extends Consignment> {
  private readonly lanes = new Map<string, Lane>();
  private readonly crowd = new Set<Uplink>();
  /** The narrow lanes that wait for the link, in the order of their turns. */
  private readonly turns = new Set<Lane>();
  /** When a narrow lane was last used. */
  private narrowAt = 0;
  /** When the first narrow request left of those that have gone unanswered since the last answer to one. */
  private silentSince = Infinity;
  private routes: Routes | undefined;

  constructor(
    private readonly path: Path,
    private readonly port: WritePort,
    /** Resolves once `follow` has had a recent map, or no seed gives one. */
    private readonly renewRoutes: () => Promise<void>,
  ) {}

  /** Makes one attempt at some writes, and reports each one's end once, as soon as it is known. */
  send(url: string, items: readonly T[], hear: Listener<T>): void {
    const now = performance.now();
    let lane = this.lanes.get(url);
    if (!lane) this.lanes.set(url, (lane = { url, queues: [[], []], requests: new Set(), link: new Uplink(this.crowd), decidedAt: 0 }));
    if (now - this.narrowAt > IDLE_MS && this.turns.size === 0) for (const way of this.crowd) way.resize(0);
    for (const item of items) lane.queues[item.ticket.live ? 0 : 1].push({ item, queuedAt: now, excusedMs: 0, hear: hear as Parcel["hear"] });
    this.schedule(lane);
  }

  /** Hands back the writes that wait for another node than their primary. */
  follow(routes: Routes): void {
    this.routes = routes;
    for (const lane of this.lanes.values()) {
      const moved: Parcel[] = [];
      const stays = (parcel: Parcel) => routes.primaryOf(parcel.item.content.key) === lane.url || !moved.push(parcel);
      lane.queues = [lane.queues[0].filter(stays), lane.queues[1].filter(stays)];
      handBack(moved, "its shard has another primary");
    }
  }

  private schedule(lane: Lane): void {
    if (lane.link.narrow) this.narrowAt = performance.now();
    if (!waits(lane)) {
      if (lane.requests.size === 0 && !lane.link.narrow && this.lanes.get(lane.url) === lane) this.lanes.delete(lane.url);
      return;
    }
    lane.timer ??= setTimeout(() => {
      lane.timer = undefined;
      if (lane.link.narrow) this.turns.add(lane);
      else this.drain(lane);
      this.takeTurns();
    }, lane.requests.size > 0 ? LINGER_MS : 0);
  }

  /** A transaction needs all its parts at their nodes at once, however slow the link. */
  private full(lane: Lane): boolean {
    return this.path === "writes" && lane.link.full;
  }

  /** Lets narrow lanes send. None passes one that waits for the link, or one with small requests might never send. */
  private takeTurns(): void {
    for (const lane of this.turns) {
      if (waits(lane) && this.full(lane)) return;
      this.turns.delete(lane);
      this.drain(lane);
      if (waits(lane) && this.full(lane)) this.turns.add(lane);
    }
  }

  private drain(lane: Lane): void {
    if (!this.port.dates.now.fresh) void this.awaitRoot(lane);
    else while (waits(lane) && hasRoom(lane) && !this.full(lane)) void this.request(lane);
  }

  /** The statement may have grown old only because this program was busy, so the seeds are asked before any write fails. */
  private async awaitRoot(lane: Lane): Promise<void> {
    if (!(await this.port.dates.areComing())) report(excuse(empty(lane)).map((parcel) => [parcel, NO_ROOT]));
    this.schedule(lane);
  }

  /** Signs and encodes the writes of a request that leaves now. */
  private seal(items: Consignment[], { narrowBytes, uploadMs }: Passage, { down }: Lane): Uint8Array[] {
    const { signer, dates: { now } } = this.port;
    for (const { ticket, keeps } of items) {
      if (narrowBytes > 0 && !down) ticket.extend(now, SLOW_LINK_SPANS + Math.floor(uploadMs / SPAN_MS));
      else if (!keeps) ticket.extend(now, 1);
    }
    return signer.encode(signAll(signer, items, now));
  }

  private async request(lane: Lane): Promise<void> {
    const [parcels, bytes] = board(lane);
    const owed = new Map(parcels.entries());
    const passage = lane.link.enter(bytes);
    const { sentAt } = passage;
    // A node refuses as soon as it has the request, so on a narrow link the time before that was the link's.
    let crossedMs = 0;
    const crossingMs = ({ outcome, reason }: Verdict) =>
      passage.narrowBytes > 0 && outcome === "refused" && reason !== "unreachable" ? (crossedMs = Math.max(0, performance.now() - sentAt - QUICK_MS)) : 0;
    const hear: Hearer = (verdicts, openProof) => {
      const ended: [Parcel, Verdict][] = [];
      for (const [index, answer] of verdicts) {
        const parcel = owed.get(index);
        if (!parcel) continue;
        owed.delete(index);
        parcel.item.ticket.arrive(true);
        const verdict = parcel.item.ticket.weigh(answer, openProof);
        ended.push([parcel, verdict]);
        parcel.excusedMs += crossingMs(verdict);
        if (claims(verdict)) lane.decidedAt = performance.now();
      }
      report(ended);
    };
    const upload = new Upload(this.seal(parcels.map(({ item }) => item), passage, lane), () => {
      this.schedule(lane);
    });
    const others = () => this.routes?.othersThanPrimary((parcels[0] as Parcel).item.content.key) ?? [];
    lane.requests.add(upload);
    const rest = await post(this.port, lane.url, this.path, upload, passage.uploadMs, hear, others);
    lane.down = rest.down;
    lane.requests.delete(upload);
    const [answered, tookMs] = [owed.size < parcels.length || rest.reason !== "unreachable", performance.now() - sentAt];
    lane.link.leave(passage, answered);
    report(Array.from(owed, ([index, parcel]) => {
      parcel.item.ticket.arrive(rest.mayHaveLeft && upload.began(index));
      parcel.excusedMs += crossingMs(rest);
      if (rest.outcome === "refused") return [parcel, rest];
      if (upload.began(index)) {
        // The time that a large value was given to cross would leave it none for the node's successor.
        if (tookMs > passage.uploadMs + QUICK_MS) parcel.excusedMs += passage.uploadMs;
        return [parcel, rest];
      }
      // It has only waited behind the others, unless the connection was lost at once.
      if (tookMs >= QUICK_MS) parcel.excusedMs += tookMs;
      return [parcel, unsent(rest.detail)];
    }), rest.down);
    // A backlog would take minutes to fail in small requests, so it fails as if it had been in this one.
    if (passage.narrowBytes > 0 && lane.decidedAt < sentAt && (!answered || tookMs >= QUICK_MS)) {
      handBack(empty(lane), "the node has stopped taking writes", sentAt + crossedMs, rest.down);
    }
    if (passage.narrowBytes > 0) this.silentSince = answered ? Infinity : Math.min(this.silentSince, sentAt);
    if (passage.narrowBytes > 0 && performance.now() - this.silentSince > DEAD_LINK_MS) {
      for (const other of this.turns) handBack(empty(other), "no node answers", this.silentSince);
    }
    // Those that wait were routed before this silence, and one attempt at a paused node takes much of their patience.
    if (!answered && tookMs >= QUICK_MS && waits(lane)) await this.renewRoutes();
    this.schedule(lane);
    this.takeTurns();
  }
}
