// Follows the root log, so that every root the client uses is in one history.

import type { Checkpoint, Header, Loss } from "./answers.js";
import { equal } from "./bytes.js";
import { EndedLogError, ForkError, must, RefusedError, StaleRootError } from "./errors.js";
import { Herald } from "./herald.js";
import type { Connection, Query, Reply, ReplyHead } from "./http.js";
import type { Nodes } from "./nodes.js";
import type { Growth, Relays } from "./relays.js";
import { checkConsistency } from "./rootlog.js";
import { logOf } from "./sealers.js";
import type { SealedStatement } from "./statement.js";
import { inSlices } from "./steps.js";
import type { ProvenRoot, Verifier } from "./verifier.js";

const MAX_CACHED_ROOTS = 256;
/** The first is far less than a recovery takes. */
const [LOOK_GAP_MS, LOOK_TIMEOUT_MS] = [30_000, 2000];

/** A root that is signed, and in the history that the client follows. */
export interface TrustedRoot {
  header: Header;
  checkpoint: Checkpoint;
  /** It verifies under the founding key. */
  signedRoot: Uint8Array;
}

const lastOf = (root: TrustedRoot) => root.checkpoint.size - 1;

/** Holds the longest log seen so far. Every root passes the sealers, the witnesses and that log here, in that order. */
export class Follower {
  /** The root that came with the largest checkpoint. */
  head: TrustedRoot | undefined;
  /** When the head last moved, by a clock that nobody sets. Every root that is held was sealed before. */
  private grewAt = performance.now();
  /** The newest epoch that a statement has shown. */
  private confirmed = 0;
  /** The newest epoch of anything that the caller has had, and the root log in which it was last told of a loss. */
  private given = 0;
  private toldInLog = 0;
  /** The node that sent the head. */
  private source: Connection | undefined;
  private readonly herald: Herald;
  /** When the client last learned which root log is the present one, and the request for that if it is under way. */
  private lookedAt = -Infinity;
  private looking: Promise<void> | undefined;
  private readonly byEpoch = new Map<number, TrustedRoot>();
  private readonly checks = new Set<{ verifier: Verifier; signedRoot: Uint8Array; result: Promise<ProvenRoot> }>();

  constructor(
    public verifier: Verifier,
    signedRoot: Uint8Array | undefined,
    private readonly relays: Relays | undefined,
    private readonly nodes: Nodes,
    private readonly onLoss?: (loss: Loss) => void,
  ) {
    this.herald = new Herald(nodes);
    nodes.onFailure = ({ node, error }) => {
      if (error instanceof EndedLogError || (error instanceof RefusedError && error.epoch > 0 && this.hasEnded(error.epoch))) this.tellOfHandover(node);
    };
    if (!signedRoot) return;
    // It only ties the client to its log and backs no answer, so it may be from before a witness was required.
    const { verifier: extended, ...root } = verifier.sealedRoot(signedRoot);
    this.head = root;
    this.verifier = extended;
    this.forgetLost();
    this.give(lastOf(root));
  }

  /** Notes an epoch that the caller gets or holds. If it is lost, or once it is, the caller is told. What the client takes for its own use is not given. */
  give(epoch: number): void {
    if (this.verifier.isLost(epoch)) this.report(epoch);
    else this.given = Math.max(this.given, epoch);
  }

  /** Tells of the loss of an epoch, unless the caller has been told of one since the last hand-over. */
  private report(seen: number): void {
    const [handover, log] = [this.verifier.lostBy(seen), logOf(this.verifier.lastSuccession)];
    if (!handover || this.toldInLog === log) return;
    this.toldInLog = log;
    this.onLoss?.({ base: handover.base, baseTimeMs: handover.baseTimeMs, seen });
  }

  /** Reports whether an epoch, or the version of a map, is of a root log that a hand-over has ended. */
  hasEnded(number: number): boolean {
    return logOf(number) < logOf(this.verifier.lastSuccession);
  }

  /** Throws if a node's word is of such a log. */
  refuseEnded(number: number, what: string): void {
    if (this.hasEnded(number)) throw new EndedLogError(`its ${what} is of the cluster that was lost when the registry was restored`);
  }

  /**
   * Asks a front for the latest root, unless the client has lately had one. A front keeps the replies for a named epoch
   * for minutes, and those do not show that it has been lost since. They are true without that, so a failure is no error.
   */
  lookForHandover(): Promise<void> | undefined {
    if (!this.nodes.behindFront || performance.now() - this.lookedAt < LOOK_GAP_MS) return undefined;
    const look = async (node: Connection) => {
      const { verifier } = await this.verifier.sealedRootAsync((await node.get("root", {})).base64("signed_root"));
      if (logOf(verifier.lastSuccession) > logOf(this.verifier.lastSuccession)) this.follow(verifier);
    };
    return (this.looking ??= this.nodes.race(AbortSignal.timeout(LOOK_TIMEOUT_MS), look).catch(() => undefined).finally(() => {
      [this.lookedAt, this.looking] = [performance.now(), undefined];
    }));
  }

