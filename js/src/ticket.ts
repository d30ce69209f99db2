// The request id of a write or a transaction, the deadlines of its signatures, and what is proven of it.
//
// A refusal can be proven only once the highest deadline has closed. So a write gets a later one only
// while there is hope, and one whose shard is down is refused as early as can be. The Go client does the same.

/// <reference types="node" />
import { randomBytes } from "node:crypto";
import { copy, fromHex } from "./bytes.js";
import { type Moment, MOST_SPANS } from "./dates.js";
import { FINGERPRINT_BYTES } from "./idtable.js";
import { betterVerdict, isFinal, type OutcomeQuestion, type Outcomes, type OutcomeVerdict, txnVerdict, UNPROVEN } from "./outcome.js";
import { type Content, digestOf, type Id, SHORT_BYTES, type Signed, type Signer, type Statement } from "./signing.js";
import { claims, UNCONFIRMED, type Verdict } from "./verdict.js";

/** An id is its epoch and nonce, and then its highest deadline. Those of releases that set no deadline end before that. */
const ID = /^(0000[0-9a-f]{12})([0-9a-f]{32})(0000[0-9a-f]{12})?$/;

const hex64 = (n: number) => n.toString(16).padStart(16, "0");

/** Throws unless `retryOf` is left out or can be the id of a result. */
export function checkRetryOf(retryOf: string | undefined): void {
  if (retryOf !== undefined && !ID.test(retryOf)) throw new RangeError("retryOf takes the id of an earlier result");
}

/** One write or transaction, from its first signature to its result. */
export class Ticket {
  /** What the proofs so far show of the whole. */
  proven = UNPROVEN;
  /** Its id is bound to another credential, so it can be asked for, and not signed. */
  readonly foreign: boolean = false;
  /** No deadline is raised any more, so the highest is known and an absence can be final. */
  frozen = false;
  /** That of its next signature. No earlier one of this call is higher. */
  deadline = 0;
  /** How many of its deadlines proved too near. */
  expiries = 0;

  private id: Id;
  /** It is made for the first signature or question. */
  private digest: Uint8Array | undefined;
  /** The highest deadline of earlier calls. */
  private earlier = 0;
  /** Until this is cleared, `earlier` is only the caller's word, which may be of an older attempt than its last. */
  private repeats = false;
  /** Some node may hold a signature. */
  private sent = false;
  /** How many signatures are on their way, and may yet turn out not to have left. */
  private leaving = 0;
  /** For each key, in a transaction. */
  private readonly verdicts: OutcomeVerdict[] | undefined;

  /** A transaction's `content` has any one of its parts. */
  constructor(
    private readonly signer: Signer,
    readonly content: Content,
    readonly retryOf?: string,
  ) {
    this.verdicts = content.part?.operations.map(() => UNPROVEN);
    if (retryOf === undefined) {
      this.id = signer.newId(0);
      return;
    }
    const [, epoch = "", nonce = "", deadline = "0"] = ID.exec(retryOf) ?? [];
    [this.earlier, this.sent, this.repeats] = [parseInt(deadline, 16), true, true];
    // An id that has lost its deadline on the way is still bound, or the write could be applied under both.
    const owned = signer.owns(fromHex(nonce));
    this.id = { epoch: parseInt(epoch, 16), nonce: fromHex(nonce), bound: owned || this.earlier > 0 };
    this.foreign = this.earlier > 0 && !owned;
  }

  /** Some signature may have been applied, or may yet be. The id then stays: a dishonest primary could apply one copy under each. */
  get live(): boolean {
    return this.sent || this.leaving > 0;
  }

  get idEpoch(): number {
    return this.id.epoch;
  }

  /** A deadline that no signature is beyond, or 0 if none is known. Anyone may sign an id that is not bound. */
  get highest(): number {
    return this.frozen && this.id.bound && !this.repeats ? Math.max(this.deadline, this.earlier) : 0;
  }

  /** The id that a result has. Once that is decided, no deadline matters, and a retry gives the id back as it came. */
  get publicId(): string {
    if (this.retryOf !== undefined && this.decision) return this.retryOf;
    const { epoch, nonce, bound } = this.id;
    return hex64(epoch) + Buffer.from(nonce).toString("hex") + (bound ? hex64(Math.max(this.deadline, this.earlier)) : "");
  }

  /** What a proof has shown that ends the attempts. That is a failed condition even if an earlier one may yet be found. */
  get decision(): Verdict | undefined {
    const { outcome, epoch } = this.proven;
    if (outcome === "sealed" || outcome === "superseded") return { outcome, epoch };
    return outcome === "condition_failed" || outcome === "doomed" ? { outcome: "refused", reason: "condition_failed", epoch } : undefined;
  }

