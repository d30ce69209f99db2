// Fetches witnesses' cosignatures, which nodes do not have, from relays that are not trusted.

import { concat, fromHex, toHex } from "./bytes.js";
import { list, varint } from "./encoding.js";
import { must, NoAnswerError, RefusedError } from "./errors.js";
import type { Connection } from "./http.js";
import { Nodes } from "./nodes.js";
import { cosignaturesOf, moveSignedRoot, Witnesses } from "./rootlog.js";
import type { ProvenRoot, Verifier } from "./verifier.js";

/** A witness has 10 s to answer, and may just have begun on an older checkpoint. */
const PATIENCE_MS = 30_000;
/** A relay waits before it refuses, unless it lies. */
const PAUSE_MS = 50;
/** Relays are asked so often for what they have, since at one moment they may differ by a checkpoint. */
const POOL_TRIES = 3;
const POOL_TIMEOUT_MS = 2000;

/** Reports whether a relay said that its witnesses are at work. */
function coming(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof RefusedError && f.error.code === "future_epoch");
}

function unlessInvalid<T>(check: () => T): T | undefined {
  try {
    return check();
  } catch {
    return undefined;
  }
}

/** The relays of a policy that requires witnesses. */
export class Relays {
  private readonly relays: Nodes;
  /** The last root needed the cosignatures of several relays. */
  private divided = false;

  constructor(private readonly policy: Witnesses) {
    if (policy.relays.length === 0) throw new RangeError("a client that requires witnesses needs the URL of a relay");
    this.relays = new Nodes({ nodes: policy.relays, allowReferral: () => false });
  }

  /** Returns a root that node sent and the sealers signed, under a cosigned checkpoint. It verifies only if that log holds it. */
  async cosign(node: Connection, { header, checkpoint, signedRoot, verifier }: ProvenRoot): Promise<Uint8Array> {
    const cosigned = await this.cosigned(node, verifier, checkpoint.size);
    const { size } = cosigned.checkpoint;
    const reply = header.epoch + 1 < size ? await node.get("consistency", { old_size: header.epoch + 1, new_size: size }) : undefined;
    return moveSignedRoot(signedRoot, cosigned.signedRoot, reply?.hexList("consistency") ?? []);
  }

  private post(relay: Connection, size: number, need: number): Promise<Uint8Array> {
    return relay.post("cosigned", concat([Uint8Array.of(1), varint(size), varint(need), list(this.policy.keyHashes.map(fromHex))]));
  }

  /** Returns a root that passes the policy, with a log of at least that size. A call has one patience, however many nodes it asks. */
  private async cosigned({ signal, beganAt }: Connection, verifier: Verifier, size: number): Promise<ProvenRoot> {
    let pooled = this.divided ? await this.pool(signal, verifier, size) : undefined;
    while (!pooled) {
      try {
        return await this.relays.ask(signal, async (relay) => {
          const root = verifier.provenRoot(await this.post(relay, size, this.policy.need));
          must(root.checkpoint.size >= size, "the relay sent an older checkpoint");
          return root;
        });
      } catch (error) {
        pooled = await this.pool(signal, verifier, size);
        if (!pooled && (!coming(error) || performance.now() > beganAt + PATIENCE_MS)) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    }
    return pooled;
  }

  /**
   * Returns a root that passes with the cosignatures of all relays together. A witness keeps one size for a log,
   * so the relay that is nearest to it may always move it on first, and then no relay has the cosignatures of all.
   */
  private async pool(signal: AbortSignal | undefined, verifier: Verifier, size: number): Promise<ProvenRoot | undefined> {
    const { keys, keyHashes, need, relays } = this.policy;
    const pool = new Map<string, Map<string, Uint8Array>>();
    for (let tries = relays.length > 1 && need > 1 ? POOL_TRIES : 0; tries > 0; tries--) {
      const least = size;
      // The usual request reports a relay's faults.
      const offers = await Promise.all(relays.map((url) =>
        new Nodes({ nodes: [url], allowReferral: () => false, timeoutMs: POOL_TIMEOUT_MS })
          .ask(signal, async (relay) => verifier.sealedRoot(await this.post(relay, least, 1)))
          .catch(() => undefined)));
      for (const offer of offers) {
        if (!offer || offer.checkpoint.size < least) continue;
        const { cosignatures, replace } = cosignaturesOf(offer.signedRoot);
        const good = pool.get(toHex(offer.checkpoint.hash)) ?? new Map<string, Uint8Array>();
        pool.set(toHex(offer.checkpoint.hash), good);
        for (const [i, key] of keys.entries()) {
          const its = cosignatures.find((c) => c.keyHash === keyHashes[i]);
          if (its && unlessInvalid(() => verifier.provenRoot(offer.signedRoot, new Witnesses({ keys: [key] })))) good.set(key, its.encoded);
        }
        const root = unlessInvalid(() => verifier.provenRoot(replace([...good.values()])));
        this.divided = root !== undefined;
        if (root) return root;
        size = Math.max(size, offer.checkpoint.size);
      }
    }
    return undefined;
  }
}
