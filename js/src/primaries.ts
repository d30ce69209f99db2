// Finds the primary of each key, and sends it writes over TLS. It runs in Node.js only.

/// <reference types="node" />
import { once } from "node:events";
import type { ClientRequest, IncomingMessage } from "node:http";
import { Agent, type AgentOptions, request, type RequestOptions } from "node:https";
import type { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { setImmediate } from "node:timers/promises";
import { TLSSocket } from "node:tls";
import { urlToHttpOptions } from "node:url";
import { compare, concat, fromHex, placeOf, toBigInt, toHex } from "./bytes.js";
import type { Client } from "./client.js";
import type { Dates } from "./dates.js";
import { connectTo, headOf, USER_AGENT } from "./dial.js";
import { Reader } from "./encoding.js";
import { must, type NamedNode, RefusedError } from "./errors.js";
import { refusal, Reply } from "./http.js";
import { expectHost } from "./names.js";
import { type OfferedProof, type Outcomes, readOfferedProof } from "./outcome.js";
import type { Guard } from "./reach.js";
import { MAX_GROUP_WRITES, type Signer } from "./signing.js";
import { PROBE_GAP_MS, Probes } from "./silence.js";
import type { Verdict } from "./verdict.js";
import { whenLate } from "./waiting.js";

/** For each path, it runs from when a request has its connection, and outlasts the node's own wait for the seal. */
const REQUEST_TIMEOUTS_MS = { writes: 12_000, txns: 22_000, appeals: 22_000 };
export type Path = keyof typeof REQUEST_TIMEOUTS_MS;
/** A node that is paused accepts connections, and this leaves a write time for its successor. It covers TCP and TLS, but no lookup. */
const HANDSHAKE_TIMEOUT_MS = 4000;
/** A backup that is down delays a refusal by no more than this. */
const APPEAL_HANDSHAKE_MS = 1000;
const BACKUPS = 2;
/** A frame has results, a statement and a proof. */
const [MAX_FRAME_BYTES, MAX_REPLY_BYTES, MAX_REFUSAL_BYTES] = [20 << 20, 64 << 20, 1 << 20];
const LENGTH_BYTES = 4;
const PIECE_BYTES = 32 << 10;

/** The API's errors that an honest node gives only before it has taken any of a request's writes. */
const REFUSALS = ["bad_input", "too_large", "forbidden", "overloaded", "recovering", "unavailable"];

const OUTCOMES = ["unknown", "sealed", "superseded", "refused"] as const;
const REASONS = [
  undefined, "not_primary", "no_quorum", "overloaded", "recovering", "disk_full",
  "condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full", "conflict", "expired",
];

/** What a publisher needs to use the nodes' write ports. */
export interface WritePort {
  connections: Connections;
  signer: Signer;
  dates: Dates;
  closed: AbortSignal;
}

/** The shard map, which nobody vouches for. A wrong one only sends a write to a node that refuses it. */
export class Routes {
  readonly fetchedAt = performance.now();

  private constructor(
    /** The URL of the node that was asked for it. */
    readonly source: string,
    readonly version: number,
    private readonly shards: { lo: Uint8Array; url: string | undefined; backups: string[]; holders: NamedNode[]; name?: string }[],
  ) {}

  /**
   * Returns a seed's map. It may be older than the last, whose version may be false. But a
   * seed that has not reached signedEpoch may be cut off, and then the last one stays.
   */
  static fetch({ nodes, log }: Client, signal: AbortSignal, last: Routes | undefined, signedEpoch: number): Promise<Routes> {
    return nodes.race(signal, async (node) => {
      const [map, root] = await Promise.all([node.get("map", {}), last && node.get("root", node.front ? { min_epoch: signedEpoch } : {}).catch(() => undefined)]);
      const [version, isBehind] = [map.integer("version"), !root || root.integer("epoch") < signedEpoch];
      log.refuseEnded(version, "shard map");
      // A front may pass the two requests to different nodes, so there a root vouches only for the version that it names.
      if (last && node.front && version <= last.version && (!root || isBehind || version < root.integer("map_version"))) throw new Error("its shard map is old");
      if (last && isBehind && version < last.version) return new Routes(node.url, last.version, last.shards);
      const listed = map.list("nodes").map((item) => new Reply(item));
      const urls = new Map(listed.filter((n) => n.has("write_url")).map((n) => [n.integer("id"), n.text("write_url")]));
      for (const url of urls.values()) expectHost(url);
      const readers = new Map(listed.filter((n) => n.has("url")).map((n) => [n.integer("id"), n.node()]));
      const shards = map.list("routes").map((item) => new Reply(item)).map((r) => {
        const primary = r.integer("primary");
        const others = r.list("members").filter((id) => id !== primary).slice(0, BACKUPS) as number[];
        const holders = [primary, ...others].flatMap((id) => readers.get(id) ?? []);
        return { lo: fromHex(r.text("lo_hex")), url: urls.get(primary), backups: others.flatMap((id) => urls.get(id) ?? []), holders };
      });
      return new Routes(node.url, version, shards.sort((a, b) => compare(a.lo, b.lo)));
    });
  }

  /** Returns the write URL of the key's primary, if it has one. */
  primaryOf(key: Uint8Array): string | undefined {
    return this.shards[this.shardOf(key)]?.url;
  }

  /** Returns what names the key's shard together with its primary. Another map gives the same unless either has changed. */
  nameOf(key: Uint8Array): string {
    return this.nameAt(this.shardOf(key));
  }

  /** Returns those of all shards. */
  names(): Set<string> {
    return new Set(this.shards.map((_, place) => this.nameAt(place)));
  }

  private nameAt(place: number): string {
    const [shard, next] = [this.shards[place], this.shards[place + 1]];
    return shard ? (shard.name ??= [shard.url, toHex(shard.lo), next && toHex(next.lo)].join(" ")) : "";
  }

  /** Returns the write URLs of the other members. */
  backupsOf(key: Uint8Array): string[] {
    return this.shards[this.shardOf(key)]?.backups ?? [];
  }

  /** Returns the write URLs of the other members, and of one node that is no member. */
  othersThanPrimary(key: Uint8Array): string[] {
    const [primary, backups] = [this.primaryOf(key), this.backupsOf(key)];
    const stranger = this.shards.find(({ url }) => url !== undefined && url !== primary && !backups.includes(url))?.url;
    return stranger === undefined ? backups : [...backups, stranger];
  }

  /** Returns the members that take reads, with the primary first. */
  holdersOf(key: Uint8Array): NamedNode[] {
    return this.shards[this.shardOf(key)]?.holders ?? [];
  }

  /** Returns the place of the key's shard, in the order of their keys. */
  shardOf(key: Uint8Array): number {
    return placeOf(this.shards, key);
  }
}

/** The TCP connection under each one of TLS. */
const beneath = new WeakMap<object, Socket>();

class NoHandshakeError extends Error {}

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
    let cancel: (() => void) | undefined;
    const socket = await connectTo(options, this.guard, () => {
      cancel = whenLate(HANDSHAKE_TIMEOUT_MS, () => {
        dial.abort(new NoHandshakeError(`no handshake within ${HANDSHAKE_TIMEOUT_MS} ms`));
      });
      return dial.signal;
    });
    const secure = super.createConnection({ ...options, socket } as RequestOptions) as Duplex;
    dial.signal.addEventListener("abort", () => secure.destroy(dial.signal.reason as Error));
    beneath.set(secure, socket);
    return secure.once("secureConnect", () => cancel?.());
  }
}

