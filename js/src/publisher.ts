/**
 * Signs and writes records, from Node.js.
 *
 * @packageDocumentation
 */

/// <reference types="node" />
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { type BytesOrText, MAX_VALUE_BYTES, toBytes } from "./bytes.js";
import { parseConfig, type PublisherConfig } from "./config.js";
import { Courier } from "./courier.js";
import { Dates } from "./dates.js";
import { type DeletedRange, DeleteError, deleteRange, DeleteStoppedError, type Deletion } from "./deletion.js";
import { Client, type ClientOptions, NoAnswerError, RefusedError, StaleRootError, VerificationError } from "./index.js";
import { isLargePart, type Large, LargeTurns } from "./large.js";
import { Line } from "./line.js";
import { type Kinds, parseList, parseOptions } from "./options.js";
import { type Commit, culpritOf, type Pending, pendingOf, verdictOf } from "./pending.js";
import { Connections, type Routes } from "./primaries.js";
import { Rights } from "./rights.js";
import { type Content, MAX_GROUP_WRITES, type Operation, Signer, sizeOf } from "./signing.js";
import { checkRetryOf, Ticket } from "./ticket.js";
import { type Check, keyAndCondition, operationsOf, partsOf } from "./transaction.js";
import type { Verdict } from "./verdict.js";

const DEFAULT_PATIENCE_MS = 10_000;
/** The pause before nodes that are away or starting are asked again for a first root. */
const START_PAUSE_MS = 500;
/** A group takes no further write once it has this many bytes. */
const GROUP_BYTES = 4 << 20;
/** How many groups of one call are under way at once. */
const GROUPS_AT_ONCE = 8;
/**
 * Only so many transactions, and about so many bytes of their parts, await their first answer. A shard tries a
 * part for only a few epochs, so parts that left long queues at different times would never meet.
 */
const [TXNS_AT_ONCE, TXN_BYTES_AT_ONCE] = [4096, 4 << 20];
/** Every node takes a transaction whose keys come to this much, counted once for each of its shards. */
const NARROW_TXN_BYTES = 4 << 20;
/** The refusals of a node that is starting or busy. */
const PASSING = /^(recovering|overloaded|unavailable)$/;

const FOREIGN_ID: Verdict = { outcome: "refused", reason: "forbidden", detail: "another credential made that request id, and only it can send the write again" };

export type { Check, DeletedRange, Deletion, PublisherConfig };
export { DeleteError, DeleteStoppedError };

/** `onLoss` is also told if a restore has undone a write that this publisher has reported. */
export interface PublisherOptions extends Pick<ClientOptions, "onLoss" | "onBadAnswer"> {
  /** For how long a write is sent again after refusals that may pass. The default is 10 seconds. */
  patienceMs?: number;
}

/** What a write requires of its key. At most one condition may be given, and one that is named must have a value. */
export interface WriteOptions {
  ifAbsent?: boolean;
  /** The SHA-256 that the key's value must have. */
  ifValueHash?: Uint8Array;
  /** The `id` of this same write, if it has ended `unknown` before. The two are then applied at most once. */
  retryOf?: string;
}

/** A put, which has a `value`, or a delete. */
export interface Write extends WriteOptions {
  key: BytesOrText;
  value?: BytesOrText;
  delete?: boolean;
}

/** If all its conditions and checks hold, one root shows all its writes, and otherwise no root shows any. */
export interface Transaction {
  /** With the checks, at most 128 keys in any shards, and 2 MiB. No key may be written twice, or checked twice. */
  writes: readonly Omit<Write, "retryOf">[];
  checks?: readonly Check[];
  /** As in a write. */
  retryOf?: string;
}

/** How a write or a transaction ended, after all its attempts. */
export interface WriteResult extends Verdict {
  /** The request id, in hex. Give it to `retryOf` whole. */
  id: string;
}

const PUBLISHER_OPTIONS: Kinds<PublisherOptions> = { patienceMs: "number", onLoss: "function?", onBadAnswer: "function?" };
const WRITE_OPTIONS: Kinds<WriteOptions> = { ifAbsent: "boolean!", ifValueHash: "bytes!", retryOf: "string" };
const WRITE: Kinds<Write> = { ...WRITE_OPTIONS, key: "bytes", value: "bytes", delete: "boolean?" };

