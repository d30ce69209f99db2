// Lets writes for one node share requests, so that thousands of calls take a few connections. It runs in Node.js only.

/// <reference types="node" />
import type { Agent } from "node:https";
import { decides, post, type Verdict, type Verdicts } from "./primaries.js";
import { MAX_GROUP_WRITES, type Signed, type Signer } from "./signing.js";
import { QUICK_MS, Uplink } from "./uplink.js";

/** What a write may take beyond its key and value. */
const PROOF_BYTES = 384;
/** While a node owes results, writes wait this long for company. */
const LINGER_MS = 100;
/** It is enough for one request in each LINGER_MS, all through the wait for a seal. */
const MAX_REQUESTS = 32;
/** A write that has waited this long is handed back, to be signed anew before its id is too old. */
const MAX_WAIT_MS = 30_000;
/** A lane that has not been used for this long forgets that its link was slow. */
const IDLE_MS = 50_000;

/** How one attempt at a write ended. */
export interface Ending {
  write: Signed;
  verdict: Verdict;
  /** How long it waited for its turn while the node decided other writes. */
  excusedMs: number;
}

type Listener = (endings: Ending[]) => void;

/** One write in a lane. */
interface Parcel {
  write: Signed;
  queuedAt: number;
  excusedMs: number;
  hear: Listener;
}

interface Lane {
  waiting: Parcel[];
  requests: number;
  link: Uplink;
  usedAt: number;
  /** When the node last decided a write. */
  decidedAt: number;
  timer?: NodeJS.Timeout;
}

/** Removes the first count writes that wait. */
function take(lane: Lane, count: number): Parcel[] {
  const parcels = lane.waiting.splice(0, count);
  for (const parcel of parcels) parcel.excusedMs = Math.max(0, lane.decidedAt - parcel.queuedAt);
  return parcels;
}

function report(ended: [Parcel, Verdict][]): void {
  const byListener = new Map<Listener, Ending[]>();
  for (const [{ write, excusedMs, hear }, verdict] of ended) (byListener.get(hear) ?? byListener.set(hear, []).get(hear))?.push({ write, verdict, excusedMs });
  for (const [hear, endings] of byListener) hear(endings);
}

/** Ends the attempts of the first count writes that wait, which have not left. */
function handBack(lane: Lane, count: number, detail: string): void {
  report(take(lane, count).map((parcel) => [parcel, { outcome: "refused", reason: "unreachable", detail }]));
}

/** The writes that wait for each node, or are on their way to it. */
export class Lanes {
  private readonly lanes = new Map<string, Lane>();

  constructor(
    private readonly agent: Agent,
    private readonly signer: Signer,
    private readonly closed: AbortSignal,
  ) {}

  /** Makes one attempt at some writes, and reports each one's end once, as soon as it is known. */
  send(url: string, writes: readonly Signed[], hear: Listener): void {
    const now = performance.now();
    let lane = this.lanes.get(url);
    if (!lane || (lane.requests + lane.waiting.length === 0 && now - lane.usedAt > IDLE_MS)) {
      this.lanes.set(url, (lane = { waiting: [], requests: 0, link: new Uplink(), usedAt: now, decidedAt: 0 }));
    }
    for (const write of writes) lane.waiting.push({ write, queuedAt: now, excusedMs: 0, hear });
    this.schedule(url, lane);
  }

  private schedule(url: string, lane: Lane): void {
    lane.usedAt = performance.now();
    if (lane.waiting.length === 0) {
      if (lane.requests === 0 && !lane.link.narrow) this.lanes.delete(url);
      return;
    }
    lane.timer ??= setTimeout(() => {
      lane.timer = undefined;
      const fresh = lane.waiting.findIndex(({ queuedAt }) => performance.now() - queuedAt < MAX_WAIT_MS);
      handBack(lane, fresh < 0 ? Infinity : fresh, "the link had no room for it in time");
      while (lane.waiting.length > 0 && lane.requests < MAX_REQUESTS && !lane.link.full) void this.request(url, lane);
    }, lane.requests > 0 ? LINGER_MS : 0);
  }

  private async request(url: string, lane: Lane): Promise<void> {
    let [count, bytes] = [0, 0];
    for (const { write: { statement: { key, value } } } of lane.waiting) {
      bytes += key.length + (value?.length ?? 0) + PROOF_BYTES;
      if (++count === MAX_GROUP_WRITES || bytes >= lane.link.requestBytes) break;
    }
    const parcels = take(lane, count);
    const owed = new Map(parcels.entries());
    const hear = (verdicts: Verdicts) => {
      const ended: [Parcel, Verdict][] = [];
      for (const [index, verdict] of verdicts) {
        const parcel = owed.get(index);
        if (!parcel) continue;
        owed.delete(index);
        ended.push([parcel, verdict]);
        if (decides(verdict)) lane.decidedAt = performance.now();
      }
      report(ended);
    };
    const [passage, sentAt] = [lane.link.enter(bytes), performance.now()];
    lane.requests++;
    const rest = await post(this.agent, url, this.signer.encode(parcels.map(({ write }) => write)), passage.uploadMs, this.closed, hear);
    lane.requests--;
    const [answered, tookMs] = [owed.size < count || rest.reason !== "unreachable", performance.now() - sentAt];
    lane.link.leave(passage, answered, tookMs);
    report(Array.from(owed.values(), (parcel) => [parcel, rest]));
    // A backlog would take minutes to fail in small requests, and another node may lead by now.
    if (passage.narrowBytes > 0 && lane.decidedAt < sentAt && (!answered || tookMs >= QUICK_MS)) handBack(lane, Infinity, "the node has stopped taking writes");
    this.schedule(url, lane);
  }
}
