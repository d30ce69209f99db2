// The prefixes whose history is kept. The page takes them from its node, as it does the registry key.

import { Client, type KeptPrefix, OldConfigError, type RangeOptions } from "../src/index.js";
import { getJSON, NODE_URL } from "./cluster.js";

export class Keeping {
  private prefixes: KeptPrefix[] | undefined;

  constructor(private readonly follower: Client) {}

  /** Takes the list in a node's status. */
  update({ history }: { history: (KeptPrefix & { closed: boolean })[] }): KeptPrefix[] {
    return (this.prefixes = history.flatMap(({ closed, ...prefix }) => (closed ? [] : prefix)));
  }

  /** Proves a range. It may meet a version before the page has had the status that lists its prefix. */
  async range(options: RangeOptions) {
    return (await this.clientFor()).range(options).catch(async (error: unknown) => {
      if (!(error instanceof OldConfigError)) throw error;
      this.update(await getJSON("v1/status"));
      return (await this.clientFor()).range(options);
    });
  }

  /** Returns a client that knows the prefixes, in the page's root log. If a key is given, one must cover it. */
  async clientFor(key?: Uint8Array): Promise<Client> {
    const history = this.prefixes ?? (key ? this.update(await getJSON("v1/status")) : []);
    if (key && !history.some(({ prefix }) => new TextEncoder().encode(prefix).every((byte, i) => byte === key[i]))) {
      const kept = history.map(({ prefix }) => JSON.stringify(prefix)).join(", ");
      throw new Error(kept ? `History is kept only under ${kept}.` : "This registry keeps no history. An operator begins one with shardroot keep-history.");
    }
    return Client.create({ ...this.follower.state, history, nodes: [NODE_URL], allowReferral: () => true, maxRootAgeMs: Infinity });
  }
}
