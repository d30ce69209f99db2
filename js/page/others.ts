// A second opinion on whether sealing goes on. The page's own node may only be cut off.

import { Client } from "../src/index.js";
import { getJSON, NODE_URL } from "./cluster.js";

const NODES_ASKED = 5;

/** What some other nodes say: that they have a later root, that they have none, or nothing. */
export type Opinion = "later" | "same" | "silent";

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
  return (["later", "same"] as const).find((opinion) => opinions.includes(opinion)) ?? "silent";
}