/** Connections that show a publisher's certificate, and accept any node of the registry under any host name. */
export class Connections {
  readonly kept: ResettableAgent;
  /** Each of its requests has a handshake of its own, so a node that leaves one unanswered is up. */
  readonly fresh: ResettableAgent;
  readonly probes = new Probes((url) => this.shakeHands(url));
  private readonly options: AgentOptions;

  constructor(ca: string, cert: string, key: string, guard: Guard) {
    this.options = {
      ca, cert, key, rejectUnauthorized: true, minVersion: "TLSv1.3",
      checkServerIdentity: (_, { subjectaltname = "" }) =>
        subjectaltname.split(", ").some((name) => name.startsWith("URI:shardroot://v1/node/")) ? undefined : new Error("the server is not a node"),
    };
    this.kept = new ResettableAgent({ ...this.options, keepAlive: true }, guard);
    this.fresh = new ResettableAgent({ ...this.options, keepAlive: false }, guard);
  }

  /** Closes the idle connections to a node. */
  dropIdle(url: string): void {
    const { hostname, port } = urlToHttpOptions(new URL(url));
    for (const [name, sockets] of Object.entries(this.kept.freeSockets)) {
      if (name.startsWith(`${hostname}:${port}:`)) for (const socket of [...(sockets ?? [])]) socket.destroy();
    }
  }

