// One request to one untrusted node, bounded in time and size.

import { base64 } from "@scure/base";
import { concat, EMPTY, fromHex, HASH_BYTES } from "./bytes.js";
import { fetchByName, needsLookup } from "./dial.js";
import type { Distances } from "./distances.js";
import { Reader } from "./encoding.js";
import { must, type NamedNode, ProxyError, RefusedError, VerificationError } from "./errors.js";
import { type OfferedProof, readOfferedProof } from "./outcome.js";
import { type Head, isDecoded, proxyError, waitOfNode } from "./proxies.js";
import type { Guard } from "./reach.js";
import type { Spending } from "./spending.js";
import type { Throttle } from "./throttle.js";
import type { Traffic } from "./traffic.js";

/** The paths under /v1, each with room for its largest proof and signed root, and for its records again as escaped JSON text. */
const MAX_BYTES = { consistency: 64 << 10, root: 4 << 20, cosigned: 4 << 20, key: 20 << 20, changes: 16 << 20, diff: 16 << 20, keys: 64 << 20, watch: 64 << 20, range: 64 << 20, annex: 16 << 20, statement: 4 << 20, outcomes: 19 << 20, map: 64 << 20, status: 64 << 20 };
const MAX_REFUSAL_BYTES = 64 << 10;
/** A parsed value takes many times its bytes. A segment of a range has about 5,000, and a map one for every 9 bytes or more. */
const [MAX_VALUES, MAX_MAP_VALUES] = [1 << 14, 1 << 23];
/** A consistency proof has at most two hashes for each level of the log. */
const MAX_HASHES = 128;
const MAX_MESSAGE_CHARS = 300;
/** The paths whose callers go on in smaller pieces, or by other questions, if a reply is too slow. */
const DIVISIBLE = ["changes", "diff", "keys", "range", "watch"];
/** A node that sends nothing for so long beyond two round trips counts as silent. A reply from those paths takes it longer to make. */
const [SILENCE_MS, LARGE_SILENCE_MS] = [500, 2000];
const PING_TIMEOUT_MS = 2000;
/** Other reads may be waiting for the replies from these paths. */
const FOLLOW_UPS = ["root", "consistency", "map", "statement"];
/** The first byte of every binary reply. */
const VERSION = 1;

export type Path = keyof typeof MAX_BYTES;

/** Query parameters. Those that are undefined are left out. */
export type Query = Record<string, string | number | undefined>;

/** A node's JSON reply. A missing or mistyped field is a VerificationError. */
export class Reply {
  private readonly fields: Record<string, unknown>;

  constructor(value: unknown) {
    must(typeof value === "object" && value !== null, "the reply is not a JSON object");
    this.fields = value as Record<string, unknown>;
  }

  has(name: string): boolean {
    return Object.hasOwn(this.fields, name);
  }

  integer(name: string): number {
    const value = this.fields[name];
    must(typeof value === "number" && Number.isSafeInteger(value) && value >= 0, `the reply has no ${name}`);
    return value;
  }

  text(name: string): string {
    const value = this.fields[name];
    must(typeof value === "string", `the reply has no ${name}`);
    return value;
  }

  base64(name: string): Uint8Array {
    return decoded(name, () => base64.decode(this.text(name)));
  }

  /** Returns a list, which is empty if the field is left out. */
  list(name: string): unknown[] {
    const value = this.fields[name] ?? [];
    must(Array.isArray(value), `the reply's ${name} is not a list`);
    return value;
  }

  nodes(): NamedNode[] {
    return this.list("nodes").map((item) => new Reply(item).node());
  }

  /** Reads an object that names one node. */
  node(): NamedNode {
    return { url: this.text("url"), site: this.has("site") ? this.text("site").slice(0, MAX_MESSAGE_CHARS) : "" };
  }

  hexList(name: string): Uint8Array[] {
    return decoded(name, () => this.list(name).map((item) => fromHex(item as string)));
  }
}

/** The start of a binary reply. Nothing in it is checked. */
export interface ReplyHead {
  epoch: number;
  signedRoot: Uint8Array;
  consistency: Uint8Array[];
}

/** Returns the head of a binary reply, and a reader of the rest. */
export function readHead(body: Uint8Array): ReplyHead & { rest: Reader } {
  const r = new Reader(body, Infinity);
  must(r.u8() === VERSION, "the reply is not of version 1");
  const epoch = r.varint("the epoch");
  r.varint("the map's version");
  return { epoch, signedRoot: r.bytes("the signed root"), consistency: r.list("hashes", () => r.fixed(HASH_BYTES), MAX_HASHES), rest: r };
}

/** Returns a reader of what follows the head of a binary reply. The caller has the root that it named. */
export const afterHead = (body: Uint8Array) => readHead(body).rest;

function decoded<T>(what: string, decode: () => T): T {
  try {
    return decode();
  } catch (cause) {
    throw new VerificationError(`the reply's ${what} is malformed`, { cause });
  }
}