  /** Has the node at a URL stop, if it is of the old cluster. */
  tellOfHandover(url: string): void {
    this.herald.tell(url, this.verifier.registryKey);
  }

  /** Takes up a verifier that knows of more successions. */
  private follow(verifier: Verifier): void {
    const before = this.verifier;
    this.verifier = verifier;
    if (!this.hasEnded(before.lastSuccession)) return;
    this.forgetLost();
    if (this.source) this.tellOfHandover(this.source.url);
    if (!before.isLost(this.given)) this.report(this.given);
  }

  /** Goes back to the last root that has stayed, with which a new log must be consistent. */
  private forgetLost(): void {
    const { verifier } = this;
    for (const [epoch, root] of this.byEpoch) if (verifier.isLost(lastOf(root))) this.byEpoch.delete(epoch);
    if (this.head && verifier.isLost(lastOf(this.head))) this.head = [...this.byEpoch.values()].sort((a, b) => lastOf(a) - lastOf(b)).at(-1);
    if (verifier.isLost(this.confirmed)) this.confirmed = 0;
  }

  /**
   * The oldest epoch that counts as the latest: the newest that signatures show to have come. Retired sealers
   * can sign any root for an epoch before their succession, so that one counts too.
   */
  get floor(): number {
    return Math.max((this.head?.checkpoint.size ?? 1) - 1, this.confirmed, this.verifier.lastSuccession);
  }

  /** Throws a StaleRootError unless a trusted root is of minEpoch or later, and at most maxAgeMs old. */
  checkLatest({ epoch, timeMs }: Header, minEpoch: number, maxAgeMs: number): void {
    this.refuseEnded(epoch, "root");
    if (epoch < minEpoch) throw new StaleRootError(`epoch ${epoch} is older than ${minEpoch}`);
    const seconds = (ms: number) => Math.round(ms / 1000);
    const [aheadMs, ageMs] = [timeMs - Date.now(), Math.max(Date.now() - timeMs, performance.now() - this.grewAt)];
    if (aheadMs > maxAgeMs) throw new StaleRootError(`the root of epoch ${epoch} is dated ${seconds(aheadMs)} s ahead of this device's clock, so its age is unknown`);
    if (ageMs > maxAgeMs) throw new StaleRootError(`the root of epoch ${epoch} is ${seconds(ageMs)} s old by this device's clock`);
    this.lookedAt = performance.now();
  }

  /**
   * Checks a statement, which raises the floor, and waits for no witness. It also follows the changes of
   * sealers in it: a publisher may see no root for days, and must not go on believing those that have retired.
   */
  checkStatement(signed: Uint8Array): SealedStatement {
    const statement = this.verifier.checkStatement(signed);
    this.follow(this.verifier.after(statement));
    if (!this.verifier.isLost(statement.epoch)) this.confirmed = Math.max(this.confirmed, statement.epoch);
    return statement;
  }

  /** Returns an epoch's root, from node unless it is known. It may have come with the reply to a request that named `have`. */
  async rootAt(node: Connection, epoch: number, sent?: { reply: Reply; have: number | undefined }): Promise<TrustedRoot> {
    const root = this.byEpoch.get(epoch) ?? (await (sent ? this.take(node, sent.reply, sent.have) : this.fetch(node, { epoch })));
    must(root.header.epoch === epoch, `asked for the root of epoch ${epoch}, and got that of ${root.header.epoch}`);
    return root;
  }

  /** Returns a root that was saved earlier, once node has shown that it is in the log. It may be from before a witness was required, so it backs no answer. */
  async link(node: Connection, signedRoot: Uint8Array): Promise<TrustedRoot> {
    for (;;) {
      const { lastSuccession } = this.verifier;
      try {
        return await this.adopt(node, { signedRoot, have: undefined, consistency: [], saved: true });
      } catch (error) {
        // The node may be in a later log than both roots, and only its own root brings the hand-over.
        if (!(error instanceof ForkError)) await this.fetch(node, {});
        if (!this.hasEnded(lastSuccession)) throw error;
      }
    }
  }

  /** Fetches a root from node. The caller checks that it is the one it asked for. */
  async fetch(node: Connection, query: Query): Promise<TrustedRoot> {
    const { have } = this;
    return this.take(node, await node.get("root", { ...query, have, local: 1 }), have);
  }

  /** The last epoch of the longest log seen. */
  get have(): number | undefined {
    return this.head && this.head.checkpoint.size - 1;
  }

