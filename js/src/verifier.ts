import { base64 } from "@scure/base";
import type { AskedRange, Checkpoint, Handover, Header, HeldRecord, KeyAnswer, Part, RangeAnswer, RangeQuestion } from "./answers.js";
import { below, type BytesOrText, equal, hash, HASH_BYTES, isBytes, MAX_KEY_BYTES, toBytes, toHex } from "./bytes.js";
import { decodeG1, loadCurve } from "./curve.js";
import { Reader } from "./encoding.js";
import { must, VerificationError } from "./errors.js";
import { checkEpoch, hiddenBy, type History, historyOf, type Kept, type KeptPrefix, parseKept } from "./history.js";
import { checkParts } from "./many.js";
import { parseList, parseOptions } from "./options.js";
import { readChanges, readKeyProof, readShardProof } from "./proof.js";
import { checkDiff, RangeScan } from "./range.js";
import { decodeReceipt } from "./receipt.js";
import { readSignedRoot, Witnesses, type WitnessPolicy } from "./rootlog.js";
import { type Move, Scheme } from "./scheme.js";
import { Lineage, LOG_EPOCHS, logStart, readSealers, readSuccessions } from "./sealers.js";
import { SealedStatement } from "./statement.js";
import { atOnce, inSlices, type Steps } from "./steps.js";

const MAX_REGISTRY_KEY_BYTES = 2 << 20;

/** What a signed root shows. */
export interface SignedRoot {
  header: Header;
  checkpoint: Checkpoint;
  /** A hand-over that the verifier knows has undone its epoch. */
  lost: boolean;
  /** The verifier, extended by any changes of sealers that the signed root carried. Use it from now on. */
  verifier: Verifier;
}

/** @internal A checked root, with bytes that verify under the founding key. */
export type ProvenRoot = SignedRoot & { signedRoot: Uint8Array };

/** What a receipt shows. The receipt chose its own question, so show that with the answer. */
export type ReceiptAnswer = (({ kind: "key" } & KeyAnswer) | ({ kind: "range"; history?: History } & RangeAnswer) | { kind: "keys"; answers: KeyAnswer[] }) & {
  root: Uint8Array;
  /** Undefined if the caller supplied the root. */
  header: Header | undefined;
  /** It was true, but a hand-over that the verifier knows has undone its epoch. */
  lost: boolean;
};

/** A root, and a shard's proof under it. */
export interface ShardProof {
  root: Uint8Array;
  proof: Uint8Array;
}

/**
 * Checks proofs for one registry. It is immutable, and uses no network or clock.
 * Each check returns what the proof shows, or throws a VerificationError.
 */
export class Verifier {
  /** @internal */
  readonly scheme: Scheme;
  /** @internal */
  readonly witnesses: Witnesses;
  /** @internal */
  readonly kept: readonly Kept[];

  private constructor(
    scheme: Scheme,
    private readonly lineage: Lineage,
    witnesses: Witnesses,
    kept: readonly Kept[],
  ) {
    this.scheme = scheme;
    this.witnesses = witnesses;
    this.kept = kept;
  }

  /** Checks and loads a registry key, given as bytes or as the base64 of a client config's `registry_key`. It trusts `history` as it does the key. */
  static async create(registryKey: Uint8Array | string, witnesses?: WitnessPolicy, history?: readonly KeptPrefix[]): Promise<Verifier> {
    const bytes = typeof registryKey === "string" ? base64.decode(registryKey) : toBytes(registryKey);
    const policy = new Witnesses(witnesses);
    const r = new Reader(bytes, MAX_REGISTRY_KEY_BYTES);
    r.magic("shardroot key 1\n");
    await loadCurve();
    const scheme = await inSlices(Scheme.read(r));
    const founders = readSealers(r);
    const lineage = await inSlices(new Lineage(r.since(0), founders).extend(readSuccessions(r)));
    r.end();
    return new Verifier(scheme, lineage, policy, parseKept(history));
  }