/** Returns nothing if the body has over maxBytes once it is decompressed. */
async function readBody(response: Pick<Response, "body">, maxBytes: number, heard?: (bytes: number) => void): Promise<Uint8Array | undefined> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  const reader = response.body?.getReader();
  for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
    if ((size += part.value.length) > maxBytes) return undefined;
    chunks.push(part.value);
    heard?.(part.value.length);
  }
  return concat(chunks);
}

const textOf = (body: Uint8Array) => new TextDecoder().decode(body);

const [QUOTE, BACKSLASH, COMMA, BRACKET, BRACE] = new TextEncoder().encode('"\\,[{');

/** Returns about how many values a JSON text has, without making them. */
function countValues(json: Uint8Array): number {
  let [count, quoted] = [1, false];
  for (let at = 0; at < json.length; at++) {
    const byte = json[at];
    if (byte === BACKSLASH) at++;
    else if (byte === QUOTE) quoted = !quoted;
    else if (!quoted && (byte === COMMA || byte === BRACKET || byte === BRACE)) count++;
  }
  return count;
}

/** Returns the error for a reply whose status is not 200. Gateways have errors in JSON too, but those name no epoch and no other node. */
export function refusal(head: Head, body: string): RefusedError | ProxyError {
  try {
    const reply = new Reply(JSON.parse(body));
    must(reply.has("epoch") || reply.has("nodes"), "the reply is not one of the API's errors");
    const clip = (name: string) => reply.text(name).slice(0, MAX_MESSAGE_CHARS).replace(/\p{Cc}/gu, " ");
    const nodes = reply.nodes();
    return Object.assign(new RefusedError(clip("error"), clip("message"), nodes.map(({ url }) => url)), { nodes, retryAfterMs: waitOfNode(head), epoch: reply.has("epoch") ? reply.integer("epoch") : 0 });
  } catch {
    return proxyError(head);
  }
}

/** Returns the JSON of a reply from a path, unless it is not as a node's would be. */
function jsonOf(path: Path, body: Uint8Array): Reply | undefined {
  if (body[0] !== BRACE) return undefined;
  must(countValues(body) <= (path === "map" || path === "status" || path === "annex" ? MAX_MAP_VALUES : MAX_VALUES), "the reply has too many values");
  try {
    const reply = new Reply(JSON.parse(textOf(body)));
    return ["epoch", "signed_root", "consistency", "routes"].some((name) => reply.has(name)) ? reply : undefined;
  } catch {
    return undefined;
  }
}

/** Returns the reply to an inquiry, unless it is not as a node's would be. */
function offeredProofOf(body: Uint8Array): OfferedProof | undefined {
  try {
    const r = new Reader(body, Infinity);
    const offered = readOfferedProof(r);
    r.end();
    return offered;
  } catch {
    return undefined;
  }
}

/** Sends one request, with no credentials. */
function request(target: URL, init: { body?: Uint8Array<ArrayBuffer>; cache: RequestCache; signal: AbortSignal }, guard: Guard | undefined) {
  if (needsLookup(target)) return fetchByName(target, init, guard);
  // A redirect would hide which node answered, and could lead to any path. With "error" in place of "manual",
  // Node.js 20 fails a POST that gets status 421, and the referrals in that reply are lost.
  return fetch(target, { ...init, method: init.body ? "POST" : "GET", redirect: "manual", credentials: "omit" });
}

/** Makes a round trip that costs a node nothing. The path names nothing, and any reply will do. */
export const ping = (url: string, guard: Guard | undefined) => sendAside(`${url}/v1/`, guard);

/** Sends a request whose reply says nothing, and waits a short while for that. */
export async function sendAside(target: string, guard: Guard | undefined, body?: Uint8Array<ArrayBuffer>): Promise<void> {
  const over = new AbortController();
  const timer = setTimeout(() => {
    over.abort();
  }, PING_TIMEOUT_MS);
  try {
    await readBody(await request(new URL(target), { body, cache: "no-store", signal: over.signal }, guard), MAX_REFUSAL_BYTES);
  } finally {
    clearTimeout(timer);
    over.abort();
  }
}

/** What the connections of one call share. */
export interface Call {
  traffic: Traffic;
  distances: Distances;
  /** Returns what tests the addresses of a URL's name, unless any will do. */
  guardOf: (url: string) => Guard | undefined;
  /** How queries name the registry, so that a node of another one says so. Relays get none. */
  registry: string | undefined;
  /** Only with a front. */
  throttle: Throttle | undefined;
  spending: Spending;
  signal: AbortSignal;
  /** When its first request left, by `performance.now`, or else when it began. */
  beganAt: number;
  sent: boolean;
}

/** Hears how the requests of one connection go. */
export interface Listener {
  /** A request is about to wait for its node. */
  asking(): void;
  silent(): void;
  /** A reply has come, and is held back until this resolves. */
  replied(): Promise<void>;
}

