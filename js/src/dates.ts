// What a publisher knows of the registry's time. It believes only the sealers' statements, and asks for one only while it has work.

/// <reference types="node" />
import { setTimeout as sleep } from "node:timers/promises";
import { onAbort } from "./abort.js";
import { equal } from "./bytes.js";
import type { Connection } from "./http.js";
import { type Client, type Outcomes, type SealedStatement, StaleRootError } from "./index.js";
import type { OfferedProof } from "./outcome.js";
import { logStart } from "./sealers.js";
import { whenLate } from "./waiting.js";

/** A span is for how long a signature is usually good. It has at least so many beats, and lasts this long, since beats are at most two seconds apart. */
const LEAST_SPAN_BEATS = 4;
export const SPAN_MS = 8000;
/** No deadline is set more spans ahead. An appeal gets that many. */
export const MOST_SPANS = 4;
/** So many beats are assumed to have passed before a newer statement is asked for. */
const MAX_GUESSED_BEATS = 2;
/** About half the life of a request id, in a registry that is too young to show it. */
const YOUNG_ID_SPANS = 8;

/** A statement is fresh for this long. */
const FRESH_MS = 10_000;
/** How long one search for a newer statement may take. */
const POLL_MS = 3000;
/** The next statement is asked for so long before it is due. Nodes hold the request, and a longer wait would spread it to every seed. */
const LEAD_MS = 300;
/** How often the age of the statement is looked at while writes are under way. */
const KEEP_MS = 1000;
/** Nodes prove under different epochs, and each statement is to be checked once. */
const KNOWN_STATEMENTS = 4;

type Counts = Pick<SealedStatement, "epoch" | "beat" | "judgedFromBeat" | "oldestId">;

const NO_STATEMENT: Counts = { epoch: 0, beat: 0, judgedFromBeat: 0, oldestId: 0 };

/** The registry's time at one moment. */
export class Moment {
  /** As many beats as a batch has to be sealed in. */
  readonly span: number;
  readonly beatMs: number;
  /** Roots are coming. Otherwise nothing should be sent, since no proof would follow. */
  readonly fresh: boolean;

  /** The newest statement has been held for `heldMs`, and may be as old as `ageMs`. */
  constructor(private readonly newest: Counts, private readonly heldMs: number, readonly ageMs: number) {
    this.span = Math.max(LEAST_SPAN_BEATS, newest.beat - newest.judgedFromBeat);
    this.beatMs = SPAN_MS / this.span;
    this.fresh = ageMs <= FRESH_MS;
  }

  get epoch(): number {
    return this.newest.epoch;
  }

  get beat(): number {
    return this.newest.beat;
  }

  /** Returns the beat that is so many spans ahead. */
  deadline(spans: number): number {
    return this.beat + Math.min(Math.floor(this.heldMs / this.beatMs), MAX_GUESSED_BEATS) + spans * this.span;
  }

  /** A beat that no deadline of an earlier call or process is beyond. It needs a fresh statement. */
  get horizon(): number {
    return this.beat + Math.floor(this.ageMs / this.beatMs) + 1 + MAX_GUESSED_BEATS + MOST_SPANS * this.span;
  }

  /** Reports whether nodes no longer take a signature with that deadline. */
  isPast(deadline: number): boolean {
    return this.beat > deadline;
  }

  /** Reports whether nothing with that deadline can still be sealed. */
  closes(deadline: number): boolean {
    return this.newest.judgedFromBeat > deadline;
  }

  /** Reports whether a request id of that epoch has ended, so that no absence can be proven of it. */
  forgets(idEpoch: number): boolean {
    return idEpoch < this.newest.oldestId;
  }

  /** Reports whether no client of this registry can have made a request id of that epoch yet. It may be from before a restore. */
  isFarBefore(idEpoch: number): boolean {
    return this.fresh && idEpoch > this.epoch + MOST_SPANS * this.span;
  }

  /** Reports whether a request id of that epoch has used half its life. A later deadline might close only after its end. */
  isAging(idEpoch: number): boolean {
    const { epoch, oldestId } = this.newest;
    return oldestId === logStart(epoch) ? idEpoch + YOUNG_ID_SPANS * this.span < epoch : idEpoch < oldestId + Math.floor((epoch - oldestId) / 2);
  }
}

/** Keeps the newest statement. Calls that need another share one search for it. */
export class Dates {
  /** It is called after each newer statement. */
  onChange: (() => void) | undefined;
  private newest: SealedStatement | undefined;
  private known: { signed: Uint8Array; statement: SealedStatement }[] = [];
  /** When the newest came, and when nodes were last asked for a newer one. */
  private learnedAt = 0;
  private askedAt = -Infinity;
  /** How old the last statement that was seen to follow another seemed on arrival. So a wrong clock stops no write. */
  private skewMs = 0;
  /** How old a statement seems as soon as nodes have it. It rises slowly, since one that was asked for late seems older. */
  private lagMs = 0;
  private refreshing: Promise<void> | undefined;
  private following: Promise<void> | undefined;
  private calls = 0;
  private keeper: NodeJS.Timeout | undefined;

