// Fetches witnesses' cosignatures, which nodes do not have, from relays that are not trusted.

import { concat, fromHex, toHex } from "./bytes.js";
import { list, varint } from "./encoding.js";
import { type Failure, must, NoAnswerError, RefusedError } from "./errors.js";
import type { Connection } from "./http.js";
import { Nodes } from "./nodes.js";
import { cosignaturesOf, moveSignedRoot, Witnesses } from "./rootlog.js";
import { inSlices, type Steps } from "./steps.js";
import type { ProvenRoot, Verifier } from "./verifier.js";

/** A witness has 10 s to answer, and may just have begun on an older checkpoint. */
const PATIENCE_MS = 30_000;
/** A relay waits before it refuses, unless it lies. */
const PAUSE_MS = 50;
/** The first relay has at most so long before the others are asked too. After a fault a relay is left alone for as long. */
const HEDGE_MS = 400;
/** Relays that have given no root after so long are also asked for single cosignatures. */
const SEARCH_MS = 1000;

/** Reports whether a relay only lacks cosignatures so far. A witness that has failed may work again at its next try. */
function lacks({ error }: Failure): boolean {
  return error instanceof RefusedError && ["future_epoch", "unavailable"].includes(error.code);
}

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** The good cosignatures of several relays, by checkpoint and by witness. */
type Pool = Map<string, Map<string, Uint8Array>>;

const unlessInvalid = <T>(check: Steps<T>): Promise<T | undefined> => inSlices(check).catch(() => undefined);

/** A question for a checkpoint of at least some size, which some of these witnesses have cosigned. */
interface Wish {
  size: number;
  keyHashes: readonly string[];
}

/** Returns what to ask for after a wish for any one cosignature has got an offer, if anything is left. */
type Search = (wish: Wish, offer: ProvenRoot) => Wish | undefined;

const laterCheckpoint: Search = (wish, { checkpoint }) => ({ ...wish, size: checkpoint.size + 1 });

/** A relay gives the newest checkpoint that will do, which only its fast witnesses have cosigned. */
const slowerWitness: Search = (wish, { signedRoot }) => {
  const keyHashes = wish.keyHashes.filter((hash) => !cosignaturesOf(signedRoot).cosignatures.some((c) => c.keyHash === hash));
  return keyHashes.length > 0 && keyHashes.length < wish.keyHashes.length ? { ...wish, keyHashes } : undefined;
};

async function offerOf(relay: Connection, verifier: Verifier, { size, keyHashes }: Wish, need: number): Promise<ProvenRoot> {
  const offer = await verifier.sealedRootAsync(await relay.post("cosigned", concat([Uint8Array.of(1), varint(size), varint(need), list(keyHashes.map(fromHex))])));
  must(offer.checkpoint.size >= size, "the relay sent an older checkpoint");
  return offer;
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

  /**
   * Returns a root that passes the policy, with a log of at least that size. No request waits for another, so a silent relay holds up none.
   * A call has one patience, however many nodes it asks. It gives up sooner only if every relay is away or at fault.
   *
   * A witness keeps one size for a log, so the relay that is nearest to it may always move it on first, and then no relay has
   * the cosignatures of all. So each relay is also asked for each checkpoint that it has any cosignature of, and these are pooled.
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

    const pooled = async (offer: ProvenRoot) => {
      const alone = await unlessInvalid(verifier.rootSteps(offer.signedRoot));
      const passing = alone ?? (await this.join(pool, verifier, offer));
      if (passing) this.divided = !alone;
      return passing;
    };
    const whole: Wish = { size, keyHashes: this.policy.keyHashes };

    const follow = async (relay: Nodes): Promise<ProvenRoot> => {
      for (;;) {
        try {
          return await relay.ask(over.signal, async (connection) => {
            const offer = await offerOf(connection, verifier, whole, need);
            return (await pooled(offer)) ?? inSlices(verifier.rootSteps(offer.signedRoot)); // That says what is lacking.
          });
        } catch (error) {
          if (!(error instanceof NoAnswerError)) throw error;
          failures.set(relay, error.failures);
          const faulty = !error.failures.some(lacks);
          askAll();
          if (faulty || performance.now() > beganAt + PATIENCE_MS) spent.add(relay);
          else spent.delete(relay);
          if (spent.size === this.relays.length) throw new NoAnswerError([...failures.values()].flat());
          await pause(faulty ? HEDGE_MS : PAUSE_MS);
        }
      }
    };

    // Its failures are left to `follow`.
    const search = async (relay: Nodes, next: Search): Promise<ProvenRoot> => {
      if (!this.divided) await pause(SEARCH_MS);
      for (let wish = whole; ; ) {
        const offer = await relay.ask(over.signal, (connection) => offerOf(connection, verifier, wish, 1)).catch(() => undefined);
        over.signal.throwIfAborted();
        const root = offer && (await pooled(offer));
        if (root) return root;
        wish = (offer && next(wish, offer)) ?? (await pause(HEDGE_MS).then(() => whole));
      }
    };

    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    try {
      return await Promise.race(this.relays.map(async (relay, i) => {
        if (i > 0 && !this.divided) await headStart;
        return Promise.race([follow(relay), ...(pools ? [search(relay, laterCheckpoint), search(relay, slowerWitness)] : [])]);
      }));
    } finally {
      signal.removeEventListener("abort", end);
      end();
    }
  }

  /** Adds an offer's good cosignatures to the pool, and returns its root if that passes with all that the pool has for it. */
  private async join(pool: Pool, verifier: Verifier, { checkpoint, signedRoot }: ProvenRoot): Promise<ProvenRoot | undefined> {
    const { keys, keyHashes, need } = this.policy;
    const { cosignatures, replace } = cosignaturesOf(signedRoot);
    const good = pool.get(toHex(checkpoint.hash)) ?? new Map<string, Uint8Array>();
    pool.set(toHex(checkpoint.hash), good);
    for (const [i, key] of keys.entries()) {
      const its = !good.has(key) && cosignatures.find((c) => c.keyHash === keyHashes[i]);
      if (its && (await unlessInvalid(verifier.rootSteps(signedRoot, new Witnesses({ keys: [key] }))))) good.set(key, its.encoded);
    }
    return good.size >= need ? unlessInvalid(verifier.rootSteps(replace([...good.values()]))) : undefined;
  }
}

/** Fetches a consistency proof, which the caller must check. `vet` throws if one from a stand-in is of no use. */
export type Growth = (oldSize: number, newSize: number, vet: (proof: Uint8Array[]) => unknown) => Promise<Uint8Array[]>;
