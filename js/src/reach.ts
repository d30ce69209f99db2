// Keeps a client from being sent into its own network by nodes that nobody trusts. The Go client has the same rules.

import { canLookUp } from "./lookup.js";
import { find } from "./names.js";

const KINDS = ["private", "loopback", "link-local"] as const;
/** A kind of address that is not public. */
export type AddressKind = (typeof KINDS)[number];

/** Rejects unless a host may be dialled. */
export type Guard = (host: string) => Promise<void>;

/** The least time between two lookups of the seeds' names. */
const RELOOK_MS = 5000;

/** A connection to an unspecified address may reach the machine itself. Carriers, clouds and overlay networks use more than the standard private ranges. */
const RANGES: Record<AddressKind, string[]> = {
  "loopback": ["127.0.0.0/8", "0.0.0.0/8", "::/127"],
  "link-local": ["169.254.0.0/16", "224.0.0.0/4", "fe80::/10", "ff00::/8"],
  "private": ["10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15", "240.0.0.0/4", "fc00::/7", "fec0::/10", "64:ff9b:1::/48"],
};
/** The first 96 bits of an IPv4 address within IPv6, and of one that a gateway translates. */
const [MAPPED, TRANSLATED] = [0xffffn, 0x64ff9bn << 64n];

/** What a machine's own name resolves to on Debian and Ubuntu. It leads to no more than the machine's private address does. */
const OWN_NAME = "127.0.1.1";

const isIPv4 = (host: string) => /^\d+(\.\d+){3}$/.test(host);

/** Returns the 128 bits of an address, or nothing for a name. */
function bitsOf(host: string): bigint | undefined {
  if (isIPv4(host)) return host.split(".").reduce((bits, part) => (bits << 8n) | BigInt(part), MAPPED);
  if (!host.includes(":")) return undefined;
  // A URL spells it in hex alone.
  const [head = [], tail = []] = new URL(`http://[${host.replace(/^\[|\]$|%.*/g, "")}]`).hostname.slice(1, -1).split("::").map((half) => half.split(":").filter(Boolean));
  const bits = BigInt(`0x${[...head, ...Array<string>(8 - head.length - tail.length).fill(""), ...tail].map((group) => group.padStart(4, "0")).join("")}`);
  return bits >> 32n === TRANSLATED ? (MAPPED << 32n) | BigInt.asUintN(32, bits) : bits;
}

/** Returns nothing for a public address, and for a name unless that always stands for this machine. */
function kindOf(host: string): AddressKind | undefined {
  const bits = bitsOf(host);
  if (bits === undefined) return /(^|\.)localhost\.?$/i.test(host) ? "loopback" : undefined;
  return KINDS.find((kind) => RANGES[kind].some((range) => {
    const [start, length] = range.split("/") as [string, string];
    const rest = BigInt((isIPv4(start) ? 32 : 128) - Number(length));
    return bits >> rest === (bitsOf(start) as bigint) >> rest;
  }));
}

/** Returns those of a name's addresses that a guard allows. If there are none, it throws the guard's error. */
export async function guarded(addresses: readonly string[], guard: Guard): Promise<string[]> {
  const verdicts = await Promise.allSettled(addresses.map(guard));
  const allowed = addresses.filter((_, i) => verdicts[i]?.status === "fulfilled");
  if (allowed.length === 0 && verdicts[0]?.status === "rejected") throw verdicts[0].reason;
  return allowed;
}

/** Allows public addresses, and those of the same kind as a seed's. */
export class Reach {
  private readonly kinds: Set<AddressKind | undefined>;
  private readonly names: string[];
  private lookups: Promise<void>[] = [];
  private lookedUpAt = -Infinity;

  constructor(seeds: readonly string[], allowed: readonly AddressKind[]) {
    const unknown = allowed.find((kind) => !KINDS.includes(kind));
    if (unknown !== undefined) throw new RangeError(`${unknown} is not a kind of address; there are ${KINDS.join(", ")}`);
    const hosts = seeds.map((url) => new URL(url).hostname);
    this.kinds = new Set([undefined, ...allowed, ...hosts.map(kindOf)]);
    this.names = hosts.filter((host) => bitsOf(host) === undefined);
  }

  /** A name passes. Node.js then checks each of its addresses as it connects, and a browser has rules of its own. */
  readonly check: Guard = async (host) => {
    const kind = kindOf(host);
    const isAllowed = () => this.kinds.has(kind) || (host === OWN_NAME && this.kinds.has("private"));
    if (isAllowed()) return;
    // One seed's answer is enough, though another may never get one.
    await Promise.any(this.lookUpSeeds().map((lookup) => lookup.then(() => (isAllowed() ? undefined : Promise.reject(new Error()))))).catch(() => {
      throw new Error(`${host} is a ${kind ?? ""} address and no seed has one; allowAddresses, or a config's allow_addresses, can allow it`);
    });
  };

  private lookUpSeeds(): Promise<void>[] {
    if (canLookUp() && performance.now() - this.lookedUpAt > RELOOK_MS) {
      this.lookedUpAt = performance.now();
      this.lookups = this.names.map(async (name) => {
        for (const address of (await find(name)).addresses) this.kinds.add(kindOf(address));
      });
    }
    return this.lookups;
  }
}
