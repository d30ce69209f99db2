// Keeps a client whose config is from before keep-history from passing versions off as records.
//
// No signature says which prefixes are kept. So a node's word may make the client refuse, and never hides a record.

import { toBytes } from "./bytes.js";
import { OldConfigError } from "./errors.js";
import { covers, type Kept, keptAt, stampOf } from "./history.js";
import { Reply } from "./http.js";
import type { Nodes } from "./nodes.js";

/** It allows for 255 recoveries, and keeps random keys from passing for versions. */
const EPOCH_BOUND = 2 ** 48;

export class Unlisted {
  /** The prefixes that a node has called kept, as of an epoch. */
  private called: { epoch: number; prefixes: { prefix: string; from: number }[] } | undefined;

  constructor(
    private readonly nodes: Nodes,
    private readonly kept: readonly Kept[],
  ) {}

  /** Throws an OldConfigError if some records of an epoch are versions that the config does not know as such. */
  async refuse(records: readonly { key: Uint8Array }[], epoch: number, signal?: AbortSignal): Promise<void> {
    for (const { key } of records) {
      const stamp = key.includes(0) && !keptAt(this.kept, key) ? stampOf(key) : undefined;
      if (!stamp || stamp.epoch >= EPOCH_BOUND) continue;
      if (!this.called || this.called.epoch < Math.min(stamp.epoch, epoch)) this.called = await this.ask(signal);
      const found = this.called.prefixes.find(({ prefix, from }) => from <= epoch && covers(toBytes(prefix), key));
      if (found) throw new OldConfigError(found.prefix);
    }
  }

  private ask(signal?: AbortSignal) {
    return this.nodes.ask(signal, async (node) => {
      const status = await node.get("status", {});
      const open = status.list("history").filter((item) => (item as { closed?: unknown } | null)?.closed !== true).map((item) => new Reply(item));
      return { epoch: status.integer("epoch"), prefixes: open.map((p) => ({ prefix: p.text("prefix"), from: p.integer("from_epoch") })) };
    });
  }
}
