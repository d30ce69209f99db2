// A second opinion on whether sealing goes on. The page's own node may only be cut off.

import { Client, type Header } from "../src/index.js";
import { getJSON, NODE_URL } from "./cluster.js";

const NODES_ASKED = 16;
/** Roots are late at this age. Epochs last at most 2 seconds, unless the registry chose otherwise. */
export const LATE_ROOT_MS = 15_000;

/** What some other nodes say: one still gets new roots, none does, some do not and the rest are silent, or all are silent. */
export type Opinion = "later" | "same" | "partial" | "silent";

let known: string[] | undefined;
/** The newest epoch that another node has shown since the page's own stopped at `after`, and when it came. */
let newest: { after: number; epoch: number; atMs: number } | undefined;

/** Reports whether roots still come. This device's clock may be fast, so one that was seen to come is recent whatever its date. */
function goesOn(after: number, { epoch, timeMs }: Header): boolean {
  if (newest?.after !== after) newest = { after, epoch, atMs: timeMs };
  else if (epoch > newest.epoch) newest = { after, epoch, atMs: Date.now() };
  return epoch > after && Date.now() - newest.atMs <= LATE_ROOT_MS;
}

/** Returns the URLs of the other nodes. Under another name, the page's own may be among them. */
async function otherNodeURLs(): Promise<string[]> {
  const map = known ? undefined : await getJSON<{ nodes: { url: string }[] }>("v1/map").catch(() => undefined);
  known ??= map?.nodes.map(({ url }) => url).filter((url) => `${url}/` !== NODE_URL);
  return known ?? [];
}

/** Asks other nodes for a recent root after epoch. */
export async function secondOpinion(registryKey: Uint8Array, epoch: number): Promise<Opinion> {
  const urls = (await otherNodeURLs()).map((url) => ({ url, order: Math.random() })).sort((a, b) => a.order - b.order);
  const opinions = await Promise.all(urls.slice(0, NODES_ASKED).map(async ({ url }): Promise<Opinion> => {
    try {
      const client = await Client.create({ registryKey, nodes: [url], maxRootAgeMs: Infinity, timeoutMs: 3000 });
      return goesOn(epoch, await client.root()) ? "later" : "same";
    } catch {
      return "silent";
    }
  }));
  if (opinions.includes("later")) return "later";
  if (!opinions.includes("same")) return "silent";
  // Those that answer may be cut off together, and any silent one may be with the sealers.
  return opinions.includes("silent") ? "partial" : "same";
}
