// The cluster as this page's own node describes it. None of it is proven.

import { type KeptPrefix, RefusedError } from "../src/index.js";

const TIMEOUT_MS = 20_000;
const QUORUM = 2;
const REPLICAS = 3;

/** The node that served the page. */
export const NODE_URL = new URL(".", location.href).href;

export interface Process {
  id: number;
  name: string;
  up: boolean;
  trouble?: string;
}

interface ShardStatus {
  shard: number;
  healthy: number;
  led: boolean;
  slots_used: number;
  records: number;
  bytes: number;
  writes: number;
  reads: number;
}

interface Route {
  shard: number;
  lo_hex: string;
  hi_hex: string;
  primary: number;
  members: number[];
  mirrors?: number[];
}

interface Status {
  root_age_ms: number;
  leader: string;
  nodes: Process[];
  sealers: Process[];
  records: number;
  shards_uncounted: number;
  detail?: ShardStatus[];
  history: (KeptPrefix & { closed: boolean })[];
}

/** The names are also CSS classes and variables. */
export type Health = "good" | "warn" | "bad";

export type Shard = ShardStatus & Route & { health: Health };

/** The cluster at one moment, with its shards in key order. */
export type Snapshot = Status & { shards: Shard[] };

/** Fetches JSON from the page's own node, which is trusted to keep to the API's types. */
export async function getJSON<T>(path: string): Promise<T> {
  const response = await fetch(NODE_URL + path, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const body: unknown = await response.json();
  if (response.ok) return body as T;
  const { error, message } = body as { error: string; message: string };
  throw new RefusedError(error, message, []);
}

function healthOf({ healthy, led }: ShardStatus): Health {
  if (healthy < QUORUM) return "bad";
  return healthy < REPLICAS || !led ? "warn" : "good";
}

/** Polls the cluster, and fetches only the changes to the shard map. */
export class Cluster {
  private readonly routes = new Map<number, Route>();
  private version = 0;

  /** The node refuses with wrong_registry once it serves another registry than the one with this fingerprint. */
  constructor(private readonly fingerprint: string) {}

  async snapshot(): Promise<Snapshot> {
    const status = await getJSON<Status>(`v1/status?detail=1&registry=${this.fingerprint}`);
    const map = await getJSON<{ version: number; routes: Route[] }>(`v1/map?since=${this.version}&registry=${this.fingerprint}`);
    for (const route of map.routes) this.routes.set(route.shard, route);
    this.version = map.version;
    const shards = (status.detail ?? []).flatMap((shard) => {
      // A shard that has just been split off may reach the map a moment later.
      const route = this.routes.get(shard.shard);
      return route ? [{ ...shard, ...route, health: healthOf(shard) }] : [];
    });
    return { ...status, shards: shards.sort((a, b) => (a.lo_hex < b.lo_hex ? -1 : 1)) };
  }
}
