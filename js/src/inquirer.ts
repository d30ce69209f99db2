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

/** So many requests are under way at most, each with so many questions and about so many bytes of keys, and this long for all its nodes. */
const [MAX_INQUIRIES, MAX_QUESTIONS, MAX_KEY_BYTES, INQUIRY_MS] = [8, 4096, 1 << 20, 4000];
/** The first pass asks each primary about all its shards. Each later one asks about what is left, shard by shard, starting at the next holder. */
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
  busy?: boolean;
  provableAt?: number;
  givenUp?: boolean;
  end: (lapsed: boolean) => void;
}

/** One key of a case. */
interface Entry {
  ticket: Ticket;
  index: number;
  question: OutcomeQuestion;
  shard: number | undefined;
}

/** The entries of one request, and the holders of the first. */
interface Batch {
  holders: ReturnType<Routes["holdersOf"]>;
  entries: Entry[];
  bytes: number;
}

/** Reports whether an honest node could now end the case. */
const isProvable = (c: Case, now: Moment) => now.closes(c.until) || c.ticket.proven.outcome === "doomed";

function isDue(c: Case, now: Moment): boolean {
  if (c.once || !now.fresh) return true;
  if (isProvable(c, now)) return !c.asked || now.epoch > c.asked.epoch;
  return c.likely && (!c.asked || now.beat >= c.asked.beat + now.span / 2);
}

function encode({ entries }: Batch): Uint8Array {
  const questions = entries.flatMap(({ question: { key, idEpoch, fingerprint } }) => [withLength(key), varint(idEpoch), fingerprint]);
  return concat([Uint8Array.of(1), varint(entries.length), ...questions]);
}

/** Asks for the outcomes of many cases in few requests. */
export class Inquirer {
  private readonly cases = new Set<Case>();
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
      this.cases.add({ ticket, once: ticket.highest === 0, likely, until: ticket.highest, end });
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
      if (c.givenUp || isFinal(c.ticket.proven) || this.closed.aborted) {
        this.cases.delete(c);
        c.end(!c.once && now.closes(c.until));
      } else if (!c.busy) {
        c.busy = isDue(c, now);
        if (c.busy) due.push(c);
        else waiting = true;
      }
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
      for (const c of cases) c.busy = false;
      this.wake();
      return;
    }
    const routes = this.routes();
    let entries = cases.flatMap(({ ticket }) => Array.from({ length: ticket.keyCount }, (_, index): Entry => {
      const question = ticket.question(index);
      return { ticket, index, question, shard: routes?.shardOf(question.key) };
    }));
    for (let pass = 0; pass < MAX_PASSES && entries.length > 0; pass++) {
      const batches = this.divide(entries.filter(({ ticket, index }) => ticket.isOpen(index, then.epoch)), pass, routes);
      // If a request fails, every node that might know has been asked, but only about the first entry's shard.
      const left = batches.map((batch) => this.ask(batch, then.epoch).then(() => batch.entries, () => batch.entries.filter(({ shard }) => shard !== batch.entries[0]?.shard)));
      entries = (await Promise.all(left)).flat();
    }
    const [stopped, at] = [!then.fresh && !this.dates.now.fresh, performance.now()];
    for (const c of cases) {
      [c.asked, c.busy] = [then, false];
      if (isProvable(c, then)) c.provableAt ??= at;
      c.givenUp = stopped || c.once || (c.provableAt !== undefined && (at - c.provableAt > PROVING_MS || then.forgets(c.ticket.idEpoch)));
    }
    this.wake();
  }

  private divide(entries: Entry[], pass: number, routes: Routes | undefined): Batch[] {
    const [batches, filling] = [[] as Batch[], new Map<unknown, Batch>()];
    for (const entry of entries) {
      const holders = (!this.nodes.behindFront && routes?.holdersOf(entry.question.key)) || [];
      const destination = (pass === 0 ? holders[0]?.url : undefined) ?? entry.shard;
      let batch = filling.get(destination);
      if (!batch || batch.entries.length === MAX_QUESTIONS || batch.bytes >= MAX_KEY_BYTES) {
        const turn = pass % Math.max(1, holders.length);
        batch = { holders: [...holders.slice(turn), ...holders.slice(0, turn)], entries: [], bytes: 0 };
        filling.set(destination, batch);
        batches.push(batch);
      }
      batch.entries.push(entry);
      batch.bytes += entry.question.key.length;
    }
    return batches;
  }

  /** Resolves once a node has proven something of the batch's first entry, at that epoch or later. */
  private async ask(batch: Batch, epoch: number): Promise<void> {
    await this.turns.enter(this.closed);
    const over = new AbortController();
    const end = () => {
      over.abort();
    };
    const [cancel, unwatch] = [whenLate(INQUIRY_MS, end), onAbort(this.closed, end)];
    const [body, first] = [encode(batch), batch.entries[0] as Entry];
    const attempt = async (node: Connection) => {
      const shown = this.dates.open(await node.inquire(body, epoch));
      for (const ticket of new Set(batch.entries.map((entry) => entry.ticket))) ticket.learn(shown);
      this.wake();
      if (first.ticket.isOpen(first.index, epoch)) throw new Error("its proof does not cover the write");
    };
    try {
      await this.nodes.ask(over.signal, attempt, [], batch.holders);
    } finally {
      cancel();
      unwatch();
      this.turns.leave();
    }
  }
}