const TRANSACTION: Kinds<Transaction> = { writes: "array", checks: "array", retryOf: "string" };

function parseWrite(write: Write): [Content, retryOf: string | undefined] {
  write = parseOptions(write, WRITE);
  const [{ key, condition }, value] = [keyAndCondition(write), write.value === undefined ? undefined : toBytes(write.value)];
  if (Boolean(write.delete) === Boolean(value)) throw new RangeError("a write has either a value or `delete: true`");
  if (value && value.length > MAX_VALUE_BYTES) throw new RangeError("a value is at most 1 MiB");
  checkRetryOf(write.retryOf);
  return [{ key, value, condition }, write.retryOf];
}

/** Reports whether some node failed only by being away, busy or not ready. */
function mayPass(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.some(({ error }) =>
    error instanceof RefusedError ? PASSING.test(error.code) : !(error instanceof VerificationError || error instanceof StaleRootError));
}

/** Returns what it takes to give a transaction its turn, if it has a large part, and otherwise its size. */
function measure(operations: Operation[], routes: Routes | undefined): { bytes: number; large: Large | undefined } {
  const parts = [...new Set(partsOf(operations, routes))].map((part) => ({ key: (operations[part.first] as Operation).key, part }));
  const [sizes, shards] = [parts.map(sizeOf), parts.map(({ key }) => routes?.shardOf(key))];
  const bytes = sizes.reduce((total, size) => total + size);
  const partners = shards.filter((_, i) => sizes.some((size, other) => other !== i && isLargePart(size)));
  return { bytes, large: sizes.some(isLargePart) ? { bytes, shards, partners, failures: new Map() } : undefined };
}

function* groupsOf(writes: Pending[]): Generator<Pending[]> {
  for (let first = 0, end = 0; first < writes.length; first = end) {
    for (let bytes = 0; end < Math.min(writes.length, first + MAX_GROUP_WRITES) && bytes < GROUP_BYTES; end++) {
      bytes += sizeOf((writes[end] as Pending).ticket.content);
    }
    yield writes.slice(first, end);
  }
}

/** Writes with one publisher's credential. Its key never leaves this process. */
export class Publisher {
  private readonly closing = new AbortController();
  private readonly smallTurns = new Line(TXNS_AT_ONCE);
  private readonly largeTurns: LargeTurns;
  private readonly dates: Dates;
  private readonly courier: Courier;
  /** The single writes that have been made since the running code began, and the end of their delivery. */
  private company: { pending: Pending[]; delivered: Promise<void> } | undefined;
  private firstRoot: Promise<unknown> | undefined;

  private constructor(
    /** Reads the same registry. Its latest reads include every write that this publisher has reported as sealed. */
    readonly client: Client,
    private readonly signer: Signer,
    private readonly rights: Rights,
    private readonly connections: Connections,
    private readonly patienceMs: number,
  ) {
    const closed = this.closing.signal;
    setMaxListeners(0, closed);
    this.dates = new Dates(client, closed);
    this.largeTurns = new LargeTurns(TXN_BYTES_AT_ONCE, patienceMs, closed);
    this.courier = new Courier(client, { connections, signer, dates: this.dates, closed }, this.largeTurns, patienceMs);
  }

  /** Takes the parsed client.json that `shardroot issue` wrote. It sends no request. */
  static async create(config: PublisherConfig, options: PublisherOptions = {}): Promise<Publisher> {
    const { patienceMs = DEFAULT_PATIENCE_MS, ...listeners } = parseOptions(options, PUBLISHER_OPTIONS);
    const { reader, ca, certificate, key } = parseConfig(config);
    if (!ca || !certificate || !key) throw new RangeError("the config has no publisher's credential");
    const client = await Client.create({ ...reader, ...listeners });
    const [signer, rights] = [new Signer(ca, certificate, key), new Rights(certificate, client.verifier.kept)];
    return new Publisher(client, signer, rights, new Connections(ca, certificate, key, client.nodes.reach.check), patienceMs);
  }

  /** Writes one record, and waits for the outcome. */
  async put(key: BytesOrText, value: BytesOrText, options: WriteOptions = {}): Promise<WriteResult> {
    return this.sendOne({ ...parseOptions(options, WRITE_OPTIONS), key, value });
  }

