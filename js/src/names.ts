// Keeps each name's last answer, which stands in while its lookups fail or hang. Outside Node.js it does nothing.

/// <reference types="node" />
import type { Socket } from "node:net";
import { canLookUp, lookUp } from "./lookup.js";

/** A lookup is waited for so long before the last answer stands in, and for less if the one before it was of no use. */
const [LOOKUP_PATIENCE_MS, OUTAGE_PATIENCE_MS] = [1000, 50];
/** A name is looked up again after so long while it has connections to an address that stood in. */
const RELOOK_MS = 5000;
/** Lookups ahead of need begin after so long, so a short program makes none, and are so far apart. */
const [SCOUT_DELAY_MS, SCOUT_GAP_MS] = [2000, 20];
/** A name that is expected again is looked up again if its last lookup is so old, with an answer or without. */
const [REFRESH_MS, RETRY_MS] = [30 * 60_000, 30_000];
const MAX_NAMES = 1 << 17;

interface Name {
  addresses?: string[];
  failing: boolean;
  lookedUpAt: number;
  /** The connections to addresses that stood in. */
  watched: Set<Socket>;
  relook?: NodeJS.Timeout | undefined;
}

const names = new Map<string, Name>();

function nameOf(host: string): Name {
  const name = names.get(host) ?? { failing: false, lookedUpAt: -Infinity, watched: new Set() };
  if (names.set(host, name).size > MAX_NAMES) names.delete(names.keys().next().value as string);
  return name;
}

async function refresh(host: string): Promise<string[]> {
  const name = nameOf(host);
  name.lookedUpAt = performance.now();
  const addresses = await lookUp(host).catch((error: unknown) => {
    name.failing = true;
    throw error;
  });
  [name.addresses, name.failing] = [addresses, false];
  for (const socket of name.watched) review(name, socket);
  return addresses;
}

/** Another server may have the socket's address by now, and its user would keep the connection. */
function review(name: Name, socket: Socket): void {
  name.watched.delete(socket);
  if (!name.addresses?.includes(socket.remoteAddress ?? "")) socket.destroy();
}

function watch(host: string, name: Name, socket: Socket): void {
  if (!name.failing) {
    review(name, socket);
    return;
  }
  name.watched.add(socket.once("close", () => name.watched.delete(socket)));
  name.relook ??= setInterval(() => {
    if (name.watched.size > 0) refresh(host).catch(() => undefined);
    else {
      clearInterval(name.relook);
      name.relook = undefined;
    }
  }, RELOOK_MS).unref();
}

/** Where to dial a host. `connected` must be given the connection, so that it ends if the name turns out to lead elsewhere. */
export interface Found {
  addresses: string[];
  connected?: (socket: Socket) => void;
}

/** Returns a host's addresses, or its last ones if the lookup fails or is overdue. */
export async function find(host: string): Promise<Found> {
  const name = nameOf(host);
  const lookup = refresh(host);
  if (!name.addresses) return { addresses: await lookup };
  let timer: NodeJS.Timeout | undefined;
  const overdue = new Promise<undefined>((resolve) => (timer = setTimeout(resolve, name.failing ? OUTAGE_PATIENCE_MS : LOOKUP_PATIENCE_MS, undefined)));
  const addresses = await Promise.race([lookup.catch(() => undefined), overdue]);
  clearTimeout(timer);
  if (addresses) return { addresses };
  name.failing = true;
  return {
    addresses: name.addresses,
    connected: (socket) => {
      watch(host, name, socket);
    },
  };
}

/** Reports whether the host of a URL has been looked up, and has never had an answer. */
export function isUnresolved(url: string): boolean {
  const name = names.get(new URL(url).hostname);
  return name !== undefined && !name.addresses;
}

const expected = new Set<string>();

const isDue = (name?: Name) => !name || performance.now() - name.lookedUpAt > (name.addresses ? REFRESH_MS : RETRY_MS);

/** Has the host of a URL looked up before it is needed, so that it has a last answer if DNS is down by then. */
export function expectHost(url: string): void {
  const host = /^https?:\/\/([\w.-]+)(?::\d+)?$/.exec(url)?.[1]?.toLowerCase();
  if (!host || !canLookUp() || /^([\d.]+|localhost)$/.test(host) || !isDue(names.get(host)) || expected.size >= MAX_NAMES) return;
  const idle = expected.size === 0;
  expected.add(host);
  if (idle) void scout();
}

/** It makes one lookup at a time, which leaves Node.js its other one. Its pauses keep no program from ending. */
async function scout(): Promise<void> {
  const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms).unref());
  await pause(SCOUT_DELAY_MS);
  for (const host of expected) {
    if (isDue(names.get(host))) await refresh(host).catch(() => undefined).then(() => pause(SCOUT_GAP_MS));
    expected.delete(host);
  }
}
