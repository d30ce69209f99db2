// Lets writes for one node share requests, so that thousands of calls take a few connections. It runs in Node.js only.

/// <reference types="node" />
import type { Agent } from "node:https";
import { post, type Verdict } from "./primaries.js";
import { MAX_GROUP_WRITES, type Signed, type Signer } from "./signing.js";

/** A request takes no further call's writes beyond this many bytes. */
const REQUEST_BYTES = 4 << 20;
/** What a write may take beyond its key and value. */
const PROOF_BYTES = 384;
/** While a node owes results, writes wait this long for company. */
const LINGER_MS = 100;
/** It is enough for one request in each LINGER_MS, all through the wait for a seal. */
const MAX_REQUESTS = 32;

/** Some writes that travel together. */
interface Parcel {
  writes: readonly Signed[];
  bytes: number;
  resolve: (verdicts: Verdict[]) => void;
}

interface Lane {
  waiting: Parcel[];
  requests: number;
  timer?: NodeJS.Timeout;
}

/** The writes that wait for each node, or are on their way to it. */
export class Lanes {
  private readonly lanes = new Map<string, Lane>();

  constructor(
    private readonly agent: Agent,
    private readonly signer: Signer,
    private readonly closed: AbortSignal,
  ) {}

  /** Makes one attempt at some writes, and returns the verdict on each. */
  send(url: string, writes: readonly Signed[]): Promise<Verdict[]> {
    const lane = this.lanes.get(url) ?? { waiting: [], requests: 0 };
    this.lanes.set(url, lane);
    const bytes = writes.reduce((sum, { statement: { key, value } }) => sum + key.length + (value?.length ?? 0) + PROOF_BYTES, 0);
    return new Promise((resolve) => {
      lane.waiting.push({ writes, bytes, resolve });
      this.schedule(url, lane);
    });
  }

  private schedule(url: string, lane: Lane): void {
    if (lane.waiting.length === 0) {
      if (lane.requests === 0) this.lanes.delete(url);
      return;
    }
    lane.timer ??= setTimeout(() => {
      lane.timer = undefined;
      while (lane.waiting.length > 0 && lane.requests < MAX_REQUESTS) void this.request(url, lane);
    }, lane.requests > 0 ? LINGER_MS : 0);
  }

  private async request(url: string, lane: Lane): Promise<void> {
    let [count, bytes] = [0, 0];
    const full = lane.waiting.findIndex((parcel) => (count += parcel.writes.length) > MAX_GROUP_WRITES || (bytes += parcel.bytes) > REQUEST_BYTES);
    const parcels = lane.waiting.splice(0, full < 0 ? Infinity : Math.max(full, 1));
    lane.requests++;
    const verdictOn = await post(this.agent, url, this.signer.encode(parcels.flatMap((parcel) => parcel.writes)), this.closed);
    lane.requests--;
    let index = 0;
    for (const { writes, resolve } of parcels) resolve(writes.map(() => verdictOn(index++)));
    this.schedule(url, lane);
  }
}
