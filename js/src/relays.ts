// Fetches witnesses' cosignatures, which nodes do not have, from relays that are not trusted.

import { concat, fromHex } from "./bytes.js";
import { list, varint } from "./encoding.js";
import { must, NoAnswerError, RefusedError } from "./errors.js";
import type { Connection } from "./http.js";
import { Nodes } from "./nodes.js";
import { moveSignedRoot, type Witnesses } from "./rootlog.js";
import type { ProvenRoot } from "./verifier.js";

/** A witness has 10 s to answer, and may just have begun on an older checkpoint. */
const PATIENCE_MS = 30_000;
/** A relay waits before it refuses, unless it lies. */
const PAUSE_MS = 50;

/** Reports whether a relay said that its witnesses are at work. */
function coming(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof RefusedError && f.error.code === "future_epoch");
}

/** The relays of a policy that requires witnesses. */
export class Relays {
  private readonly relays: Nodes;
  private readonly wanted: Uint8Array;

  constructor({ relays, need, keyHashes }: Witnesses) {
    if (relays.length === 0) throw new RangeError("a client that requires witnesses needs the URL of a relay");
    this.relays = new Nodes({ nodes: relays, allowReferral: () => false });
    this.wanted = concat([varint(need), list(keyHashes.map(fromHex))]);
  }

  /** Returns a root that node sent and the sealers signed, under a cosigned checkpoint. It verifies only if that log holds it. */
  async cosign(node: Connection, { header, checkpoint, signedRoot, verifier }: ProvenRoot): Promise<Uint8Array> {
    const [cosigned, size] = await this.ask(node, async (relay) => {
      const reply = await relay.post("cosigned", concat([Uint8Array.of(1), varint(checkpoint.size), this.wanted]));
      const root = verifier.provenRoot(reply);
      must(root.checkpoint.size >= checkpoint.size, "the relay sent an older checkpoint");
      return [root.signedRoot, root.checkpoint.size] as const;
    });
    const reply = header.epoch + 1 < size ? await node.get("consistency", { old_size: header.epoch + 1, new_size: size }) : undefined;
    return moveSignedRoot(signedRoot, cosigned, reply?.hexList("consistency") ?? []);
  }

  /** A call has one patience, however many nodes it asks. */
  private async ask<T>({ signal, beganAt }: Connection, attempt: (relay: Connection) => Promise<T>): Promise<T> {
    for (const deadline = beganAt + PATIENCE_MS; ; ) {
      try {
        return await this.relays.ask(signal, attempt);
      } catch (error) {
        if (!coming(error) || performance.now() > deadline) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    }
  }
}