/** A node, as seen by one call of the client. */
export class Connection {
  private answered = false;

  constructor(
    readonly url: string,
    private readonly call: Call,
    /** If the URL is a front's, what every query gains or loses. */
    readonly front?: Query,
    private readonly listener?: Listener,
  ) {}

  get signal(): AbortSignal {
    return this.call.signal;
  }

  get beganAt(): number {
    return this.call.beganAt;
  }

  /** Fetches a path under /v1. It throws a RefusedError if the node refuses, and a ProxyError if something else replies. */
  async get(path: Path, query: Query): Promise<Reply> {
    // Readers have seen different epochs, so they share a cached answer only if they first ask without theirs.
    if (this.front && typeof query.min_epoch === "number") {
      const shared = await this.getJSON(path, { ...query, min_epoch: undefined, ...(path !== "root" && { have: undefined }) });
      if (shared.integer("epoch") >= query.min_epoch) return shared;
    }
    return this.getJSON(path, query);
  }

  private getJSON(path: Path, query: Query): Promise<Reply> {
    return this.send(path, query, (body) => jsonOf(path, body));
  }

  /** Posts bytes to a path under /v1, and returns those of the reply. It throws as `get` does. */
  post(path: Path, body: Uint8Array, query: Query = {}): Promise<Uint8Array> {
    return this.send(path, query, (reply) => (reply[0] === VERSION ? reply : undefined), body.slice());
  }

  /** Asks what has become of some writes, under a statement of minEpoch or later. It throws as `get` does. */
  inquire(inquiry: Uint8Array, minEpoch: number): Promise<OfferedProof> {
    return this.send("outcomes", { min_epoch: minEpoch, local: 1 }, offeredProofOf, inquiry.slice());
  }

  /** `recognize` returns nothing for a body that no node would send. */
  private async send<T>(path: Path, query: Query, recognize: (reply: Uint8Array) => T | undefined, body?: Uint8Array<ArrayBuffer>): Promise<T> {
    const { call, front, listener, url } = this;
    const target = new URL(`${url}/v1/${path}`);
    const whole: Query = { ...query, ...front, registry: call.registry };
    for (const [name, value] of Object.entries(whole)) {
      if (value !== undefined) target.searchParams.set(name, String(value));
    }
    // A node may call a lie immutable, so the browser keeps nothing. But fetch then tells every cache on the way
    // not to answer, so a front's first attempt is left alone; the next ones get past a lie that it kept.
    const cache = front && front.attempt === undefined ? "default" : "no-store";
    // An inquiry names an epoch that has come.
    const awaited = path === "watch" ? (query.epoch ?? query.min_epoch) : query.min_epoch;
    const held = path === "cosigned" || (path !== "outcomes" && Number(awaited ?? 0) > Number(query.have ?? 0));
    const roundTripMs = call.distances.hasMet(url) ? call.distances.of(url) : 0;
    const plan = {
      origin: target.origin, signal: call.signal, urgent: call.sent, held, indivisible: !DIVISIBLE.includes(path),
      patienceMs: (DIVISIBLE.includes(path) ? LARGE_SILENCE_MS : SILENCE_MS) + 2 * roundTripMs, onSilence: () => listener?.silent(),
    };
    listener?.asking();
    const way = Number(front?.attempt ?? 0);
    // The node may have named a wait while this request was in line. One that follows an answer goes all the same.
    const mindRest = () => {
      if (!this.answered) call.spending.mindRest(url);
      return undefined;
    };
    const reply = await call.traffic.run({ ...plan, turn: call.throttle?.turnFor(call.signal, way > 0 || FOLLOW_UPS.includes(path)) ?? mindRest }, async (signal, heard) => {
      const sentAt = performance.now();
      if (!call.sent) [call.sent, call.beganAt] = [true, sentAt];
      try {
        const response = await request(target, { body, cache, signal }, call.guardOf(url));
        heard(0);
        if (!front && !held) {
          const tookMs = performance.now() - sentAt;
          call.distances.note(url, tookMs);
          if (plan.indivisible) call.distances.noteSmall(url, tookMs);
        }
        const bytes = await readBody(response, response.status === 200 ? MAX_BYTES[path] : MAX_REFUSAL_BYTES, heard);
        if (response.status !== 200) throw refusal(response, textOf(bytes ?? EMPTY));
        if (bytes === undefined) throw new ProxyError(200, 0, "the reply is too large"); // A page with its pictures inside can be.
        const recognized = isDecoded(response) ? recognize(bytes) : undefined;
        if (recognized === undefined) throw proxyError(response);
        call.throttle?.noteServed(true);
        return recognized;
      } catch (error) {
        if (error instanceof ProxyError) call.throttle?.noteProxy(way, error);
        else if (error instanceof RefusedError) call.throttle?.noteServed(false);
        signal.throwIfAborted();
        throw error;
      }
    });
    this.answered = true;
    await listener?.replied();
    return reply;
  }
}