  /** Removes one record, and waits for the outcome. */
  async delete(key: BytesOrText, options: WriteOptions = {}): Promise<WriteResult> {
    return this.sendOne({ ...parseOptions(options, WRITE_OPTIONS), key, delete: true });
  }

  /**
   * Deletes each record that a range has now, unless it changes meanwhile. That is not atomic, and can be repeated.
   * It rejects with a DeleteError once a delete is refused or ends `unknown`.
   */
  deleteRange(range: DeletedRange): Promise<Deletion> {
    const bulk = { decidedAt: -Infinity };
    return deleteRange(this.client, (writes) => this.send(writes, bulk), range, this.rights);
  }

  /**
   * Makes many writes, which are neither atomic nor ordered, and returns their results in
   * order. It rejects only if nothing was sent, so the caller must look at each outcome.
   */
  async write(writes: readonly Write[]): Promise<WriteResult[]> {
    return this.send(parseList("the writes", writes));
  }

  /**
   * Sends a transaction, and waits for its outcome, which is never `superseded`. It rejects only if nothing
   * was sent. `client.getMany` at the result's epoch proves all its writes with one receipt.
   */
  async commit(transaction: Transaction): Promise<WriteResult> {
    const { writes, checks = [], retryOf } = parseOptions(transaction, TRANSACTION);
    const written = parseList("the writes", writes).map(parseWrite);
    if (written.some(([, own]) => own !== undefined)) throw new RangeError("a write in a transaction has no retryOf of its own");
    checkRetryOf(retryOf);
    const operations = operationsOf(written.map(([content]) => content), parseList("the checks", checks));
    const whole = pendingOf(new Ticket(this.signer, { key: (operations[0] as Operation).key, part: { operations, first: 0, end: operations.length } }, retryOf));
    if ((await this.admit([whole])).length === 0) return this.resultOf(whole);
    const result = this.resultOf(await this.dates.during(() => this.deliverParts(whole, operations)));
    if (result.reason === "bad_input" && operations.reduce((total, { key }) => total + key.length, 0) * operations.length > NARROW_TXN_BYTES) {
      result.detail ??= "its keys are probably too long, in too many shards, for the memory of a node";
    }
    return result;
  }

  /** Ends the writes that are under way, each as `refused` if it was never sent, and closes the connections. */
  close(): void {
    this.closing.abort(new Error("the publisher is closed"));
    this.connections.destroy();
  }

  private async send(writes: readonly Write[], bulk?: Pending["bulk"]): Promise<WriteResult[]> {
    const pending = writes.map(parseWrite).map(([content, retryOf]) => pendingOf(new Ticket(this.signer, content, retryOf)));
    if (bulk) for (const p of pending) p.bulk = bulk;
    const admitted = await this.admit(pending);
    await this.dates.during(() => this.deliver(admitted));
    const { now } = this.dates;
    return pending.map((p) => this.resultOf(p, now));
  }

  /** Writes that are made together travel as those of one call do, but each ends by itself. */
  private sendOne(write: Write): Promise<WriteResult> {
    const p = pendingOf(new Ticket(this.signer, ...parseWrite(write)));
    if (!this.allows(p)) return Promise.resolve(this.resultOf(p));
    if (!this.company || this.company.pending.length === MAX_GROUP_WRITES) {
      const pending: Pending[] = [];
      const delivered = Promise.resolve().then(async () => {
        this.company = undefined;
        await this.ready();
        await this.dates.during(() => this.deliver(pending));
      });
      this.company = { pending, delivered };
    }
    const { pending, delivered } = this.company;
    pending.push(p);
    return new Promise((resolve, reject) => {
      p.done = () => {
        p.done = undefined;
        resolve(this.resultOf(p));
      };
      delivered.catch(reject);
    });
  }

  /** Reports whether any node would take a write, and otherwise notes why not. */
  private allows(p: Pending): boolean {
    this.closing.signal.throwIfAborted();
    const refusal = this.rights.refusal(p.ticket.content);
    p.last = refusal ?? (p.ticket.foreign ? FOREIGN_ID : p.last);
    return !refusal;
  }

