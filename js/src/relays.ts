// Fetches witnesses' cosignatures, which nodes do not have, from relays that are not trusted.

import { concat, fromHex, toHex } from "./bytes.js";
import { list, varint } from "./encoding.js";
import { type Failure, must, NoAnswerError, RefusedError } from "./errors.js";
import type { Connection } from "./http.js";
import { Nodes } from "./nodes.js";
import { cosignaturesOf, moveSignedRoot, Witnesses } from "./rootlog.js";
import type { ProvenRoot, Verifier } from "./verifier.js";

/** A witness has 10 s to answer, and may just have begun on an older checkpoint. */
const PATIENCE_MS = 30_000;
/** A relay waits before it refuses, unless it lies. */
const PAUSE_MS = 50;
/** The first relay has at most so long before the others are asked too. After a fault a relay is left alone for as long. */
const HEDGE_MS = 400;
/** A relay is asked for single cosignatures for so long, and then again for all. It would never refuse a far client, for which it always has a later checkpoint. */
const SEARCH_MS = 1000;

/** Reports whether a relay only lacks cosignatures so far. A witness that has failed may work again at its next try. */
function lacks({ error }: Failure): boolean {
  return error instanceof RefusedError && ["future_epoch", "unavailable"].includes(error.code);
}

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** The good cosignatures of several relays, by checkpoint and by witness. */
type Pool = Map<string, Map<string, Uint8Array>>;

function unlessInvalid<T>(check: () => T): T | undefined {
  try {
    return check();
  } catch {
    return undefined;
  }
}

/** The relays of a policy that requires witnesses. */
export class Relays {
  private readonly relays: Nodes[];
  /** The last root needed the cosignatures of several relays. */
  private divided = false;

  constructor(private readonly policy: Witnesses) {
    if (policy.relays.length === 0) throw new RangeError("a client that requires witnesses needs the URL of a relay");
    this.relays = policy.relays.map((url) => new Nodes({ nodes: [url], allowReferral: () => false }));
  }

  /** Returns a root that node sent and the sealers signed, under a cosigned checkpoint. It verifies only if that log holds it. */
  async cosign(node: Connection, { header, checkpoint, signedRoot, verifier }: ProvenRoot, growth: Growth): Promise<Uint8Array> {
    const cosigned = await this.cosigned(node, verifier, checkpoint.size);
    const { size } = cosigned.checkpoint;
    const move = (proof: Uint8Array[]) => moveSignedRoot(signedRoot, cosigned.signedRoot, proof);
    return move(header.epoch + 1 < size ? await growth(header.epoch + 1, size, (proof) => verifier.sealedRoot(move(proof))) : []);
  }

  private post(relay: Connection, size: number, need: number, keyHashes = this.policy.keyHashes): Promise<Uint8Array> {
    return relay.post("cosigned", concat([Uint8Array.of(1), varint(size), varint(need), list(keyHashes.map(fromHex))]));
  }

