// Finds the primary of each key, and sends it writes over TLS. It runs in Node.js only.

/// <reference types="node" />
import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { TLSSocket } from "node:tls";
import { compare, concat, fromHex, toBigInt } from "./bytes.js";
import { Reader } from "./encoding.js";
import { must, RefusedError } from "./errors.js";
import { refusal, Reply } from "./http.js";
import type { Nodes } from "./nodes.js";

/** It outlasts the node's own wait for the seal. */
const REQUEST_TIMEOUT_MS = 12_000;
/** A node that is paused accepts connections, and this leaves a write time for its successor. */
const HANDSHAKE_TIMEOUT_MS = 4000;
const MAX_REPLY_BYTES = 1 << 20;

/** The API's errors that a node gives only before it has taken any of a request's writes. */
const REFUSALS = ["bad_input", "too_large", "forbidden", "overloaded", "recovering", "unavailable"];

const OUTCOMES = ["unknown", "sealed", "superseded", "refused"] as const;
const REASONS = [
  undefined, "not_primary", "no_quorum", "overloaded", "recovering", "disk_full",
  "condition_failed", "bad_input", "forbidden", "rate_limited", "id_too_old", "timed_out", "memory_full",
];

/** How a write, or one attempt at it, ended. */
export interface Verdict {
  /** Only `sealed` is an acknowledgement. */
  outcome: (typeof OUTCOMES)[number];
  /** With `sealed`, `superseded` and the reason `condition_failed`. */
  epoch?: number;
  /** With `refused` and `unknown`: a reason of the HTTP API, `unreachable`, `unconfirmed` or `canceled`. */
  reason?: string;
  /** More about the reason, for people. */
  detail?: string;
}

/** The shard map, which nobody vouches for. A wrong one only sends a write to a node that refuses it. */
export class Routes {
  readonly fetchedAt = performance.now();

  private constructor(
    /** The URL of the node that it is from. */
    readonly source: string,
    private readonly shards: { lo: Uint8Array; url: string | undefined }[],
  ) {}

  static fetch(nodes: Nodes, signal: AbortSignal): Promise<Routes> {
    return nodes.race(signal, async (node) => {
      const map = await node.get("map", {});
      const writable = map.list("nodes").filter((item) => Object.hasOwn(Object(item) as object, "write_url"));
      const urls = new Map(writable.map((item) => new Reply(item)).map((n) => [n.integer("id"), n.text("write_url")]));
      const shards = map.list("routes").map((item) => new Reply(item)).map((r) => ({ lo: fromHex(r.text("lo_hex")), url: urls.get(r.integer("primary")) }));
      return new Routes(node.url, shards.sort((a, b) => compare(a.lo, b.lo)));
    });
  }

  /** Returns the write URL of the key's primary, if it has one. */
  primaryOf(key: Uint8Array): string | undefined {
    let [first, end] = [0, this.shards.length];
    while (end - first > 1) {
      const middle = (first + end) >> 1;
      if (compare(this.shards[middle]?.lo ?? key, key) <= 0) first = middle;
      else end = middle;
    }
    return this.shards[first]?.url;
  }
}

/** Returns connections that show a publisher's certificate, and accept any node of the registry under any host name. */
export function newAgent(ca: string, cert: string, key: string): Agent {
  return new Agent({
    ca, cert, key, rejectUnauthorized: true, keepAlive: true, minVersion: "TLSv1.3",
    checkServerIdentity: (_, { subjectaltname = "" }) =>
      subjectaltname.split(", ").some((name) => name.startsWith("URI:shardroot://v1/node/")) ? undefined : new Error("the server is not a node"),
  });
}

/** Adds the verdicts in the whole frames of a reply, which may have been cut short. */
function readFrames(body: Uint8Array, verdicts: Map<number, Verdict>): void {
  for (let at = 4; at <= body.length; at += 4) {
    const end = at + Number(toBigInt(body.subarray(at - 4, at)));
    if (end > body.length) return;
    const r = new Reader(body.subarray(at, (at = end)), MAX_REPLY_BYTES);
    must(r.u8() === 1, "the reply is not of version 1");
    r.varint("the epoch");
    r.varint("the map's version");
    r.list("results", () => {
      const [index, outcome, reason, epoch] = [r.varint("an index"), OUTCOMES[r.u8()] ?? "unknown", REASONS[r.u8()], r.varint("an epoch")];
      verdicts.set(index, { outcome, ...(epoch > 0 && { epoch }), ...(reason !== undefined && { reason }) });
    });
  }
}

/** Makes one attempt at the writes in body. The result gives the verdict on each, by its index. */
export async function post(agent: Agent, url: string, body: Uint8Array, closed: AbortSignal): Promise<(index: number) => Verdict> {
  const verdicts = new Map<number, Verdict>();
  const chunks: Uint8Array[] = [];
  let socket: unknown;
  let handshake: NodeJS.Timeout | undefined;
  // A request leaves only after a handshake, which may have been an earlier request's.
  const mayHaveLeft = () => socket instanceof TLSSocket && socket.authorized;
  let rest: Verdict;
  try {
    closed.throwIfAborted();
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const sent = request(`${url}/v1/writes`, { method: "POST", agent, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }, resolve);
      sent.on("error", reject).on("socket", (given) => (socket = given));
      handshake = setTimeout(() => mayHaveLeft() || sent.destroy(new Error(`no handshake within ${HANDSHAKE_TIMEOUT_MS} ms`)), HANDSHAKE_TIMEOUT_MS);
      sent.end(body);
    });
    try {
      let size = 0;
      for await (const chunk of response as AsyncIterable<Uint8Array>) {
        must((size += chunk.length) <= MAX_REPLY_BYTES, "the reply is too large");
        chunks.push(chunk);
      }
    } finally {
      if (response.statusCode === 200) readFrames(concat(chunks), verdicts);
    }
    if (response.statusCode !== 200) throw refusal(response.statusCode ?? 0, new TextDecoder().decode(concat(chunks)));
    rest = { outcome: "unknown", reason: "timed_out" };
  } catch (error) {
    const detail = error instanceof Error ? error.message : String(error);
    rest = { outcome: mayHaveLeft() ? "unknown" : "refused", reason: "unreachable", detail };
    // A node sends a TLS alert about a certificate only in a handshake, and so has read no request.
    if (/^ERR_SSL_.*ALERT_.*(CERTIFICATE|UNKNOWN_CA)/.test((error as NodeJS.ErrnoException).code ?? "")) rest = { outcome: "refused", reason: "forbidden", detail };
    if (error instanceof RefusedError && REFUSALS.includes(error.code)) rest = { outcome: "refused", reason: error.code, detail };
  }
  clearTimeout(handshake);
  return (index) => verdicts.get(index) ?? rest;
}