  destroy(): void {
    this.kept.destroy();
    this.fresh.destroy();
  }

  private shakeHands(url: string): Promise<void> {
    const { hostname: host, port } = urlToHttpOptions(new URL(url));
    return new Promise((resolve, reject) => {
      const end = (error?: unknown) => {
        if (error instanceof NoHandshakeError) reject(error);
        else resolve();
      };
      this.fresh.createConnection({ ...this.options, host, port }, (error, secure) => {
        if (error) end(error);
        else secure.on("error", end).once("close", end).once("secureConnect", () => secure.destroy());
      });
    });
  }
}

/** A node's answers, by the index of each write in its request. None of them is proven. */
export type Verdicts = Map<number, Verdict>;

/** Hears the answers of one frame. `openProof` checks the proof that came with them, and returns nothing unless that is good. */
export type Hearer = (verdicts: Verdicts, openProof: () => Outcomes | undefined) => void;

/** Yields each whole frame of a reply, without its length. */
async function* framesOf(response: AsyncIterable<Uint8Array>): AsyncGenerator<Uint8Array> {
  let [chunks, held, needed, total] = [[] as Uint8Array[], 0, LENGTH_BYTES, 0];
  for await (const chunk of response) {
    must((total += chunk.length) <= MAX_REPLY_BYTES, "the reply is too large");
    chunks.push(chunk);
    if ((held += chunk.length) < needed) continue;
    let rest = concat(chunks);
    for (; ; rest = rest.subarray(needed)) {
      needed = LENGTH_BYTES + (rest.length < LENGTH_BYTES ? 0 : Number(toBigInt(rest.subarray(0, LENGTH_BYTES))));
      must(needed <= MAX_FRAME_BYTES, "a frame of the reply is too large");
      if (rest.length < needed) break;
      yield rest.subarray(LENGTH_BYTES, needed);
    }
    [chunks, held] = [[rest], rest.length];
  }
}

function readFrame(frame: Uint8Array): [Verdicts, OfferedProof] {
  const r = new Reader(frame, MAX_FRAME_BYTES);
  must(r.u8() === 1, "the reply is not of version 1");
  r.varint("the epoch");
  r.varint("the map's version");
  const verdicts = r.list("results", (): [number, Verdict] => {
    const [index, outcome, reason] = [r.varint("an index"), OUTCOMES[r.u8()] ?? "unknown", REASONS[r.u8()]];
    r.varint("an epoch"); // Only the proof's counts.
    return [index, { outcome, reason }];
  }, MAX_GROUP_WRITES);
  return [new Map(verdicts), readOfferedProof(r)];
}

/** Returns a function that checks a proof when it is first needed. A false one shows nothing. */
function openerOf(dates: Dates, offered: OfferedProof): () => Outcomes | undefined {
  let [opened, shown]: [boolean, Outcomes | undefined] = [false, undefined];
  return () => {
    try {
      if (!opened) shown = dates.open(offered);
    } catch {
      // The answers that rest on it count as silence.
    }
    opened = true;
    return shown;
  };
}

