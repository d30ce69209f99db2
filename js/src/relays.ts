// Fetches witnesses' cosignatures, which nodes do not have, from relays that are not trusted.

import { concat, fromHex } from "./bytes.js";
import { list, varint } from "./encoding.js";
import { must, NoAnswerError, RefusedError } from "./errors.js";
import type { Connection } from "./http.js";
import { Nodes } from "./nodes.js";
import { moveSignedRoot, splitSignedRoot, type WitnessPolicy, Witnesses } from "./rootlog.js";
import type { Verifier } from "./verifier.js";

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

  constructor(policy: WitnessPolicy) {
    if (!policy.relays?.length) throw new RangeError("a client that requires witnesses needs the URL of a relay");
    this.relays = new Nodes({ nodes: policy.relays, allowReferral: () => false });
    this.wanted = concat([varint(policy.need), list(new Witnesses(policy).keyHashes.map(fromHex))]);
  }

  /** Returns node's signed root under a cosigned checkpoint. It verifies only if that log holds it. */
  async cosign(node: Connection, verifier: Verifier, signedRoot: Uint8Array): Promise<Uint8Array> {
    const { header, checkpoint } = splitSignedRoot(signedRoot);
    const [cosigned, size] = await this.ask(node.signal, async (relay) => {
      const reply = await relay.post("cosigned", concat([Uint8Array.of(1), varint(checkpoint.size), this.wanted]));
      const { size } = verifier.checkSignedRoot(reply).checkpoint;
      must(size >= checkpoint.size, "the relay sent an older checkpoint");
      return [reply, size] as const;
    });
    const reply = header.epoch + 1 < size ? await node.get("consistency", { old_size: header.epoch + 1, new_size: size }) : undefined;
    return moveSignedRoot(signedRoot, cosigned, reply?.hexList("consistency") ?? []);
  }

  private async ask<T>(signal: AbortSignal | undefined, attempt: (relay: Connection) => Promise<T>): Promise<T> {
    for (const deadline = performance.now() + PATIENCE_MS; ; ) {
      try {
        return await this.relays.ask(signal, attempt);
      } catch (error) {
        if (!coming(error) || performance.now() > deadline) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    }
  }
}