  constructor(
    private readonly client: Client,
    private readonly closed: AbortSignal,
  ) {}

  get now(): Moment {
    if (!this.newest) return new Moment(NO_STATEMENT, 0, Infinity);
    const [heldMs, datedMs] = [performance.now() - this.learnedAt, Date.now() - this.newest.timeMs];
    return new Moment(this.newest, heldMs, Math.max(heldMs, Math.min(Math.abs(datedMs), Math.abs(datedMs - this.skewMs))));
  }

  /** Returns what a node's proof shows, or nothing if it is empty. It throws if the proof is false, or from retired sealers. */
  open({ statement, proof }: OfferedProof): Outcomes | undefined {
    return proof.length > 0 ? this.take(statement, true).checkOutcomes(proof) : undefined;
  }

  /** Resolves once the statement is recent enough to sign by, or no seed has shown a fresh one. It rejects if there has never been any. */
  async refresh(): Promise<void> {
    this.closed.throwIfAborted();
    const { fresh, beatMs } = this.now;
    if (fresh && performance.now() - this.askedAt < MAX_GUESSED_BEATS * beatMs) return;
    await (this.refreshing ??= this.seekFresh().finally(() => (this.refreshing = undefined)));
  }

  /** Reports whether roots are coming, and asks the seeds unless that is known. */
  async areComing(): Promise<boolean> {
    if (!this.now.fresh) await this.refresh().catch(() => undefined);
    return this.now.fresh;
  }

  /** Asks for the next statement once that is due, and resolves when it has come or the search has failed. */
  follow(): Promise<void> {
    return (this.following ??= this.seekNext().catch(() => undefined).finally(() => (this.following = undefined)));
  }

  /** Keeps the statement recent until some work ends, since a write is signed only when its turn on the link comes. */
  async during<T>(work: () => Promise<T>): Promise<T> {
    if (this.calls++ === 0) this.keeper = setInterval(() => void this.refresh().catch(() => undefined), KEEP_MS);
    try {
      return await work();
    } finally {
      if (--this.calls === 0) clearInterval(this.keeper);
    }
  }

  private async seekFresh(): Promise<void> {
    try {
      await this.poll(0);
    } catch (error) {
      if (!this.newest) throw error;
    }
    // It may seem old only because this device's clock is wrong. The next one shows that.
    if (!this.now.fresh) await this.follow();
  }

  private async seekNext(): Promise<void> {
    const { epoch, beatMs, ageMs } = this.now;
    const outMs = Math.max(ageMs, Date.now() - (this.newest?.timeMs ?? 0) - this.lagMs);
    // A call may be waiting for nothing else, so this must keep the program running.
    await sleep(Math.max(0, beatMs - LEAD_MS - outMs), undefined, { signal: this.closed });
    if (this.now.epoch === epoch) await this.poll(epoch + 1);
  }

  private async poll(minEpoch: number): Promise<void> {
    const ask = async (node: Connection) => {
      const reply = await node.get("statement", { min_epoch: minEpoch || undefined, local: 1 });
      const { epoch } = this.take(reply.base64("statement"), minEpoch > 0);
      // A node that is cut off goes on serving its last, so others are asked too.
      if (epoch < minEpoch || !this.now.fresh) throw new Error("its newest statement is old");
    };
    this.closed.throwIfAborted();
    const over = new AbortController();
    const end = () => {
      over.abort(this.closed.reason);
    };
    const [cancel, unwatch] = [this.newest && whenLate(POLL_MS, end), onAbort(this.closed, end)];
    try {
      await this.client.nodes.race(over.signal, ask);
    } finally {
      cancel?.();
      unwatch();
      this.askedAt = performance.now();
    }
  }

  /**
   * Checks a statement, and keeps it if it is the newest. Only one that was `awaited` can correct the clock:
   * when roots have stopped, the seeds may still have statements of different epochs.
   */
  private take(signed: Uint8Array, awaited: boolean): SealedStatement {
    const known = this.known.find((each) => equal(each.signed, signed));
    const [statement, last, at] = [known?.statement ?? this.client.log.checkStatement(signed), this.newest, performance.now()];
    this.client.log.refuseEnded(statement.epoch, "statement");
    // Retired sealers can sign anything for an epoch of theirs.
    if (statement.epoch < this.client.verifier.lastSuccession) throw new StaleRootError(`the statement of epoch ${statement.epoch} is from sealers that have retired`);
    if (known) return statement;
    this.known = [{ signed, statement }, ...this.known.slice(0, KNOWN_STATEMENTS - 1)];
    if (last && statement.epoch <= last.epoch) return statement;
    if (last && awaited && Math.max(at - this.askedAt, Math.abs(statement.timeMs - last.timeMs)) <= FRESH_MS) {
      this.skewMs = Date.now() - statement.timeMs;
      this.lagMs = this.skewMs - this.lagMs > SPAN_MS / 2 ? this.skewMs : Math.min(this.skewMs, this.lagMs + LEAD_MS / 2);
    }
    [this.newest, this.learnedAt, this.askedAt] = [statement, at, at];
    this.onChange?.();
    return statement;
  }
}
