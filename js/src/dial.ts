// Opens connections to hosts that have names, in Node.js only.
//
// Its own way gives up each address but the last after 250 ms, so a far host fails if it has a second address that does not
// work. And it looks a name up for each connection, two at a time, so one name that gets no answer holds up all others.

/// <reference types="node" />
import type { Agent, ClientRequestArgs, IncomingMessage } from "node:http";
import type { Socket } from "node:net";
import type { Duplex } from "node:stream";
import { canLookUp } from "./lookup.js";
import { find } from "./names.js";
import type { Head } from "./proxies.js";
import { type Guard, guarded } from "./reach.js";

/** An address may be silent for so long before the next is tried beside it. */
const ADDRESS_GAP_MS = 200;
const HANDSHAKE_TIMEOUT_MS = 10_000;
const IDLE_MS = 4000;
/** Common firewalls refuse requests that have none. */
export const USER_AGENT = "shardroot";

/** Returns a connection to the first of the addresses that accepts one, before signal aborts. */
function connectFirst(addresses: readonly string[], port: number, signal: AbortSignal): Promise<Socket> {
  signal.throwIfAborted();
  return new Promise((resolve, reject) => {
    const sockets: Socket[] = [];
    let timer: NodeJS.Timeout | undefined;
    const end = (winner?: Socket, failure?: Error) => {
      clearTimeout(timer);
      signal.removeEventListener("abort", giveUp);
      for (const socket of sockets) if (socket !== winner) socket.destroy();
      if (winner) resolve(winner.off("error", tryNext));
      else reject(failure ?? new Error("the host has no address"));
    };
    const giveUp = () => {
      end(undefined, signal.reason as Error);
    };
    const tryNext = (failure?: Error) => {
      clearTimeout(timer);
      const host = addresses[sockets.length];
      if (host !== undefined) {
        const socket = process.getBuiltinModule("node:net").connect({ host, port, noDelay: true });
        sockets.push(socket.on("error", tryNext).once("connect", () => {
          end(socket);
        }));
        timer = setTimeout(tryNext, ADDRESS_GAP_MS);
      } else if (sockets.every((socket) => socket.destroyed)) end(undefined, failure);
    };
    signal.addEventListener("abort", giveUp);
    tryNext();
  });
}

/** Returns a connection to an address of the host that the guard allows. `begin` is called after the lookup, and returns what limits the rest. */
export async function connectTo({ host, port }: ClientRequestArgs, guard: Guard, begin: () => AbortSignal): Promise<Socket> {
  const { addresses, connected } = await find(host ?? "localhost");
  const socket = await connectFirst(await guarded(addresses, guard), Number(port), begin());
  connected?.(socket);
  if (socket.destroyed) throw new Error(`${host ?? ""} has just changed its address`);
  return socket;
}

/** No guard is given a connection that another has allowed. */
const agentsByGuard = new WeakMap<Guard, Map<string, Agent>>();
const allowAll: Guard = () => Promise.resolve();

function agentOf(protocol: "node:http" | "node:https", guard = allowAll): Agent {
  const agents = agentsByGuard.get(guard) ?? new Map<string, Agent>();
  agentsByGuard.set(guard, agents);
  const known = agents.get(protocol);
  if (known) return known;
  const agent = new (process.getBuiltinModule(protocol).Agent)({ keepAlive: true, timeout: IDLE_MS });
  const secure = agent.createConnection.bind(agent);
  agent.createConnection = (options: ClientRequestArgs & { until?: AbortSignal }, done) => {
    connectTo(options, guard, () => options.until ?? AbortSignal.timeout(HANDSHAKE_TIMEOUT_MS))
      .then((socket) => (protocol === "node:https" ? (secure({ ...options, socket } as ClientRequestArgs) as Duplex) : socket))
      .then((stream) => done?.(null, stream), done as (error: unknown) => void);
    return undefined;
  };
  agents.set(protocol, agent);
  return agent;
}

/** Reports whether fetchByName should stand in for fetch. */
export function needsLookup({ hostname }: URL): boolean {
  return canLookUp() && !/^(\[.*\]|[\d.]+)$/.test(hostname);
}

/** Returns the head of a reply as fetch would give it. */
export const headOf = (reply: IncomingMessage): Head => ({ status: reply.statusCode ?? 0, headers: { get: (name) => reply.headers[name]?.toString() ?? null } });

/** It is fetch over those connections. It follows no redirect. */
export function fetchByName(url: URL, { body, cache, signal }: { body?: Uint8Array; cache: RequestCache; signal: AbortSignal }, guard?: Guard): Promise<Head & Pick<Response, "body">> {
  const protocol = url.protocol === "https:" ? "node:https" : "node:http";
  const headers = { "User-Agent": USER_AGENT, "Accept-Encoding": "gzip", ...(cache === "no-store" && { "Cache-Control": "no-cache" }) };
  const options = { method: body ? "POST" : "GET", agent: agentOf(protocol, guard), headers, signal, until: signal };
  return new Promise((resolve, reject) => {
    let replied = false;
    const sent = process.getBuiltinModule(protocol).request(url, options, (reply) => {
      replied = true;
      const bytes = process.getBuiltinModule("node:stream").Readable.toWeb(reply) as ReadableStream<Uint8Array<ArrayBuffer>>;
      const head = headOf(reply);
      const coding = head.headers.get("content-encoding")?.toLowerCase().replace("x-", "");
      resolve({ ...head, body: coding === "gzip" || coding === "deflate" ? bytes.pipeThrough(new DecompressionStream(coding)) : bytes });
    });
    // A request that has no connection yet does not end with its signal. After an upgrade, "close" is the only event.
    const fail = (error?: unknown) => {
      reject(error instanceof Error ? error : new Error("the request ended without a reply"));
    };
    signal.addEventListener("abort", fail);
    sent.on("error", (error) => {
      // The server may just have closed a connection that was idle.
      if (sent.reusedSocket && !replied && !signal.aborted) resolve(fetchByName(url, { body, cache, signal }, guard));
      else fail(error);
    });
    sent.on("close", fail).end(body);
  });
}
