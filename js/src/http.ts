// One request to one untrusted node, bounded in time and size.

import { base64 } from "@scure/base";
import { concat, EMPTY, fromHex, HASH_BYTES } from "./bytes.js";
import { Reader } from "./encoding.js";
import { must, NoReplyError, RefusedError, SlowReplyError, VerificationError } from "./errors.js";

/** The paths under /v1, each with room for its largest proof and signed root, and for its records again as escaped JSON text. */
const MAX_BYTES = { consistency: 64 << 10, root: 4 << 20, cosigned: 4 << 20, key: 20 << 20, changes: 16 << 20, diff: 16 << 20, keys: 64 << 20, range: 64 << 20, map: 64 << 20 };
const MAX_REFUSAL_BYTES = 64 << 10;
/** A parsed value takes many times its bytes. A segment of a range has about 5,000, and a map one for every 9 bytes or more. */
const [MAX_VALUES, MAX_MAP_VALUES] = [1 << 14, 1 << 23];
/** A consistency proof has at most two hashes for each level of the log. */
const MAX_HASHES = 128;
const MAX_MESSAGE_CHARS = 300;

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

  hexList(name: string): Uint8Array[] {
    return decoded(name, () => this.list(name).map((item) => fromHex(item as string)));
  }
}

/** Returns a reader of what follows the head of a binary reply. The caller has the root that it named. */
export function afterHead(body: Uint8Array): Reader {
  const r = new Reader(body, Infinity);
  must(r.u8() === 1, "the reply is not of version 1");
  r.varint("the epoch");
  r.varint("the map's version");
  r.bytes("the signed root");
  r.list("hashes", () => r.fixed(HASH_BYTES), MAX_HASHES);
  return r;
}

function decoded<T>(what: string, decode: () => T): T {
  try {
    return decode();
  } catch (cause) {
    throw new VerificationError(`the reply's ${what} is malformed`, { cause });
  }
}

/** Returns nothing if the body has over maxBytes once it is decompressed. */
async function readBody(response: Response, maxBytes: number): Promise<Uint8Array | undefined> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  const reader = response.body?.getReader();
  for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
    if ((size += part.value.length) > maxBytes) return undefined;
    chunks.push(part.value);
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

/** Parses the body of a reply whose status is not 200. */
export function refusal(status: number, body: string): RefusedError {
  try {
    const reply = new Reply(JSON.parse(body));
    const clip = (name: string) => reply.text(name).slice(0, MAX_MESSAGE_CHARS).replace(/\p{Cc}/gu, " ");
    return new RefusedError(clip("error"), clip("message"), reply.list("nodes").map((node) => new Reply(node).text("url")));
  } catch {
    // A proxy in front of the node answers in its own format.
    return new RefusedError(`http_${status}`, "the reply is not one of the API's errors", []);
  }
}

/** A request that is under way. A browser sends six at a time to an origin, and does not say that the others wait. */
interface Place {
  origin: string;
  /** When half of its time has gone. */
  lateAt: number;
  /** Earlier requests were still being answered then, so it may run out of time for the client's own load. */
  queued: boolean;
}

/** In the order in which they began. All clients of a page share its connections. */
const places = new Set<Place>();

function noteAnswer(answered: Place): void {
  const now = performance.now();
  let behind = false;
  for (const place of places) {
    if (place.origin !== answered.origin) continue;
    place.queued ||= behind && now > place.lateAt;
    behind ||= place === answered;
  }
}

/** A node, as seen by one call of the client. */
export class Connection {
  constructor(
    readonly url: string,
    private readonly timeoutMs: number,
    readonly signal: AbortSignal | undefined,
    /** When the call began to ask nodes, by `performance.now`. */
    readonly beganAt: number,
    /** If the URL is a front's, what every query gains or loses. */
    private readonly front?: Query,
  ) {}

  /** Fetches a path under /v1. It throws a RefusedError unless the status is 200. */
  async get(path: Path, query: Query): Promise<Reply> {
    // Readers have seen different epochs, so they share a cached answer only if they first ask without theirs.
    if (this.front && typeof query.min_epoch === "number") {
      const shared = await this.getJSON(path, { ...query, min_epoch: undefined });
      if (shared.integer("epoch") >= query.min_epoch) return shared;
    }
    return this.getJSON(path, query);
  }

  private async getJSON(path: Path, query: Query): Promise<Reply> {
    const body = await this.send(path, query, {});
    must(countValues(body) <= (path === "map" ? MAX_MAP_VALUES : MAX_VALUES), "the reply has too many values");
    return new Reply(decoded("JSON", (): unknown => JSON.parse(textOf(body))));
  }

  /** Posts bytes to a path under /v1, and returns those of the reply. It throws as `get` does. */
  post(path: Path, body: Uint8Array, query: Query = {}): Promise<Uint8Array> {
    return this.send(path, query, { method: "POST", body: body.slice() });
  }

  private async send(path: Path, query: Query, init: RequestInit): Promise<Uint8Array> {
    const target = new URL(`${this.url}/v1/${path}`);
    for (const [name, value] of Object.entries({ ...query, ...this.front })) {
      if (value !== undefined) target.searchParams.set(name, String(value));
    }
    const request = new AbortController();
    let arriving = false;
    const abort = () => {
      if (arriving) request.abort(new SlowReplyError(`the reply did not end within ${this.timeoutMs} ms`));
      else request.abort(new (place.queued ? SlowReplyError : NoReplyError)(`no reply within ${this.timeoutMs} ms`));
    };
    this.signal?.throwIfAborted();
    const place = { origin: target.origin, lateAt: performance.now() + this.timeoutMs / 2, queued: false };
    places.add(place);
    const timer = setTimeout(abort, this.timeoutMs);
    this.signal?.addEventListener("abort", abort);
    try {
      // A node may call a lie immutable, so the browser keeps nothing. But fetch then tells every cache on the way
      // not to answer, so a front's first attempt is left alone; the next ones get past a lie that it kept.
      const cache = this.front && this.front.attempt === undefined ? "default" : "no-store";
      // A redirect would hide which node answered, and could lead to any path. With "error" in place of "manual",
      // Node.js 20 fails a POST that gets status 421, and the referrals in that reply are lost.
      const response = await fetch(target, { ...init, signal: request.signal, cache, redirect: "manual", credentials: "omit" });
      arriving = true;
      if (response.status !== 200) throw refusal(response.status, textOf((await readBody(response, MAX_REFUSAL_BYTES)) ?? EMPTY));
      noteAnswer(place);
      const body = await readBody(response, MAX_BYTES[path]);
      must(body !== undefined, "the reply is too large");
      return body;
    } finally {
      clearTimeout(timer);
      places.delete(place);
      this.signal?.removeEventListener("abort", abort);
      request.abort();
    }
  }
}
