// A second opinion on whether sealing goes on. The page's own node may only be cut off.

import { Client } from "../src/index.js";
import { getJSON, NODE_URL } from "./cluster.js";

const NODES_ASKED = 16;

/** What some other nodes say: one has a later root, none has, some have none and the rest are silent, or all are silent. */
export type Opinion = "later" | "same" | "partial" | "silent";

let known: string[] | undefined;

/** Returns the URLs of the other nodes. Under another name, the page's own may be among them. */
async function otherNodeURLs(): Promise<string[]> {
  const map = known ? undefined : await getJSON<{ nodes: { url: string }[] }>("v1/map").catch(() => undefined);
  known ??= map?.nodes.map(({ url }) => url).filter((url) => `${url}/` !== NODE_URL);
  return known ?? [];
}

/** Asks other nodes for a root after epoch. */
export async function secondOpinion(registryKey: Uint8Array, epoch: number): Promise<Opinion> {
  const urls = (await otherNodeURLs()).map((url) => ({ url, order: Math.random() })).sort((a, b) => a.order - b.order);
  const opinions = await Promise.all(urls.slice(0, NODES_ASKED).map(async ({ url }): Promise<Opinion> => {
    try {
      const client = await Client.create({ registryKey, nodes: [url], maxRootAgeMs: Infinity, timeoutMs: 3000 });
      return (await client.root()).epoch > epoch ? "later" : "same";
    } catch {
      return "silent";
    }
  }));
  if (opinions.includes("later")) return "later";
  if (!opinions.includes("same")) return "silent";
  // Those that answer may be cut off together, and any silent one may be with the sealers.
  return opinions.includes("silent") ? "partial" : "same";
}
