// Follows the root log, so that every root the client uses is in one history.

import type { Checkpoint, Header } from "./answers.js";
import { equal } from "./bytes.js";
import { ForkError, must } from "./errors.js";
import type { Connection, Query } from "./http.js";
import type { Relays } from "./relays.js";
import { checkConsistency } from "./rootlog.js";
import type { Verifier } from "./verifier.js";

const MAX_CACHED_ROOTS = 256;

/** A root that is signed, and in the history that the client follows. */
export interface TrustedRoot {
  header: Header;
  checkpoint: Checkpoint;
  signedRoot: Uint8Array;
}

/** Holds the longest log seen so far, and accepts only roots that agree with it. */
export class Follower {
  /** The root that came with the largest checkpoint. */
  head: TrustedRoot | undefined;
  private readonly byEpoch = new Map<number, TrustedRoot>();
  private lastTurn: Promise<unknown> = Promise.resolve();

  constructor(
    public verifier: Verifier,
    signedRoot: Uint8Array | undefined,
    private readonly relays: Relays | undefined,
  ) {
    if (!signedRoot) return;
    const { header, checkpoint, verifier: extended } = verifier.checkSignedRoot(signedRoot);
    this.head = { header, checkpoint, signedRoot };
    this.verifier = extended;
  }

  /** Returns an epoch's root, from node unless it is known. */
  async rootAt(node: Connection, epoch: number): Promise<TrustedRoot> {
    const root = this.byEpoch.get(epoch) ?? (await this.fetch(node, { epoch }));
    must(root.header.epoch === epoch, `asked for the root of epoch ${epoch}, and got that of ${root.header.epoch}`);
    return root;
  }

  /** Fetches a root from node. The caller checks that it is the one it asked for. */
  async fetch(node: Connection, query: Query): Promise<TrustedRoot> {
    const have = this.head && this.head.checkpoint.size - 1;
    const reply = await node.get("root", { ...query, have });
    const offer = { signedRoot: reply.base64("signed_root"), have, consistency: reply.hexList("consistency") };
    if (this.relays) {
      offer.signedRoot = await this.relays.cosign(node, this.verifier, offer.signedRoot);
      offer.consistency = []; // It may lead to another size than the cosigned one.
    }
    // Roots are adopted one at a time, so that the head cannot move while one is being tied to it.
    const turn = this.lastTurn.then(() => this.adopt(node, offer));
    this.lastTurn = turn.catch(() => undefined);
    return turn;
  }

  private async adopt(node: Connection, { signedRoot, have, consistency }: Offer): Promise<TrustedRoot> {
    for (const known of this.byEpoch.values()) if (equal(known.signedRoot, signedRoot)) return known;
    const { header, checkpoint, verifier } = this.verifier.checkSignedRoot(signedRoot);
    const root = { header, checkpoint, signedRoot };
    const head = this.head ?? root;
    const [older, newer] = checkpoint.size < head.checkpoint.size ? [root, head] : [head, root];
    const [from, to] = [older.checkpoint, newer.checkpoint];
    if (from.size === to.size) {
      if (!equal(from.hash, to.hash)) throw new ForkError([older.signedRoot, newer.signedRoot]);
    } else if (older === head && from.size - 1 === have && consistency.length > 0) {
      checkConsistency(from, to, consistency);
    } else {
      const reply = await node.get("consistency", { old_size: from.size, new_size: to.size });
      checkConsistency(from, to, reply.hexList("consistency"));
    }

    this.head = newer;
    this.verifier = verifier;
    this.byEpoch.set(header.epoch, root);
    for (const oldest of this.byEpoch.keys()) {
      if (this.byEpoch.size <= MAX_CACHED_ROOTS) break;
      this.byEpoch.delete(oldest);
    }
    return root;
  }
}

/** A signed root as it arrived, with the proof from the log that ends with epoch `have` if the node sent one. */
interface Offer {
  signedRoot: Uint8Array;
  have: number | undefined;
  consistency: Uint8Array[];
}