async function refusalOf(response: IncomingMessage): Promise<Error> {
  let [text, size] = ["", 0];
  for await (const chunk of response.setEncoding("utf8") as AsyncIterable<string>) {
    must((size += chunk.length) <= MAX_REFUSAL_BYTES, "the reply is too large");
    text += chunk;
  }
  return refusal(headOf(response), text);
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

/** How a request ended for the writes that had no answer of their own. */
export interface Rest extends Verdict {
  /** If not, no node has seen any of the request. Nothing that a node says can clear this. */
  mayHaveLeft: boolean;
  /** The node takes no connection, and the link is not to blame. */
  down: boolean;
}

/**
 * Makes one attempt at the writes in body, which has uploadMs more than usual. It reports the node's answers as they come.
 * It ends early if the node is silent while one of the `others` is not.
 */
export async function post(port: WritePort, url: string, path: Path, body: Upload, uploadMs: number, hear: Hearer, others: () => string[] = () => []): Promise<Rest> {
  const { connections, dates, closed } = port;
  const agent = path === "appeals" ? connections.fresh : connections.kept;
  let probing: NodeJS.Timeout | undefined;
  let [down, ended] = [false, false];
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
  const probe = async () => {
    const silent = mayHaveLeft() && (await connections.probes.isSilent(url, others()));
    if (ended) return;
    if (!silent) {
      probing = setTimeout(() => void probe(), PROBE_GAP_MS);
      return;
    }
    down = true;
    connections.dropIdle(url);
    giveUp();
  };
  let rest: Verdict;
  const reasons = new Set<string | undefined>();
  try {
    closed.throwIfAborted();
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const headers = { "Content-Length": body.unsentBytes, "User-Agent": USER_AGENT };
      const sent = (posted = request(`${url}/v1/${path}?proof=1`, { method: "POST", agent, headers, signal: late.signal }, resolve));
      sent.on("error", reject).on("socket", (given) => {
        socket = given;
        timer = setTimeout(giveUp, REQUEST_TIMEOUTS_MS[path] + uploadMs);
        if (path !== "appeals") probing = setTimeout(() => void probe(), PROBE_GAP_MS + uploadMs);
      });
      // After some replies, such as an upgrade, this is the only event.
      sent.on("close", () => {
        reject(new Error("the request ended without a reply"));
      });
      body.send(sent);
      if (path !== "appeals") return;
      whenLate(APPEAL_HANDSHAKE_MS, () => {
        if (ended || mayHaveLeft()) return;
        giveUp();
        reject(new Error(`no handshake within ${APPEAL_HANDSHAKE_MS} ms`));
      });
    });
    if (response.statusCode !== 200) throw await refusalOf(response);
    for await (const frame of framesOf(response)) {
      const [verdicts, offered] = readFrame(frame);
      for (const { reason } of verdicts.values()) reasons.add(reason);
      hear(verdicts, openerOf(dates, offered));
    }
    rest = { outcome: "unknown", reason: "timed_out" };
  } catch (error) {
    const detail = error instanceof Error ? error.message : String(error);
    rest = { outcome: mayHaveLeft() ? "unknown" : "refused", reason: "unreachable", detail };
    // A node sends such an alert about a certificate that it does not accept.
    if (/^ERR_SSL_.*ALERT_.*(CERTIFICATE|UNKNOWN_CA)/.test((error as NodeJS.ErrnoException).code ?? "")) rest = { outcome: "refused", reason: "forbidden", detail };
    if (error instanceof RefusedError && REFUSALS.includes(error.code)) rest = { outcome: "refused", reason: error.code, detail };
    if (rest.reason === "unreachable" && !mayHaveLeft()) down = !(error instanceof NoHandshakeError) || (await connections.probes.reachesAny(others()));
  }
  ended = true;
  clearTimeout(timer);
  clearTimeout(probing);
  // A node may answer early, and what has not left by now must never leave.
  if (body.unsentBytes > 0) posted?.destroy();
  if (reasons.has("not_primary")) {
    // The name may have led to another node for a while, and the connection would stay there for good.
    await setImmediate();
    Object.values(agent.freeSockets).flat().find((free) => free === socket)?.destroy();
  }
  return { ...rest, mayHaveLeft: mayHaveLeft(), down };
}