  /** Refuses at once what no node would take, and returns the rest when that can be sent. */
  private async admit(pending: Pending[]): Promise<Pending[]> {
    this.closing.signal.throwIfAborted();
    const admitted = pending.filter((p) => this.allows(p));
    if (admitted.length > 0) await this.ready();
    return admitted;
  }

  /** Gets a root and a statement. Nodes that are away or starting get the time that a write would give them. */
  private async ready(): Promise<void> {
    for (const until = performance.now() + this.patienceMs; ; ) {
      try {
        await Promise.all([this.readable(), this.dates.refresh()]);
        return;
      } catch (error) {
        if (error instanceof NoAnswerError && error.failures.every((f) => f.error instanceof RefusedError && f.error.code === "not_found")) {
          throw new Error("the registry signs no statements, and must be upgraded before this client can write to it", { cause: error });
        }
        if (!mayPass(error) || performance.now() >= until) throw error;
      }
      await sleep(START_PAUSE_MS);
    }
  }

  /** The first root passes the witnesses too, so nothing is written to a registry that cannot be read. */
  private readable(): Promise<unknown> | undefined {
    const { nodes, log } = this.client;
    if (log.head) return undefined;
    return (this.firstRoot ??= nodes.race(this.closing.signal, (node) => log.fetch(node, {})).finally(() => (this.firstRoot = undefined)));
  }

  /** Takes writes to their ends. Those that only wait for a proof hold up no others. */
  private async deliver(writes: Pending[]): Promise<void> {
    const pursuits: Promise<void>[] = [];
    const giveUp = (p: Pending) => void pursuits.push(this.pursue(p));
    const own = writes.filter((p) => !p.ticket.foreign);
    writes.filter((p) => p.ticket.foreign).forEach(giveUp);
    const groups = groupsOf(own);
    const work = async () => {
      for (const group of groups) await this.courier.persist(group, undefined, giveUp);
    };
    await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
    await Promise.all(pursuits);
  }

  private async pursue(p: Pending): Promise<void> {
    await this.courier.pursue(p);
    if (!p.outlastsId || p.ticket.proven.outcome !== "expired") return p.done?.();
    // Nothing can come of the old id, so it is safe to go on under a new one.
    [p.ticket, p.outlastsId, p.hopeless, p.doubt] = [new Ticket(this.signer, p.ticket.content), false, false, undefined];
    await this.deliver([p]);
  }

  /** Takes a transaction to its end, and returns the operation that speaks for it. */
  private async deliverParts(whole: Pending, operations: Operation[]): Promise<Pending> {
    const { ticket } = whole;
    if (ticket.foreign) return this.courier.pursue(whole).then(() => whole);
    const { bytes, large } = measure(operations, await this.courier.routes());
    if (large) {
      const refusal = await this.largeTurns.enter(large);
      if (refusal) return { ...whole, last: refusal };
    } else {
      this.smallTurns.fit = Math.ceil(TXN_BYTES_AT_ONCE / bytes);
      await this.smallTurns.enter(this.closing.signal);
    }
    const commit: Commit = { ticket, operations, pending: operations.map(() => ({ ...whole })), finished: [], large };
    commit.makeRoom = () => {
      commit.makeRoom = undefined;
      if (large) this.largeTurns.leave(large);
      else this.smallTurns.leave();
    };
    const decided = new Promise<void>((resolve) => (commit.decide = resolve));
    const attempted = this.courier.persist(commit.pending, commit).finally(() => commit.makeRoom?.());
    await Promise.race([decided, attempted]);
    const culprit = culpritOf(commit);
    await this.courier.pursue(culprit, commit);
    if (ticket.proven.outcome !== "doomed") return culprit;
    // A part that is still under way may bring the missing proof, or else tell what is wrong with its shard.
    await attempted;
    return culpritOf(commit);
  }

  private resultOf(p: Pending, now = this.dates.now): WriteResult {
    p.ticket.redate(now);
    const result: WriteResult = { ...verdictOf(p), id: p.ticket.publicId };
    if (result.epoch !== undefined) this.client.log.give(result.epoch);
    if (result.reason === "forbidden") result.detail ??= this.rights.whyForbidden();
    return result;
  }
}
