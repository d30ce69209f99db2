// Finds the primary of each key, and sends it writes over TLS. It runs in Node.js only.

/// <reference types="node" />
import { once } from "node:events";
import type { ClientRequest, IncomingMessage } from "node:http";
import { Agent, type AgentOptions, request, type RequestOptions } from "node:https";
import type { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { setImmediate } from "node:timers/promises";
import { TLSSocket } from "node:tls";
import { compare, concat, EMPTY, fromHex, toBigInt } from "./bytes.js";
import { connectFirst, headOf, USER_AGENT } from "./dial.js";
import { lookUp } from "./lookup.js";
import { Reader } from "./encoding.js";
import { must, RefusedError } from "./errors.js";
import { refusal, Reply } from "./http.js";
import type { Nodes } from "./nodes.js";
import { type Guard, guarded } from "./reach.js";

/** For each path, it runs from when a request has its connection, and outlasts the node's own wait for the seal. */
const REQUEST_TIMEOUTS_MS = { writes: 12_000, txns: 22_000, appeals: 22_000 };
export type Path = keyof typeof REQUEST_TIMEOUTS_MS;
/** A node that is paused accepts connections, and this leaves a write time for its successor. It covers TCP and TLS, but no lookup. */
const HANDSHAKE_TIMEOUT_MS = 4000;
/** A backup that is down delays a refusal by no more than this. */
const APPEAL_HANDSHAKE_MS = 1000;
const BACKUPS = 2;
const MAX_REPLY_BYTES = 1 << 20;
const PIECE_BYTES = 32 << 10;

/** The API's errors that a node gives only before it has taken any of a request's writes. */
const REFUSALS = ["bad_input", "too_large", "forbidden", "overloaded", "recovering", "unavailable"];

const OUTCOMES = ["unknown", "sealed", "superseded", "refused"] as const;
const REASONS = [
  undefined, "not_primary", "no_quorum", "overloaded", "recovering", "disk_full",
  "condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full", "conflict",
];

/** How a write, or one attempt at it, ended. */
export interface Verdict {
  /** Only `sealed` is an acknowledgement. Each is a node's word: a dishonest one can apply a `refused` write for about two minutes. */
  outcome: (typeof OUTCOMES)[number];
  /** With `sealed`, `superseded` and the reason `condition_failed`. */
  epoch?: number;
  /** With `refused` and `unknown`: a reason of the HTTP API, `unreachable`, `unconfirmed` or `canceled`. */
  reason?: string;
  /** More about the reason, for people. */
  detail?: string;
}

/** Reports whether a verdict speaks for the request id, and so for every attempt. */
export const decides = (v: Verdict) => v.outcome === "sealed" || v.outcome === "superseded" || (v.outcome === "refused" && v.reason === "condition_failed");

/** Reports whether an attempt ended since the primary's name did not resolve. */
export const lookupFailed = (v: Verdict) => v.reason === "unreachable" && v.detail?.startsWith("getaddrinfo ") === true;

/** The shard map, which nobody vouches for. A wrong one only sends a write to a node that refuses it. */
export class Routes {
  readonly fetchedAt = performance.now();

  private constructor(
    /** The URL of the node that was asked for it. */
    readonly source: string,
    private readonly version: number,
    private readonly shards: { lo: Uint8Array; url: string | undefined; backups: string[] }[],
  ) {}

  /**
   * Returns a seed's map. It may be older than the last, whose version may be false. But a
   * seed that has not reached signedEpoch may be cut off, and then the last one stays.
   */
  static fetch(nodes: Nodes, signal: AbortSignal, last: Routes | undefined, signedEpoch: number): Promise<Routes> {
    return nodes.race(signal, async (node) => {
      const [map, root] = await Promise.all([node.get("map", {}), last && node.get("root", node.front ? { min_epoch: signedEpoch } : {}).catch(() => undefined)]);
      const [version, isBehind] = [map.integer("version"), !root || root.integer("epoch") < signedEpoch];
      // A front may pass the two requests to different nodes, so there a root vouches only for the version that it names.
      if (last && node.front && version <= last.version && (!root || isBehind || version < root.integer("map_version"))) throw new Error("its shard map is old");
      if (last && isBehind && version < last.version) return new Routes(node.url, last.version, last.shards);
      const writable = map.list("nodes").filter((item) => Object.hasOwn(Object(item) as object, "write_url"));
      const urls = new Map(writable.map((item) => new Reply(item)).map((n) => [n.integer("id"), n.text("write_url")]));
      const shards = map.list("routes").map((item) => new Reply(item)).map((r) => ({
        lo: fromHex(r.text("lo_hex")),
        url: urls.get(r.integer("primary")),
        backups: r.list("members").filter((id) => id !== r.integer("primary")).slice(0, BACKUPS).flatMap((id) => urls.get(id as number) ?? []),
      }));
      return new Routes(node.url, version, shards.sort((a, b) => compare(a.lo, b.lo)));
    });
  }

  /** Returns the write URL of the key's primary, if it has one. */
  primaryOf(key: Uint8Array): string | undefined {
    return this.shards[this.shardOf(key)]?.url;
  }

  /** Returns the write URLs of the other members. */
  backupsOf(key: Uint8Array): string[] {
    return this.shards[this.shardOf(key)]?.backups ?? [];
  }

  /** Returns the place of the key's shard, in the order of their keys. */
  shardOf(key: Uint8Array): number {
    let [first, end] = [0, this.shards.length];
    while (end - first > 1) {
      const middle = (first + end) >> 1;
      if (compare(this.shards[middle]?.lo ?? key, key) <= 0) first = middle;
      else end = middle;
    }
    return first;
  }
}

/** The TCP connection under each one of TLS. */
const beneath = new WeakMap<object, Socket>();

/** Its connections can be reset. One that is only closed goes on sending what the system holds of it, which can fill a slow link for long. */
class ResettableAgent extends Agent {
  /** An agent learns of a socket only once it has connected. */
  private readonly connecting = new Set<AbortController>();

  constructor(options: AgentOptions, private readonly guard: Guard) {
    super(options);
  }

  override destroy(): void {
    for (const dial of this.connecting) dial.abort(new Error("the publisher is closed"));
    super.destroy();
  }

  override createConnection(options: RequestOptions, done?: (error: Error | null, stream: Duplex) => void): undefined {
    const dial = new AbortController();
    this.connecting.add(dial);
    const closed = once(dial.signal, "abort").then(() => Promise.reject(dial.signal.reason as Error));
    Promise.race([this.open(options, dial), closed])
      .finally(() => this.connecting.delete(dial))
      .then((secure) => done?.(null, secure), done as (error: unknown) => void);
  }

  private async open(options: RequestOptions, dial: AbortController): Promise<Duplex> {
    const addresses = await guarded(await lookUp(options.host ?? "localhost"), this.guard);
    const timer = setTimeout(() => {
      dial.abort(new Error(`no handshake within ${HANDSHAKE_TIMEOUT_MS} ms`));
    }, HANDSHAKE_TIMEOUT_MS).unref();
    const socket = await connectFirst(addresses, Number(options.port), dial.signal);
    const secure = super.createConnection({ ...options, socket } as RequestOptions) as Duplex;
    dial.signal.addEventListener("abort", () => secure.destroy(dial.signal.reason as Error));
    beneath.set(secure, socket);
    return secure.once("secureConnect", () => {
      clearTimeout(timer);
    });
  }
}

/** Returns connections that show a publisher's certificate, and accept any node of the registry under any host name. */
export function newAgent(ca: string, cert: string, key: string, guard: Guard): Agent {
  return new ResettableAgent({
    ca, cert, key, rejectUnauthorized: true, keepAlive: true, minVersion: "TLSv1.3",
    checkServerIdentity: (_, { subjectaltname = "" }) =>
      subjectaltname.split(", ").some((name) => name.startsWith("URI:shardroot://v1/node/")) ? undefined : new Error("the server is not a node"),
  }, guard);
}

/** Verdicts, by the index of each write in its request. */
export type Verdicts = Map<number, Verdict>;

/** Reports the verdicts in each whole frame at the start of body, and returns the bytes after them. */
function readFrames(body: Uint8Array, hear: (verdicts: Verdicts) => void): Uint8Array {
  while (body.length >= 4) {
    const end = 4 + Number(toBigInt(body.subarray(0, 4)));
    if (end > body.length) break;
    const r = new Reader(body.subarray(4, end), MAX_REPLY_BYTES);
    must(r.u8() === 1, "the reply is not of version 1");
    r.varint("the epoch");
    r.varint("the map's version");
    hear(new Map(r.list("results", (): [number, Verdict] => {
      const [index, outcome, reason, epoch] = [r.varint("an index"), OUTCOMES[r.u8()] ?? "unknown", REASONS[r.u8()], r.varint("an epoch")];
      return [index, { outcome, ...(epoch > 0 && { epoch }), ...(reason !== undefined && { reason }) }];
    })));
    body = body.subarray(end);
  }
  return body;
}

/** The body of a request. It leaves a piece at a time, so it is known which of its writes no node can have seen. */
export class Upload {
  private readonly body: Uint8Array;
  private readonly starts: number[] = [];
  private sentBytes = 0;

  /** Takes a part for each write, and calls `done` once the system has taken all of them. */
  constructor(
    parts: Uint8Array[],
    private readonly done: () => void,
  ) {
    this.body = concat(parts);
    parts.reduce((start, part) => (this.starts.push(start), start + part.length), 0);
  }

  get unsentBytes(): number {
    return this.body.length - this.sentBytes;
  }

  /** Reports whether any of the write with this index was given to the connection. */
  began(index: number): boolean {
    return (this.starts[index] ?? 0) < this.sentBytes;
  }

  /** Sends the rest. */
  send(to: ClientRequest): void {
    const piece = this.body.subarray(this.sentBytes, this.sentBytes + PIECE_BYTES);
    this.sentBytes += piece.length;
    if (this.unsentBytes === 0) to.end(piece, this.done);
    else {
      to.write(piece, (error) => {
        if (!error && !to.destroyed) this.send(to);
      });
    }
  }
}

/**
 * Makes one attempt at the writes in body, which has uploadMs more than usual. It reports
 * the node's verdicts as they come, and returns the one on all other writes that began to leave.
 */
export async function post(agent: Agent, url: string, path: Path, body: Upload, uploadMs: number, closed: AbortSignal, hear: (verdicts: Verdicts) => void): Promise<Verdict> {
  let unread = EMPTY;
  let socket: unknown;
  let posted: ClientRequest | undefined;
  let timer: NodeJS.Timeout | undefined;
  const late = new AbortController();
  const giveUp = () => {
    beneath.get(socket as object)?.resetAndDestroy();
    late.abort();
  };
  // A request leaves only after a handshake, which may have been an earlier request's.
  const mayHaveLeft = () => socket instanceof TLSSocket && socket.authorized;
  let rest: Verdict;
  const reasons = new Set<string | undefined>();
  const note = (verdicts: Verdicts) => {
    for (const { reason } of verdicts.values()) reasons.add(reason);
    hear(verdicts);
  };
  try {
    closed.throwIfAborted();
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const headers = { "Content-Length": body.unsentBytes, "User-Agent": USER_AGENT };
      const sent = (posted = request(`${url}/v1/${path}`, { method: "POST", agent, headers, signal: late.signal }, resolve));
      sent.on("error", reject).on("socket", (given) => {
        socket = given;
        timer = setTimeout(giveUp, REQUEST_TIMEOUTS_MS[path] + uploadMs);
      });
      // After some replies, such as an upgrade, this is the only event.
      sent.on("close", () => {
        reject(new Error("the request ended without a reply"));
      });
      body.send(sent);
      if (path !== "appeals") return;
      setTimeout(() => {
        if (mayHaveLeft()) return;
        giveUp();
        reject(new Error(`no handshake within ${APPEAL_HANDSHAKE_MS} ms`));
      }, APPEAL_HANDSHAKE_MS).unref();
    });
    let size = 0;
    for await (const chunk of response as AsyncIterable<Uint8Array>) {
      must((size += chunk.length) <= MAX_REPLY_BYTES, "the reply is too large");
      unread = concat([unread, chunk]);
      if (response.statusCode === 200) unread = readFrames(unread, note);
    }
    if (response.statusCode !== 200) throw refusal(headOf(response), new TextDecoder().decode(unread));
    rest = { outcome: "unknown", reason: "timed_out" };
  } catch (error) {
    const detail = error instanceof Error ? error.message : String(error);
    rest = { outcome: mayHaveLeft() ? "unknown" : "refused", reason: "unreachable", detail };
    // A node sends a TLS alert about a certificate only in a handshake, and so has read no request.
    if (/^ERR_SSL_.*ALERT_.*(CERTIFICATE|UNKNOWN_CA)/.test((error as NodeJS.ErrnoException).code ?? "")) rest = { outcome: "refused", reason: "forbidden", detail };
    if (error instanceof RefusedError && REFUSALS.includes(error.code)) rest = { outcome: "refused", reason: error.code, detail };
  }
  clearTimeout(timer);
  // A node may answer early, and what has not left by now must never leave.
  if (body.unsentBytes > 0) posted?.destroy();
  if (reasons.has("not_primary")) {
    // The name may have led to another node for a while, and the connection would stay there for good.
    await setImmediate();
    Object.values(agent.freeSockets).flat().find((free) => free === socket)?.destroy();
  }
  return rest;
}