  get keyCount(): number {
    return this.verdicts?.length ?? 1;
  }

  /** Gives it its first deadline, which runs from now even if no primary can be reached. It takes a fresh moment. */
  begin(now: Moment): void {
    if (this.deadline === 0) this.deadline = now.deadline(1);
    this.pin(now);
  }

  /** Moves the deadline at least so many spans ahead, unless the id would end before that could close. */
  extend(now: Moment, spans: number): void {
    if (this.frozen || (this.live && now.isAging(this.id.epoch))) return;
    this.deadline = Math.max(this.deadline, now.deadline(Math.min(Math.max(spans, 2 ** this.expiries), MOST_SPANS)));
  }

  /** Gives it an id of the newest epoch, unless a node may have seen its present one. */
  redate({ epoch }: Moment): void {
    if (this.live || this.id.epoch === epoch) return;
    // With the old nonce, a node that got other writes of its old group could rebuild its proof, and apply it under both ids.
    if (this.digest) [this.id, this.digest] = [this.signer.newId(epoch), undefined];
    else this.id.epoch = epoch;
  }

  /** Returns what is to be signed, of the whole or of a part. Its attempt counts as sent until `arrive` says otherwise. */
  leave(now: Moment, { key, value, condition, part }: Content): Statement {
    this.redate(now);
    this.leaving++;
    const { epoch, nonce, bound } = this.id;
    return { epoch, nonce, bound, key, value, condition, part, digest: this.digested() };
  }

  /** Takes the end of one attempt that `leave` began. */
  arrive(mayHaveLeft: boolean): void {
    this.leaving--;
    this.sent ||= mayHaveLeft;
  }

  /** Ends its signing. */
  freeze(now: Moment): void {
    this.pin(now);
    this.frozen = true;
  }

  /** Returns the question about the key with that index. */
  question(index: number): OutcomeQuestion {
    const key = this.content.part?.operations[index]?.key ?? this.content.key;
    return { key, fingerprint: copy(this.digested(), 0, FINGERPRINT_BYTES), idEpoch: this.id.epoch, deadline: this.highest };
  }

  /** Reports whether a proof of that epoch could add to what is known of a key. */
  isOpen(index: number, epoch: number): boolean {
    const known = this.verdicts?.[index] ?? this.proven;
    return !isFinal(this.proven) && !isFinal(known) && (known.outcome === "unproven" || known.epoch < epoch);
  }

  /** Adds what a proof shows. */
  learn(shown: Outcomes | undefined): void {
    if (!shown || isFinal(this.proven)) return;
    const { verdicts, content: { part } } = this;
    if (!verdicts || !part) {
      this.proven = betterVerdict(this.proven, shown.verdict(this.question(0)));
      return;
    }
    for (const [i, known] of verdicts.entries()) verdicts[i] = betterVerdict(known, shown.verdict(this.question(i)));
    this.proven = txnVerdict(verdicts, part.operations.map(({ condition }) => condition !== undefined));
  }

  /** Returns a node's answer as it counts. One that claims a decision is worth only what its proof shows. */
  weigh(answer: Verdict, open: () => Outcomes | undefined): Verdict {
    if (!claims(answer)) return answer;
    this.learn(open());
    return this.decision ?? UNCONFIRMED;
  }

  /** Makes `earlier` cover every attempt that was made before this call, as soon as a fresh statement allows. */
  private pin(now: Moment): void {
    if (this.repeats && now.fresh) [this.earlier, this.repeats] = [Math.max(this.earlier, now.horizon), false];
  }

  private digested(): Uint8Array {
    return (this.digest ??= digestOf(this.id, this.content));
  }
}

/** A write, or one part of a transaction, that is to be sent. */
export interface Item {
  ticket: Ticket;
  content: Content;
}

/** Signs items that are about to leave, with one signature for each deadline. Each then needs its `arrive`. */
export function signAll(signer: Signer, items: readonly Item[], now: Moment): Signed[] {
  const [groups, signed] = [new Map<number, number[]>(), new Array<Signed>(items.length)];
  for (const [i, { ticket }] of items.entries()) (groups.get(ticket.deadline) ?? groups.set(ticket.deadline, []).get(ticket.deadline))?.push(i);
  for (const [deadline, places] of groups) {
    const statements = places.map((i) => items[i] as Item).map(({ ticket, content }) => ticket.leave(now, content));
    for (const each of signer.sign(statements, randomBytes(SHORT_BYTES), deadline)) signed[places[each.index] as number] = each;
  }
  return signed;
}
