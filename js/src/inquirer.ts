// Asks nodes for the proofs that a write's own answers did not bring, and decides when to give up. The Go client has the same rules.

/// <reference types="node" />
import { onAbort } from "./abort.js";
import { concat } from "./bytes.js";
import type { Dates, Moment } from "./dates.js";
import { varint, withLength } from "./encoding.js";
import type { Connection } from "./http.js";
import { Line } from "./line.js";
import type { Nodes } from "./nodes.js";
import { isFinal, type OutcomeQuestion } from "./outcome.js";
import type { Routes } from "./primaries.js";
import type { Ticket } from "./ticket.js";
import { whenLate } from "./waiting.js";

/** The cases are looked at after each change, but no sooner than the first, and at least as often as the second. */
const [MIN_LOOK_GAP_MS, MAX_LOOK_GAP_MS] = [10, 250];
/** A case whose outcome could be proven is asked for in each epoch for this long. */
const PROVING_MS = 10_000;
/** None is asked for longer than this after its request id has ended. */
const LAST_PROVING_MS = 3 * PROVING_MS;

/** So many requests are under way at most, one for each node, each with so many questions and about so many bytes of keys, and this long for all its nodes. */
const [MAX_INQUIRIES, MAX_QUESTIONS, MAX_KEY_BYTES, INQUIRY_MS] = [32, 4096, 1 << 20, 4000];
/** What a request leaves open goes to the next holder. An entry is put off after so many requests that have proven nothing. */
const MAX_PASSES = 3;

/** A write or a transaction whose outcome is not known. */
interface Case {
  ticket: Ticket;
  /** Without a highest deadline no refusal can be proven, and it is asked for only once. */
  once: boolean;
  /** It may well have been decided. Otherwise nobody is asked before its deadline has closed. */
  likely: boolean;
  /** The last beat by which it can be judged. */
  until: number;
  asked?: Moment;
  /** How many of its entries wait for a request, or are in one. */
  busy: number;
  provableAt?: number;
  forgottenAt?: number;
  givenUp?: boolean;
  end: (lapsed: boolean) => void;
}

/** One key of a case. */
interface Entry {
  of: Case;
  index: number;
  question: OutcomeQuestion;
  /** When its case fell due. No older statement will do. */
  due: Moment;
  /** It has been in so many requests, and so many of those have proven nothing. */
  requests: number;
  passes: number;
}

/** A node's address, or behind a front a shard. */
type Destination = string | number | undefined;

const isOpen = ({ of, index, due }: Entry) => !of.givenUp && of.ticket.isOpen(index, due.epoch);

/** Reports whether an honest node could now end the case. */
const isProvable = (c: Case, now: Moment) => now.closes(c.until) || c.ticket.proven.outcome === "doomed";

function isDue(c: Case, now: Moment): boolean {
  if (c.once || !now.fresh) return true;
  if (isProvable(c, now)) return !c.asked || now.epoch > c.asked.epoch;
  return c.likely && (!c.asked || now.beat >= c.asked.beat + now.span / 2);
}

function encode(entries: Entry[]): Uint8Array {
  const questions = entries.flatMap(({ question: { key, idEpoch, fingerprint } }) => [withLength(key), varint(idEpoch), fingerprint]);
  return concat([Uint8Array.of(1), varint(entries.length), ...questions]);
}

/** Asks for the outcomes of many cases in few requests. Entries wait by the node that is to be asked, so a backlog makes requests larger and not more. */
export class Inquirer {
  private readonly cases = new Set<Case>();
  private readonly waiting = new Map<Destination, Entry[]>();
  private readonly turns = new Line(MAX_INQUIRIES);
  private timer: NodeJS.Timeout | undefined;
  private lookAt = Infinity;
  /** Looking at very many cases must leave time for all else. */
  private leastGapMs = MIN_LOOK_GAP_MS;

  constructor(
    private readonly nodes: Nodes,
    private readonly dates: Dates,
    private readonly routes: () => Routes | undefined,
    private readonly closed: AbortSignal,
  ) {
    dates.onChange = () => {
      this.wake();
    };
    closed.addEventListener("abort", dates.onChange);
  }

  /**
   * Resolves once the ticket has a final verdict, or none is to be had. It then reports whether
   * the ticket has lapsed: it can no longer be applied, even if nothing shows whether it was.
   */
  settle(ticket: Ticket, likely: boolean): Promise<boolean> {
    return new Promise((end) => {
      this.cases.add({ ticket, once: ticket.highest === 0, likely, until: ticket.highest, busy: 0, end });
      this.wake();
    });
  }

  private wake(inMs = 0): void {
    const waitMs = Math.max(inMs, this.leastGapMs);
    if (this.cases.size === 0 || performance.now() + waitMs >= this.lookAt) return;
    clearTimeout(this.timer);
    this.lookAt = performance.now() + waitMs;
    this.timer = setTimeout(() => {
      this.lookAt = Infinity;
      this.look();
    }, waitMs);
  }