  /** The registry key, with every change of sealers that this verifier knows. */
  get registryKey(): Uint8Array {
    return this.lineage.encode();
  }

  /** Names the registry key in hex. It stays the same when sealers change. */
  get fingerprint(): string {
    return toHex(hash(this.lineage.founding));
  }

  /** @internal The first epoch of the last sealers that it knows. */
  get lastSuccession(): number {
    return this.lineage.lastEpoch;
  }

  /** Reports whether a hand-over that this verifier knows has declared an epoch lost. The writes that were acknowledged with it are undone. */
  isLost(epoch: number): boolean {
    return this.lostBy(checkEpoch(epoch)) !== undefined;
  }

  /** @internal */
  lostBy(epoch: number): Handover | undefined {
    return this.lineage.lostBy(epoch);
  }

  /** @internal Returns the first epoch after another that is not lost. */
  firstAfter(epoch: number): number {
    let next = epoch + 1;
    while (this.lostBy(next)) next = logStart(next + LOG_EPOCHS);
    return next;
  }

  /** @internal Reports whether the state of one epoch is known to have led to that of another. */
  readonly precedes = (earlier: number, later: number): boolean => this.lineage.precedes(earlier, later);

  /** Checks a signed statement. An old one stays validly signed, so only its time shows whether there may be a newer one. */
  checkStatement(statement: Uint8Array): SealedStatement {
    return new SealedStatement(this.scheme.id, this.lineage, statement);
  }

  /** @internal Returns this verifier with the changes of sealers in a statement that it has checked. */
  after({ lineage }: SealedStatement): Verifier {
    return this.following(lineage);
  }

  private following(lineage: Lineage): Verifier {
    return lineage === this.lineage ? this : new Verifier(this.scheme, lineage, this.witnesses, this.kept);
  }

  /** Checks a record or absence proof for key under root. */
  checkKey(root: Uint8Array, key: BytesOrText, proof: Uint8Array): KeyAnswer {
    return atOnce(this.keySteps(root, key, proof));
  }

  /** @internal */
  *keySteps(root: Uint8Array, key: BytesOrText, proof: Uint8Array): Steps<KeyAnswer> {
    const { claim, answer } = readKeyProof(this.scheme, toBytes(key), proof);
    yield* this.scheme.checkClaims(decodeG1(root), [claim]);
    return answer;
  }

  /** Checks parts that together are about each of keys once, and returns the answers in the order of keys. */
  checkMany(root: Uint8Array, keys: readonly BytesOrText[], parts: readonly Part[]): KeyAnswer[] {
    return atOnce(this.manySteps(root, keys, parts));
  }

  private *manySteps(root: Uint8Array, keys: readonly BytesOrText[], parts: readonly Part[]): Steps<KeyAnswer[]> {
    const asked = parseList("the keys", keys).map(toBytes);
    const answers = yield* checkParts(this.scheme, decodeG1(root), asked, parts);
    must(answers.size === asked.length, `${asked.length - answers.size} of the keys have no proof`);
    return asked.map((_, i) => answers.get(i)?.answer as KeyAnswer);
  }

  /** Checks a whole range proof: one that ends complete or at the question's limit. */
  checkRange(root: Uint8Array, question: AskedRange, segments: readonly Uint8Array[]): RangeAnswer {
    return atOnce(this.wholeScan(root, question, segments)).answer;
  }

  private *wholeScan(root: Uint8Array, question: AskedRange, segments: readonly Uint8Array[]): Steps<RangeScan> {
    const scan = new RangeScan(this.scheme, question);
    const point = decodeG1(root);
    for (const segment of parseList("the segments", segments)) yield* scan.add(point, segment);
    must(scan.rest === undefined, "the range proof stops early");
    return scan;
  }

