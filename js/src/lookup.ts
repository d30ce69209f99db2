// Looks names up, in Node.js only. It runs two lookups at a time and cannot cancel one, so two names that get no answer
// would hold up all others. Those go to a second process, since Node.js's other resolver knows no hosts file or search list.

/// <reference types="node" />
import type { ChildProcess } from "node:child_process";
import type { LookupAddress } from "node:dns";

const LOOKUPS_AT_ONCE = 2;
/** A lookup waits so long behind others before the second process gets it too. */
const QUEUED_MS = 200;

/** Its lookups may hang too, and only a signal ends those. */
const HELPER = `process.on("disconnect", () => process.kill(process.pid)).on("message", (host) =>
  require("node:dns").lookup(host, { all: true }, (_, found) => process.send({ host, found })))`;

/** The second process. It runs only while it is waited for. If it fails, lookups wait for their turn in this one. */
class Helper {
  private child: ChildProcess | undefined;
  private readonly waiting = new Map<string, (found?: LookupAddress[]) => void>();

  ask(host: string, done: (found?: LookupAddress[]) => void): void {
    // A program that embeds Node.js would start itself again.
    if (!/[\\/]node(js|\.exe)?$/i.test(process.execPath)) return;
    try {
      (this.child ??= this.start()).send(host);
      this.waiting.set(host, done);
    } catch {
      // This process may start no other.
    }
  }

  forget(host: string): void {
    if (this.waiting.delete(host) && this.waiting.size === 0) {
      this.child?.kill();
      this.child = undefined;
    }
  }

  private start(): ChildProcess {
    const env = { ...process.env, NODE_OPTIONS: "", UV_THREADPOOL_SIZE: "128" };
    const child = process.getBuiltinModule("node:child_process").spawn(process.execPath, ["-e", HELPER], { env, stdio: ["ignore", "ignore", "ignore", "ipc"], windowsHide: true });
    const lose = () => {
      if (this.child === child) this.child = undefined;
    };
    child.on("error", lose).on("exit", lose).on("message", ({ host, found }: { host: string; found?: LookupAddress[] }) => this.waiting.get(host)?.(found));
    child.unref();
    child.channel?.unref();
    return child;
  }
}

const helper = new Helper();
/** Those of this process, in their order. One may outlive all who waited for it. */
const ownLookups = new Map<string, Promise<LookupAddress[]>>();
const lookups = new Map<string, Promise<string[]>>();

function lookUpHere(host: string): Promise<LookupAddress[]> {
  const lookup = ownLookups.get(host) ?? new Promise<LookupAddress[]>((resolve, reject) => {
    process.getBuiltinModule("node:dns").lookup(host, { all: true }, (error, found) => {
      if (error) reject(error);
      else resolve(found);
    });
  }).finally(() => ownLookups.delete(host));
  ownLookups.set(host, lookup);
  return lookup;
}

function lookUpAnywhere(host: string): Promise<LookupAddress[]> {
  let timer: NodeJS.Timeout | undefined;
  return new Promise<LookupAddress[]>((resolve, reject) => {
    lookUpHere(host).then(resolve, reject);
    timer = setTimeout(() => {
      if ([...ownLookups.keys()].indexOf(host) < LOOKUPS_AT_ONCE) return;
      helper.ask(host, (found) => {
        if (found) resolve(found);
        else reject(new Error(`${host} could not be looked up`));
      });
    }, QUEUED_MS);
  }).finally(() => {
    clearTimeout(timer);
    helper.forget(host);
  });
}

/** Reports whether this is Node.js. Elsewhere only the runtime sees a name's addresses. */
export const canLookUp = () => typeof process === "object" && "getBuiltinModule" in process && !("Deno" in globalThis || "Bun" in globalThis || "caches" in globalThis);

/** Joins or starts a lookup. The second address is of the other family, since all of IPv6 or IPv4 may be silent. */
export async function lookUp(host: string): Promise<string[]> {
  if (process.getBuiltinModule("node:net").isIP(host)) return [host];
  const lookup = lookups.get(host) ?? lookUpAnywhere(host).then((found) => {
    const other = found.filter(({ family }) => family !== found[0]?.family);
    return [...new Set([...found.slice(0, 1), ...other.slice(0, 1), ...found])].map(({ address }) => address);
  }).finally(() => lookups.delete(host));
  lookups.set(host, lookup);
  return lookup;
}