  /** Takes out the cases that have ended, and asks for those that are due. */
  private look(): void {
    const [now, began, due] = [this.dates.now, performance.now(), [] as Case[]];
    let waiting = false;
    for (const c of this.cases) {
      if (now.forgets(c.ticket.idEpoch) || now.isFarBefore(c.ticket.idEpoch)) c.until = Math.min(c.until, now.beat);
      // However the requests fare, a case ends.
      if (now.forgets(c.ticket.idEpoch)) c.forgottenAt ??= began;
      if (c.givenUp || isFinal(c.ticket.proven) || this.closed.aborted || began - (c.forgottenAt ?? began) > LAST_PROVING_MS) {
        this.cases.delete(c);
        c.givenUp = true;
        c.end(!c.once && now.closes(c.until));
      } else if (c.busy === 0 && isDue(c, now)) {
        c.busy = c.ticket.keyCount;
        due.push(c);
      } else waiting ||= c.busy === 0;
    }
    this.leastGapMs = Math.max(MIN_LOOK_GAP_MS, 4 * (performance.now() - began));
    if (due.length > 0) void this.inquire(due, now);
    if (waiting) void this.dates.follow();
    this.wake(MAX_LOOK_GAP_MS);
  }

  /** Asks for cases, under a statement that is no older than the moment's. */
  private async inquire(cases: Case[], then: Moment): Promise<void> {
    // The statement may have grown old only because this program was busy, and then they need not be due.
    if (!then.fresh && (await this.dates.areComing())) {
      for (const c of cases) c.busy = 0;
      this.wake();
      return;
    }
    for (const of of cases) {
      for (let index = 0; index < of.ticket.keyCount; index++) this.enqueue({ of, index, question: of.ticket.question(index), due: then, requests: 0, passes: 0 });
    }
  }

  private shardOf({ question }: Entry): number | undefined {
    return this.routes()?.shardOf(question.key);
  }

  /** Returns the holders of an entry's shard, from the one whose turn it is. */
  private holdersFor({ question, requests }: Entry): ReturnType<Routes["holdersOf"]> {
    const holders = (!this.nodes.behindFront && this.routes()?.holdersOf(question.key)) || [];
    const turn = requests % Math.max(1, holders.length);
    return [...holders.slice(turn), ...holders.slice(0, turn)];
  }

  private enqueue(entry: Entry): void {
    const to = this.holdersFor(entry)[0]?.url ?? this.shardOf(entry);
    const queue = this.waiting.get(to);
    if (queue) queue.push(entry);
    else void this.serve(to, [entry]);
  }

  /** Asks a destination for as long as entries wait for it. */
  private async serve(to: Destination, queue: Entry[]): Promise<void> {
    this.waiting.set(to, queue);
    while (queue.length > 0) {
      await this.turns.enter(undefined);
      const batch = this.take(queue);
      if (batch.length > 0) this.passOn(batch, await this.ask(batch).then(() => false, () => true));
      this.turns.leave();
    }
    this.waiting.delete(to);
  }

  /** Takes the oldest open entries out of a queue, as many as a request holds. */
  private take(queue: Entry[]): Entry[] {
    const batch: Entry[] = [];
    let [taken, bytes] = [0, 0];
    for (const entry of queue) {
      if (batch.length === MAX_QUESTIONS || bytes >= MAX_KEY_BYTES) break;
      taken++;
      if (isOpen(entry) && !this.closed.aborted) {
        batch.push(entry);
        bytes += entry.question.key.length;
      } else this.putOff(entry);
    }
    queue.splice(0, taken);
    return batch;
  }

  /** Gives what a request has left open to the next holders. */
  private passOn(batch: Entry[], failed: boolean): void {
    // If it has failed, every node that might know has been asked, but only about the first entry's shard.
    const [first, inVain] = [this.shardOf(batch[0] as Entry), batch.every(isOpen)];
    for (const entry of batch) {
      entry.requests++;
      if (inVain) entry.passes++;
      if (isOpen(entry) && entry.passes < MAX_PASSES && !(failed && this.shardOf(entry) === first)) this.enqueue(entry);
      else this.putOff(entry);
    }
  }

  /** Ends the requests for an entry until its case is due again. */
  private putOff({ of: c, due }: Entry): void {
    if (--c.busy > 0) return;
    const [stopped, at] = [!due.fresh && !this.dates.now.fresh, performance.now()];
    c.asked = due;
    if (isProvable(c, due)) c.provableAt ??= at;
    c.givenUp ||= stopped || c.once || (c.provableAt !== undefined && (at - c.provableAt > PROVING_MS || due.forgets(c.ticket.idEpoch)));
    this.wake();
  }

  /** Resolves once a node has proven something of the batch's first entry, as of when it fell due or later. */
  private async ask(batch: Entry[]): Promise<void> {
    const over = new AbortController();
    const end = () => {
      over.abort();
    };
    const [cancel, unwatch] = [whenLate(INQUIRY_MS, end), onAbort(this.closed, end)];
    const [body, first, epoch] = [encode(batch), batch[0] as Entry, Math.max(...batch.map(({ due }) => due.epoch))];
    const attempt = async (node: Connection) => {
      const shown = this.dates.open(await node.inquire(body, epoch));
      for (const ticket of new Set(batch.map(({ of }) => of.ticket))) ticket.learn(shown);
      this.wake();
      if (isOpen(first)) throw new Error("its proof does not cover the write");
    };
    try {
      await this.nodes.ask(over.signal, attempt, [], this.holdersFor(first));
    } finally {
      cancel();
      unwatch();
    }
  }
}