  /** Checks one segment of a range proof, which may stop early. */
  checkSegment(root: Uint8Array, question: AskedRange, segment: Uint8Array): RangeAnswer {
    const scan = new RangeScan(this.scheme, question);
    atOnce(scan.add(decodeG1(root), segment));
    return scan.answer;
  }

  /** Checks that a shard has the same range and records under two roots. */
  checkUnchanged(shard: number, older: ShardProof, newer: ShardProof): void {
    atOnce(this.checkMoves(shard, older, newer, []));
  }

  /** Checks a proof of changes, and returns the slots of the only pages of a shard that differ between two roots. */
  checkChanges(shard: number, olderRoot: Uint8Array, newerRoot: Uint8Array, proof: Uint8Array): number[] {
    return atOnce(this.provenMoves(shard, olderRoot, newerRoot, proof)).map((move) => move.slot);
  }

  /** @internal It is checkChanges, with how far each slot moved. */
  *provenMoves(shard: number, olderRoot: Uint8Array, newerRoot: Uint8Array, proof: Uint8Array): Steps<Move[]> {
    const { older, newer, moves } = readChanges(this.scheme, proof);
    yield* this.checkMoves(shard, { root: olderRoot, proof: older }, { root: newerRoot, proof: newer }, moves);
    return moves;
  }

  private checkMoves(shard: number, older: ShardProof, newer: ShardProof, moves: readonly Move[]): Steps<void> {
    const read = ({ root, proof }: ShardProof) => ({ root: decodeG1(root), ...readShardProof(this.scheme, proof) });
    return this.scheme.checkMoves(shard, read(older), read(newer), moves);
  }

  /** Checks a diff of spans for a caller who holds their earlier records, and returns an answer for each span that it reaches. */
  checkDiff(root: Uint8Array, spans: readonly { start: BytesOrText; end: BytesOrText }[], held: readonly HeldRecord[], keysOnly: boolean, diff: Uint8Array): RangeAnswer[] {
    parseOptions({ keysOnly }, { keysOnly: "boolean!" });
    const bounds = parseList("the spans", spans).map(({ start, end }) => ({ lo: toBytes(start), hi: toBytes(end) }));
    must(bounds.every(({ lo }, i) => i === 0 || !below(lo, bounds[i - 1]?.hi ?? lo)), "the spans of a diff are out of order");
    const records = parseList("the held records", held).map(({ key, valueHash }) => {
      // A leaf has one reading only if its hash has this length.
      must(isBytes(valueHash) && valueHash.length === HASH_BYTES, "a held record's value hash is not 32 bytes");
      const record = { key: toBytes(key), valueHash: toBytes(valueHash) };
      must(record.key.length <= MAX_KEY_BYTES, "a held record's key is too long");
      return record;
    });
    return atOnce(checkDiff(this.scheme, decodeG1(root), bounds, records, keysOnly, diff)).map((scan) => scan.answer);
  }

  /** Checks a signed root. It stays valid for ever, so compare its epoch or time with what you asked for. */
  checkSignedRoot(signedRoot: Uint8Array): SignedRoot {
    const { header, checkpoint, lost, verifier } = atOnce(this.rootSteps(signedRoot));
    return { header, checkpoint, lost, verifier };
  }

  /** @internal It is checkSignedRoot, with the bytes to keep. */
  *rootSteps(signedRoot: Uint8Array, witnesses = this.witnesses): Steps<ProvenRoot> {
    const { lineage, ...root } = yield* readSignedRoot(this.scheme.id, this.lineage, witnesses, signedRoot);
    return { ...root, verifier: this.following(lineage) };
  }

  /** @internal It checks the sealers' signatures alone. */
  sealedRoot(signedRoot: Uint8Array): ProvenRoot {
    return atOnce(this.rootSteps(signedRoot, new Witnesses()));
  }

  /** @internal It is sealedRoot that lets the page go on meanwhile. */
  sealedRootAsync(signedRoot: Uint8Array): Promise<ProvenRoot> {
    return inSlices(this.rootSteps(signedRoot, new Witnesses()));
  }