  /** It is rootAt for a binary reply that has its signed root. */
  async rootOf(node: Connection, head: ReplyHead, have: number | undefined): Promise<TrustedRoot> {
    const root = this.byEpoch.get(head.epoch) ?? (await this.takeSigned(node, head.signedRoot, head.consistency, have));
    must(root.header.epoch === head.epoch, `the reply of epoch ${head.epoch} has the root of ${root.header.epoch}`);
    return root;
  }

  private take(node: Connection, reply: Reply, have: number | undefined): Promise<TrustedRoot> {
    return this.takeSigned(node, reply.base64("signed_root"), reply.hexList("consistency"), have);
  }

  private async takeSigned(node: Connection, signedRoot: Uint8Array, consistency: Uint8Array[], have: number | undefined): Promise<TrustedRoot> {
    if (!this.relays) return this.adopt(node, { signedRoot, have, consistency });
    // The node's proof may lead to another size than the cosigned one.
    return this.adopt(node, { signedRoot: await this.relays.cosign(node, await this.verifier.sealedRootAsync(signedRoot), this.growthFrom(node)), have, consistency: [] });
  }

  /** If node refuses, others are asked: it may be cut off from the newer checkpoint, and be the only one with the answer. */
  private growthFrom(node: Connection): Growth {
    return async (oldSize, newSize, vet) => {
      const fetch = async (from: Connection) => (await from.get("consistency", { old_size: oldSize, new_size: newSize })).hexList("consistency");
      const standIn = async (other: Connection) => {
        const proof = await fetch(other);
        try {
          vet(proof);
        } catch (cause) {
          throw new Error("its proof does not fit, which may be the root's fault", { cause });
        }
        return proof;
      };
      try {
        return await fetch(node);
      } catch (error) {
        const proof = error instanceof RefusedError ? await this.nodes.race(node.signal, standIn).catch(() => undefined) : undefined;
        if (!proof) throw error;
        return proof;
      }
    };
  }

  /** Checks a root in slices. The replies that bring the same one meanwhile share that. */
  private check(signedRoot: Uint8Array): Promise<ProvenRoot> {
    const { verifier, checks } = this;
    for (const check of checks) if (check.verifier === verifier && equal(check.signedRoot, signedRoot)) return check.result;
    const check = { verifier, signedRoot, result: inSlices(verifier.rootSteps(signedRoot)).finally(() => checks.delete(check)) };
    checks.add(check);
    return check.result;
  }

  /** No call waits for another's node. So others may move the head meanwhile, and then the root is tied to the new one. */
  private async adopt(node: Connection, offer: Offer): Promise<TrustedRoot> {
    for (;;) {
      for (const known of this.byEpoch.values()) if (equal(known.signedRoot, offer.signedRoot)) return known;
      const before = this.verifier;
      const { verifier, ...root } = await (offer.saved ? before.sealedRootAsync(offer.signedRoot) : this.check(offer.signedRoot));
      if (this.verifier !== before) continue;
      const { head } = this;
      // A hand-over says which of the client's roots the new log must have, so it is followed before they are compared.
      if (logOf(verifier.lastSuccession) > logOf(before.lastSuccession)) {
        this.follow(verifier);
        continue;
      }
      if (verifier.isLost(lastOf(root))) {
        if (offer.saved) return root; // No log leads on from it.
        throw new EndedLogError(`epoch ${lastOf(root)} was lost when the registry was restored`);
      }
      const grows = !head || root.checkpoint.size > head.checkpoint.size;
      const [older, newer] = grows ? [head, root] : [root, head];
      if (older?.checkpoint.size === newer.checkpoint.size) {
        if (!equal(older.checkpoint.hash, newer.checkpoint.hash)) throw new ForkError([newer.signedRoot, older.signedRoot]);
      } else if (older) {
        const [from, to] = [older.checkpoint, newer.checkpoint];
        const offered = grows && from.size - 1 === offer.have && offer.consistency.length > 0;
        const check = checkConsistency.bind(undefined, from, to);
        check(offered ? offer.consistency : await this.growthFrom(node)(from.size, to.size, check));
      }
      if (this.verifier !== before || (grows && this.head !== head)) continue;

      if (grows) [this.head, this.grewAt, this.source] = [root, performance.now(), offer.saved ? undefined : node];
      this.verifier = verifier;
      if (!offer.saved) this.byEpoch.set(root.header.epoch, root);
      for (const oldest of this.byEpoch.keys()) {
        if (this.byEpoch.size <= MAX_CACHED_ROOTS) break;
        this.byEpoch.delete(oldest);
      }
      return root;
    }
  }
}

/** A signed root as it arrived, with the proof from the log that ends with epoch `have` if the node sent one. */
interface Offer {
  signedRoot: Uint8Array;
  have: number | undefined;
  consistency: Uint8Array[];
  saved?: boolean;
}