  /**
   * Returns a root that passes the policy, with a log of at least that size. No request waits for another, so a silent relay holds up none.
   * A call has one patience, however many nodes it asks. It gives up sooner only if every relay is away or at fault.
   *
   * A witness keeps one size for a log, so the relay that is nearest to it may always move it on first, and then no relay has
   * the cosignatures of all. So a relay that refuses is asked for each checkpoint that it has any cosignature of, and these are pooled.
   */
  private async cosigned({ signal, beganAt }: Connection, verifier: Verifier, size: number): Promise<ProvenRoot> {
    const { need } = this.policy;
    const pools = this.relays.length > 1 && need > 1;
    const pool: Pool = new Map();
    const failures = new Map<Nodes, readonly Failure[]>();
    const spent = new Set<Nodes>();
    const over = new AbortController();
    const end = () => {
      over.abort(signal.reason);
    };
    let askAll: () => void;
    const headStart = Promise.race([pause(HEDGE_MS), new Promise<void>((resolve) => (askAll = resolve))]);

    const follow = async (relay: Nodes): Promise<ProvenRoot> => {
      // While `from` is 0 the relay is asked for all that is needed.
      for (let from = this.divided ? size : 0, searchBegan = performance.now(); ; ) {
        let faulty = false;
        try {
          const root = await relay.ask(over.signal, async (connection) => {
            const [least, whole] = [from || size, from === 0];
            const offer = verifier.sealedRoot(await this.post(connection, least, whole ? need : 1));
            must(offer.checkpoint.size >= least, "the relay sent an older checkpoint");
            const check = () => verifier.provenRoot(offer.signedRoot);
            const alone = unlessInvalid(check);
            const passing = alone ?? this.join(pool, verifier, offer);
            if (passing) this.divided = !alone;
            else if (whole) check(); // It says what is lacking.
            from = performance.now() > searchBegan + SEARCH_MS ? 0 : offer.checkpoint.size + 1;
            return passing;
          });
          if (root) return root;
        } catch (error) {
          if (!(error instanceof NoAnswerError)) throw error;
          if (from === 0 || !failures.has(relay)) failures.set(relay, error.failures);
          faulty = !error.failures.some(lacks);
          from = pools && from === 0 ? size : 0;
          searchBegan = performance.now();
        }
        askAll();
        if (faulty || performance.now() > beganAt + PATIENCE_MS) spent.add(relay);
        else spent.delete(relay);
        if (spent.size === this.relays.length) throw new NoAnswerError([...failures.values()].flat());
        if (from <= size) await pause(faulty ? HEDGE_MS : PAUSE_MS);
      }
    };

    // A relay gives the newest checkpoint that will do, which only its fast witnesses have cosigned. Its failures are left to `follow`.
    const followSlower = async (relay: Nodes): Promise<ProvenRoot> => {
      for (let wanted = this.policy.keyHashes; ; ) {
        const offer = await relay.ask(over.signal, async (connection) => verifier.sealedRoot(await this.post(connection, size, 1, wanted))).catch(() => undefined);
        over.signal.throwIfAborted();
        const root = offer && offer.checkpoint.size >= size && this.join(pool, verifier, offer);
        if (root) return root;
        const lacking = offer ? wanted.filter((hash) => !cosignaturesOf(offer.signedRoot).cosignatures.some((c) => c.keyHash === hash)) : [];
        wanted = lacking.length > 0 && lacking.length < wanted.length ? lacking : await pause(HEDGE_MS).then(() => this.policy.keyHashes);
      }
    };

    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    try {
      return await Promise.race(this.relays.map(async (relay, i) => {
        if (i > 0 && !this.divided) await headStart;
        return Promise.race([follow(relay), ...(pools ? [pause(SEARCH_MS).then(() => followSlower(relay))] : [])]);
      }));
    } finally {
      signal.removeEventListener("abort", end);
      end();
    }
  }

  /** Adds an offer's good cosignatures to the pool, and returns its root if that passes with all that the pool has for it. */
  private join(pool: Pool, verifier: Verifier, { checkpoint, signedRoot }: ProvenRoot): ProvenRoot | undefined {
    const { keys, keyHashes, need } = this.policy;
    const { cosignatures, replace } = cosignaturesOf(signedRoot);
    const good = pool.get(toHex(checkpoint.hash)) ?? new Map<string, Uint8Array>();
    pool.set(toHex(checkpoint.hash), good);
    for (const [i, key] of keys.entries()) {
      const its = !good.has(key) && cosignatures.find((c) => c.keyHash === keyHashes[i]);
      if (its && unlessInvalid(() => verifier.provenRoot(signedRoot, new Witnesses({ keys: [key] })))) good.set(key, its.encoded);
    }
    return good.size >= need ? unlessInvalid(() => verifier.provenRoot(replace([...good.values()]))) : undefined;
  }
}

/** Fetches a consistency proof, which the caller must check. `vet` throws if one from a stand-in is of no use. */
export type Growth = (oldSize: number, newSize: number, vet: (proof: Uint8Array[]) => unknown) => Promise<Uint8Array[]>;