  /**
   * Checks a saved receipt against root if one is given, and otherwise against the signed root inside it.
   * A listing of a kept prefix also needs that root's epoch, unless the receipt has a signature of the same root.
   */
  checkReceipt(receipt: Uint8Array, root?: Uint8Array, epoch?: number): ReceiptAnswer {
    return atOnce(this.receiptSteps(receipt, root, epoch));
  }

  /** It is checkReceipt that lets the page go on meanwhile. Use it for a receipt of many keys or records. */
  checkReceiptAsync(receipt: Uint8Array, root?: Uint8Array, epoch?: number): Promise<ReceiptAnswer> {
    // The caller may change its arrays while the check pauses.
    const [ownReceipt, ownRoot] = [receipt, root].map((bytes) => (isBytes(bytes) ? new Uint8Array(bytes) : bytes));
    return inSlices(this.receiptSteps(ownReceipt as Uint8Array, ownRoot, epoch));
  }

  private *receiptSteps(receipt: Uint8Array, root?: Uint8Array, epoch?: number): Steps<ReceiptAnswer> {
    if (epoch !== undefined && root === undefined) throw new RangeError("an epoch needs its root");
    const { signedRoot, ...saved } = decodeReceipt(receipt);
    let signed: SignedRoot | undefined;
    if (root === undefined) {
      must(signedRoot.length > 0, "the receipt holds no signed root, so checking it needs a root");
      signed = yield* this.rootSteps(signedRoot);
      root = signed.header.root;
    }
    const basis = { root, header: signed?.header, lost: signed?.lost ?? false };
    if ("keys" in saved) return { kind: "keys", answers: yield* this.manySteps(root, saved.keys, saved.parts), ...basis };
    const { question, proofs } = saved;
    if (!(question instanceof Uint8Array)) {
      if (epoch === undefined) signed ??= this.signatureOf(root, signedRoot);
      epoch = epoch === undefined ? signed?.header.epoch : checkEpoch(epoch);
      const answer = yield* this.checkListing(root, epoch, question, proofs);
      const history = epoch !== undefined && historyOf(this.kept, answer, epoch, (signed?.verifier ?? this).precedes);
      return { kind: "range", ...answer, ...(history && { history }), ...basis };
    }
    must(proofs.length === 1 && proofs[0] !== undefined, "a receipt for a key holds exactly one proof");
    return { kind: "key", ...(yield* this.keySteps(root, question, proofs[0])), ...basis };
  }

  /** Returns what signedRoot shows, if it is a good signature of root. */
  private signatureOf(root: Uint8Array, signedRoot: Uint8Array): SignedRoot | undefined {
    try {
      const signed = this.sealedRoot(signedRoot);
      return equal(signed.header.root, root) ? signed : undefined;
    } catch (error) {
      if (error instanceof VerificationError) return undefined;
      throw error;
    }
  }

  /**
   * The bounds, the epoch and the verifier's own prefixes decide what is left out. Anybody can edit a
   * receipt's `hideVersions`, so that only tells how the segments were cut, and what counted toward the limit.
   */
  private *checkListing(root: Uint8Array, epoch: number | undefined, saved: RangeQuestion, segments: readonly Uint8Array[]): Steps<RangeAnswer> {
    const hidden = hiddenBy(this.kept, saved, epoch).map(({ prefix }) => prefix.slice());
    const known = (prefix: Uint8Array) => hidden.some((own) => equal(own, prefix));
    must(saved.hideVersions?.every(known) ?? true, "the receipt leaves out versions that it asks for, or under a prefix that is not known to have been kept");
    const scan = yield* this.wholeScan(root, saved, segments);
    scan.dropVersions(hidden);
    must(epoch !== undefined || !scan.hid, "the receipt has no signature of this root, so give the root's epoch too: that decides whether its records with a zero byte are versions");
    return scan.answer;
  }
}
