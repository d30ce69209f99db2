/**
 * Signs and writes records, from Node.js.
 *
 * @packageDocumentation
 */

/// <reference types="node" />
import { randomBytes } from "node:crypto";
import { setMaxListeners } from "node:events";
import type { Agent } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { appeal } from "./appeal.js";
import { type BytesOrText, concat, fromHex, MAX_VALUE_BYTES, toBigInt, toBytes, toHex, uint } from "./bytes.js";
import { parseConfig, type PublisherConfig } from "./config.js";
import { type DeletedRange, DeleteError, deleteRange, DeleteStoppedError, type Deletion } from "./deletion.js";
import { Epochs } from "./epochs.js";
import { Client, NoAnswerError, RefusedError, StaleRootError, VerificationError } from "./index.js";
import { keptAt } from "./history.js";
import { Inquest } from "./inquest.js";
import { type Ending, type Item, Lanes } from "./lanes.js";
import { type Large, LargeTurns } from "./large.js";
import { Line } from "./line.js";
import { type Kinds, parseList, parseOptions } from "./options.js";
import { Patience } from "./patience.js";
import { decides, lookupFailed, newAgent, type Path, Routes, type Verdict } from "./primaries.js";
import { MAX_GROUP_WRITES, type Operation, type Part, SHORT_BYTES, Signer, type Signed, sizeOf, type Statement } from "./signing.js";
import { type Check, keyAndCondition, operationsOf, partsOf } from "./transaction.js";
import { KEPT_GROUP_WRITES, type Progress, Turns } from "./turns.js";

const DEFAULT_PATIENCE_MS = 10_000;
const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [50, 1000];
/** A group takes no further write once it has this many bytes. */
const GROUP_BYTES = 4 << 20;
/** How many groups of one call are under way at once. */
const GROUPS_AT_ONCE = 8;
/**
 * Only so many transactions, and about so many bytes of their parts, await their first answer. A shard tries a
 * part for only a few epochs, so parts that left long queues at different times would never meet.
 */
const [TXNS_AT_ONCE, TXN_BYTES_AT_ONCE] = [4096, 4 << 20];
/** Parts of this size take their turns apart. A few that wait for a dead shard could otherwise have all the room. */
const LARGE_PART_BYTES = 16 << 10;
/** Every node takes a transaction whose keys come to this much, counted once for each of its shards. */
const NARROW_TXN_BYTES = 4 << 20;
/** A map is kept for at least this long, however many writes fail. */
const MIN_ROUTES_AGE_MS = 300;
/** The least time from the end of an appeal to the next. */
const APPEAL_GAP_MS = 1000;
/** For how long no primary's objection is final, once backups have not upheld one. */
const DISPUTE_MS = 60_000;
/** The refusals of a node that is starting or busy. */
const PASSING = /^(recovering|overloaded|unavailable)$/;

export type { Check, DeletedRange, Deletion, PublisherConfig };
export { DeleteError, DeleteStoppedError };

export interface PublisherOptions {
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
  /** The request id, in hex. */
  id: string;
}

const PUBLISHER_OPTIONS: Kinds<PublisherOptions> = { patienceMs: "number" };
const WRITE_OPTIONS: Kinds<WriteOptions> = { ifAbsent: "boolean!", ifValueHash: "bytes!", retryOf: "string" };
const WRITE: Kinds<Write> = { ...WRITE_OPTIONS, key: "bytes", value: "bytes", delete: "boolean?" };

const TRANSACTION: Kinds<Transaction> = { writes: "array", checks: "array", retryOf: "string" };

/** A transaction that is under way. Each of its operations is retried as a write is, and they share one id and their doubt. */
interface Commit {
  large: Large | undefined;
  operations: Operation[];
  pending: Pending[];
  /** The operations that will have no further attempt. Once there is one, the others would wait for it in vain. */
  finished: Pending[];
  inquest: Inquest;
  decided?: boolean;
  /** Ends the call early, since the inquest's decision speaks for all shards. */
  decide: (p: Pending) => void;
  /** Makes room for another transaction, unless that has been done. */
  makeRoom?: () => void;
}

/** A write that is under way, or one operation of a transaction. */
interface Pending {
  statement: Statement;
  /** An attempt may have been applied, so a refusal of a later one settles nothing. */
  inDoubt: boolean;
  /** A node may hold a signed copy, so the id must stay: a dishonest primary could apply one copy under each. */
  left: boolean;
  wasSigned: boolean;
  last: Verdict;
  /** It runs from when the write has its turn. */
  patience?: Patience;
  /** It has been refused as a primary that was replaced would refuse it. */
  turnedAway?: boolean;
  /** The deletes of a range share this, and go on waiting for their turns as long as some are decided. */
  bulk?: { decidedAt: number };
  /** Under a kept prefix, that of its shard. A slow one seals few such writes in an epoch, so they wait for their turns at the node too. */
  shard?: Progress;
}

function pendingOf(write: Write): Pending {
  write = parseOptions(write, WRITE);
  const { retryOf } = write;
  const [{ key, condition }, value] = [keyAndCondition(write), write.value === undefined ? undefined : toBytes(write.value)];
  if (Boolean(write.delete) === Boolean(value)) throw new RangeError("a write has either a value or `delete: true`");
  if (value && value.length > MAX_VALUE_BYTES) throw new RangeError("a value is at most 1 MiB");
  if (retryOf !== undefined && !/^0{4}[0-9a-f]{44}$/.test(retryOf)) throw new RangeError("retryOf takes the id of an earlier result");
  const id = retryOf === undefined ? concat([uint(8, 0), randomBytes(SHORT_BYTES)]) : fromHex(retryOf);
  const statement: Statement = { epoch: Number(toBigInt(id.subarray(0, 8))), nonce: id.subarray(8), key, value, condition };
  return { statement, inDoubt: retryOf !== undefined, left: retryOf !== undefined, wasSigned: false, last: { outcome: "refused" } };
}

/** Gives a write that has never left a newer id. */
function renew(p: Pending, epoch: number): void {
  // With the old nonce, a node that got other writes of its old group could rebuild its proof, and apply it under both ids.
  if (p.wasSigned) p.statement.nonce = randomBytes(SHORT_BYTES);
  p.statement.epoch = epoch;
}

/**
 * Notes how an attempt ended. A decision counts only if its epoch is known to be signed, so that
 * the client's latest reads include it. Any other resolves nothing.
 */
function record(p: Pending, v: Verdict, signedEpoch: number): void {
  const { epoch = 0 } = v;
  const unconfirmed = decides(v) && epoch > signedEpoch;
  p.last = unconfirmed ? { outcome: "unknown", reason: "unconfirmed", detail: `the primary named epoch ${epoch}, and no node showed that it is signed` } : v;
  p.left ||= v.outcome !== "refused" || v.reason !== "unreachable";
  p.inDoubt ||= p.last.outcome === "unknown" && p.last.reason !== "id_too_old";
}

/** Reports whether some node failed only by being away, busy or not ready. */
function mayPass(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.some(({ error }) =>
    error instanceof RefusedError ? PASSING.test(error.code) : !(error instanceof VerificationError || error instanceof StaleRootError));
}

/** The reasons of an attempt at a primary that has been replaced. */
const MOVED: unknown[] = ["unreachable", "no_quorum", "not_primary"];
/** The reasons that pass by themselves, as a busy shard, a split or a failover do. */
const PASSES: unknown[] = ["overloaded", "rate_limited", "conflict", "not_primary"];
/** The reasons that an honest node would give again. */
const OBJECTIONS: unknown[] = ["forbidden", "bad_input"];

const isLarge = (partBytes: number) => partBytes >= LARGE_PART_BYTES;

function lanesOf(statement: Statement, commit: Commit | undefined) {
  if (!commit) return "writes";
  if (!isLarge(sizeOf(statement))) return "small";
  return commit.large?.passes ? "spare" : "large";
}

function resultOf({ statement, inDoubt, last }: Pending): WriteResult {
  const outcome = decides(last) ? last.outcome : inDoubt ? "unknown" : "refused";
  return { ...last, outcome, id: toHex(concat([uint(8, statement.epoch), statement.nonce])) };
}

/** What is sent as one statement, and the pending writes whose attempt that is. */
type Sending = [Statement, Pending[]];

/** Returns the parts that some of a transaction's operations belong to. From here on its id stays. */
function sendingsOf({ operations, pending }: Commit, due: Pending[], routes: Routes | undefined): Sending[] {
  const [parts, sendings] = [partsOf(operations, routes), new Map<Part, Sending>()];
  for (const p of due) {
    const i = pending.indexOf(p);
    const [part, { key }] = [parts[i] as Part, operations[i] as Operation];
    (sendings.get(part) ?? sendings.set(part, [{ ...p.statement, key, part }, []]).get(part))?.[1].push(p);
    p.left = true;
  }
  return [...sendings.values()];
}

function noteAttempt({ inquest, pending }: Commit, due: Pending[]): void {
  for (const p of due) {
    inquest.soonest = p.statement.epoch + 1;
    inquest.sent(pending.indexOf(p));
  }
}

function* groupsOf(writes: Pending[], most = MAX_GROUP_WRITES): Generator<Pending[]> {
  for (let first = 0, end = 0; first < writes.length; first = end) {
    for (let bytes = 0; end < Math.min(writes.length, first + most) && bytes < GROUP_BYTES; end++) {
      bytes += (writes[end]?.statement.key.length ?? 0) + (writes[end]?.statement.value?.length ?? 0);
    }
    yield writes.slice(first, end);
  }
}

/** Writes with one publisher's credential. Its key never leaves this process. */
export class Publisher {
  private routes: Promise<Routes | undefined> | undefined;
  private lastRoutes: Routes | undefined;
  private readonly closing = new AbortController();
  private readonly smallTurns = new Line(TXNS_AT_ONCE);
  private readonly largeTurns: LargeTurns;
  private readonly keptTurns = new Turns(this.closing.signal);
  private readonly epochs: Epochs;
  private readonly lanes: Record<"writes" | "small" | "large" | "spare", Lanes>;
  /** When the next appeal may start. */
  private appealAt = 0;
  /**
   * Until then objections are retried as other refusals are. That spares the writes that cannot be appealed
   * meanwhile. It also gives a primary its turn before the next appeal, for which backups would otherwise wait.
   */
  private disputeUntil = 0;

  private constructor(
    /** Reads the same registry. An acknowledgement is a node's word, and a read at its epoch proves it. */
    readonly client: Client,
    private readonly signer: Signer,
    private readonly agent: Agent,
    private readonly patienceMs: number,
  ) {
    setMaxListeners(0, this.closing.signal);
    this.epochs = new Epochs(client, this.closing.signal);
    const lanesTo = (path: Path) => new Lanes(path, agent, signer, this.closing.signal);
    this.lanes = { writes: lanesTo("writes"), small: lanesTo("txns"), large: lanesTo("txns"), spare: lanesTo("txns") };
    this.largeTurns = new LargeTurns(TXN_BYTES_AT_ONCE, patienceMs, this.closing.signal);
  }

  /** Takes the parsed client.json that `shardroot issue` wrote. It sends no request. */
  static async create(config: PublisherConfig, options: PublisherOptions = {}): Promise<Publisher> {
    const { patienceMs = DEFAULT_PATIENCE_MS } = parseOptions(options, PUBLISHER_OPTIONS);
    const { reader, ca, certificate, key } = parseConfig(config);
    if (!ca || !certificate || !key) throw new RangeError("the config has no publisher's credential");
    const client = await Client.create(reader);
    return new Publisher(client, new Signer(ca, certificate, key), newAgent(ca, certificate, key, client.nodes.reach.check), patienceMs);
  }

  /** Writes one record, and waits for the outcome. */
  async put(key: BytesOrText, value: BytesOrText, options: WriteOptions = {}): Promise<WriteResult> {
    return (await this.write([{ ...parseOptions(options, WRITE_OPTIONS), key, value }]))[0] as WriteResult;
  }

  /** Removes one record, and waits for the outcome. */
  async delete(key: BytesOrText, options: WriteOptions = {}): Promise<WriteResult> {
    return (await this.write([{ ...parseOptions(options, WRITE_OPTIONS), key, delete: true }]))[0] as WriteResult;
  }

  /**
   * Deletes each record that a range has now, unless it changes meanwhile. That is not atomic, and can be repeated.
   * It rejects with a DeleteError once a delete is refused or ends `unknown`.
   */
  deleteRange(range: DeletedRange): Promise<Deletion> {
    const bulk = { decidedAt: -Infinity };
    return deleteRange(this.client, (writes) => this.send(writes.map((write) => ({ ...pendingOf(write), bulk }))), range, this.signer.writesPerSecond);
  }

  /**
   * Makes many writes, which are neither atomic nor ordered, and returns their results in
   * order. It rejects only if nothing was sent, so the caller must look at each outcome.
   */
  async write(writes: readonly Write[]): Promise<WriteResult[]> {
    return this.send(parseList("the writes", writes).map(pendingOf));
  }

  private async send(pending: Pending[]): Promise<WriteResult[]> {
    await this.ready();
    const isKept = (p: Pending) => keptAt(this.client.verifier.kept, p.statement.key) !== undefined;
    const groups = groupsOf(pending.filter((p) => !isKept(p)));
    const work = async () => {
      for (const group of groups) await this.persist(group);
    };
    await Promise.all([...Array.from({ length: GROUPS_AT_ONCE }, work), this.writeKept(pending.filter(isKept))]);
    return pending.map(resultOf);
  }

  /**
   * Sends a transaction, and waits for its outcome, which is never `superseded`. It rejects only if nothing
   * was sent. `client.getMany` at the result's epoch proves all its writes with one receipt.
   */
  async commit(transaction: Transaction): Promise<WriteResult> {
    const { writes, checks = [], retryOf } = parseOptions(transaction, TRANSACTION);
    const written = parseList("the writes", writes).map(pendingOf);
    if (written.some((p) => p.inDoubt)) throw new RangeError("a write in a transaction has no retryOf of its own");
    const operations = operationsOf(written.map((p) => p.statement), parseList("the checks", checks));
    const shared = pendingOf({ key: (operations[0] as Operation).key, delete: true, retryOf });
    await this.ready();
    const routes = await (this.routes ??= this.fetchRoutes());
    const parts = [...new Set(partsOf(operations, routes))];
    const sizes = parts.map((part) => sizeOf({ ...shared.statement, part }));
    const [bytes, shards] = [sizes.reduce((total, size) => total + size), parts.map(({ first }) => routes?.shardOf((operations[first] as Operation).key))];
    const partners = shards.filter((_, i) => sizes.some((size, other) => other !== i && isLarge(size)));
    const large: Large | undefined = sizes.some(isLarge) ? { bytes, shards, partners, failures: new Map() } : undefined;
    if (large) {
      const refusal = await this.largeTurns.enter(large);
      if (refusal) {
        if (!shared.left) renew(shared, this.epochs.signed);
        return resultOf({ ...shared, last: refusal });
      }
    } else {
      this.smallTurns.fit = Math.ceil(TXN_BYTES_AT_ONCE / bytes);
      await this.smallTurns.enter(this.closing.signal);
    }
    const result = resultOf(await new Promise<Pending>((decide, reject) => {
      const commit: Commit = { operations, pending: operations.map(() => ({ ...shared })), finished: [], inquest: new Inquest(operations, shared.left), decide, large };
      commit.makeRoom = () => {
        commit.makeRoom = undefined;
        if (large) this.largeTurns.leave(large);
        else this.smallTurns.leave();
      };
      this.persist(commit.pending, commit).finally(() => commit.makeRoom?.()).then(async () => {
        const givenUp = commit.finished.filter((p) => !decides(p.last));
        // A conflict is what the other shards see of any trouble at one.
        const failed = givenUp.find((p) => p.last.reason !== "conflict") ?? givenUp[0] ?? shared;
        if (!commit.decided) await this.appeal(failed, commit);
        return failed;
      }).then(decide, reject);
    }));
    if (result.reason === "bad_input" && operations.reduce((total, { key }) => total + key.length, 0) * operations.length > NARROW_TXN_BYTES) {
      result.detail ??= "its keys are probably too long, in too many shards, for the memory of a node";
    }
    return result;
  }

  /** Ends the writes that are under way, each as `refused` if it cannot have been applied, and closes the connections. */
  close(): void {
    this.closing.abort(new Error("the publisher is closed"));
    this.agent.destroy();
  }

  /** Gets a root for request ids. Nodes that are away or starting get the time that a write would give them. */
  private async ready(): Promise<void> {
    for (const until = performance.now() + this.patienceMs; ; ) {
      try {
        await this.epochs.refresh();
        return;
      } catch (error) {
        if (!mayPass(error) || performance.now() >= until) throw error;
      }
      await sleep(MAX_PAUSE_MS / 2);
    }
  }

  private async writeKept(writes: Pending[]): Promise<void> {
    if (writes.length === 0) return;
    const [routes, byShard] = [await (this.routes ??= this.fetchRoutes()), new Map<number | undefined, Pending[]>()];
    for (const p of writes) {
      const shard = routes?.shardOf(p.statement.key);
      (byShard.get(shard) ?? byShard.set(shard, []).get(shard))?.push(p);
    }
    await Promise.all([...byShard].flatMap(([shard, some]) =>
      [...groupsOf(some, KEPT_GROUP_WRITES)].map((group) => this.keptTurns.take(shard, group.length, (progress) => {
        for (const p of group) p.shard = progress;
        return this.persist(group);
      }))));
  }

  /** Attempts the writes of one group until each is decided or out of time. None waits for another's attempt to end. */
  private async persist(writes: Pending[], commit?: Commit): Promise<void> {
    for (const p of writes) p.patience = new Patience(this.patienceMs, commit?.large?.heldMs);
    const due = [...writes];
    let open = writes.length;
    let wake: (() => void) | undefined;
    const finish = (p: Pending) => {
      open--;
      commit?.finished.push(p);
    };
    const ended = (some: Pending[]) => {
      // The nodes hold the other parts of a large one until it ends.
      if (some.some((p) => !commit?.large || decides(p.last))) commit?.makeRoom?.();
      if (commit) this.noteFailures(commit, some);
      if (commit && some.some((p) => p.inDoubt)) for (const p of writes) p.inDoubt = true;
      for (const p of some) {
        const [{ last, inDoubt }, patience] = [p, p.patience as Patience];
        const decision = commit?.inquest.heard(writes.indexOf(p), last);
        if (commit && decision) {
          commit.decided = true;
          commit.decide({ ...p, last: decision });
        }
        // It may have waited long for its turn, which must not leave it without time for a split or a failover.
        if (!p.turnedAway && !inDoubt && last.outcome === "refused" && MOVED.includes(last.reason)) {
          p.turnedAway = true;
          // The other parts of a transaction can only wait for this one's shard.
          if (p.left) for (const each of commit ? writes : [p]) each.patience?.renew();
        }
        // The delete of a version, which is passed over, has used up some of the rate as well.
        if (p.bulk && (decides(last) || last.reason === "bad_input")) p.bulk.decidedAt = performance.now();
        const waitsItsTurn = p.bulk !== undefined && PASSES.includes(last.reason) && performance.now() - p.bulk.decidedAt < patience.spanMs(inDoubt);
        const final = decides(last) || (OBJECTIONS.includes(last.reason) && performance.now() >= this.disputeUntil);
        const again = !final && (patience.lasts(inDoubt) || waitsItsTurn);
        const appeal = again || commit ? undefined : this.appeal(p);
        if (again) due.push(p);
        else if (!appeal) finish(p);
        void appeal?.then(() => {
          finish(p);
          if (open === 0) wake?.();
        });
      }
      if (due.length > 0 || open === 0) wake?.();
    };
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, MAX_PAUSE_MS)) {
      const some = due.splice(0);
      if (this.closing.signal.aborted) {
        for (const p of some) p.last = { outcome: "refused", reason: "canceled" };
        some.forEach(finish);
      } else {
        const needed = some.filter((p) => !commit?.finished.length || commit.inquest.needs(writes.indexOf(p)));
        if (needed.length < some.length) some.filter((p) => !needed.includes(p)).forEach(finish);
        if (needed.length > 0) await this.attempt(needed, ended, commit);
      }
      if (due.length === 0 && open > 0) await new Promise<void>((resolve) => (wake = resolve));
      if (open === 0) return;
      // After a conflict, another shard may be about to say that a condition has failed.
      if (due.some((p) => p.last.reason === "conflict")) pause = Math.max(pause, MAX_PAUSE_MS / 2);
      if (!this.closing.signal.aborted) await sleep(pause * (0.5 + Math.random()));
    }
  }

  private noteFailures({ large, operations, pending }: Commit, ended: Pending[]): void {
    if (!large) return;
    for (const p of ended) {
      const shard = this.lastRoutes?.shardOf((operations[pending.indexOf(p)] as Operation).key);
      if (MOVED.includes(p.last.reason)) large.failures.set(shard, p.last);
      else large.failures.delete(shard);
    }
    this.largeTurns.review();
  }

  /** Appeals a write that is about to fail, or the transaction of such an operation, unless it is too soon for another appeal. */
  private appeal(p: Pending, commit?: Commit): Promise<void> | undefined {
    const routes = this.lastRoutes;
    if (!routes || decides(p.last) || this.patienceMs <= 0 || performance.now() < this.appealAt || this.closing.signal.aborted) return undefined;
    this.appealAt = Infinity;
    const [{ disputeUntil }, objected] = [this, OBJECTIONS.includes(p.last.reason)];
    if (objected) this.disputeUntil = Infinity;
    const sendings: Sending[] = commit ? sendingsOf(commit, commit.pending, routes) : [[p.statement, [p]]];
    const [statements, failed] = [sendings.map(([statement]) => statement), sendings.findIndex(([, some]) => some.includes(p))];
    const ended = appeal(this.agent, this.signer, routes, statements, failed, this.closing.signal, commit?.inquest).then(async (verdict) => {
      if (decides(verdict)) {
        await this.epochs.confirm(verdict.epoch ?? 0);
        record(p, verdict, this.epochs.signed);
      }
      p.inDoubt ||= verdict.outcome === "unknown";
      this.disputeUntil = objected && (decides(verdict) || verdict.outcome === "unknown") ? performance.now() + DISPUTE_MS : disputeUntil;
      this.appealAt = performance.now() + APPEAL_GAP_MS;
    });
    // One that is no longer awaited goes on, so that the backups still judge the primary. The deletes of a range have no limit.
    return new Promise((resolve, reject) => {
      const giveUp = () => {
        p.inDoubt = true;
        resolve();
      };
      const timer = p.patience && !p.bulk ? setTimeout(giveUp, p.patience.appealMs()) : undefined;
      void ended.then(resolve, reject).finally(() => {
        clearTimeout(timer);
      });
    });
  }

  private async fetchRoutes(): Promise<Routes | undefined> {
    const routes = await Routes.fetch(this.client.nodes, this.closing.signal, this.lastRoutes, this.epochs.signed).catch(() => undefined);
    this.lastRoutes = routes ?? this.lastRoutes;
    if (routes) for (const lanes of Object.values(this.lanes)) lanes.follow(routes);
    return routes;
  }

  /** Starts an attempt at each write, and passes each to `ended` once, when `last` says how it went. */
  private async attempt(writes: Pending[], ended: (some: Pending[]) => void, commit?: Commit): Promise<void> {
    const fetching = (this.routes ??= this.fetchRoutes());
    const routes = await fetching;
    // A signed write expires two minutes after its id's epoch, so that is chosen as late as can be.
    if (writes.some((p) => !p.left)) await this.epochs.refresh().catch(() => undefined);
    for (const p of writes) if (!p.left && p.statement.epoch !== this.epochs.signed) renew(p, this.epochs.signed);
    for (const p of writes) p.wasSigned = true;
    if (commit) noteAttempt(commit, writes);
    const sendings = commit ? sendingsOf(commit, writes, routes) : writes.map((p): Sending => [p.statement, [p]]);
    const signed = this.signer.sign(sendings.map(([statement]) => statement), randomBytes(SHORT_BYTES));
    const end = (some: Pending[]) => {
      // Whatever a node says, it may not be the primary: it may be cut off, or named by a false map. So another seed is asked.
      const doubted = !routes || (performance.now() - routes.fetchedAt > MIN_ROUTES_AGE_MS && some.some((p) => !decides(p.last)));
      if (doubted && this.routes === fetching) {
        this.routes = undefined;
        if (routes) this.client.nodes.demote(routes.source);
      }
      ended(some);
    };
    const sentAt = performance.now();
    const hear = async (endings: Ending[]) => {
      await this.epochs.confirm(Math.max(0, ...endings.map(({ verdict }) => (decides(verdict) ? (verdict.epoch ?? 0) : 0))));
      end(endings.flatMap(({ write, verdict, excusedMs }) => (sendings[write.index] as Sending)[1].map((p) => {
        record(p, verdict, this.epochs.signed);
        if (p.shard && decides(p.last)) p.shard.decidedAt = performance.now();
        p.patience?.excuse(Math.max(excusedMs, (p.shard?.decidedAt ?? 0) - sentAt));
        if (lookupFailed(verdict)) p.patience?.excuseLookup(performance.now() - sentAt);
        return p;
      })));
    };
    const byPrimary = new Map<string, Item[]>();
    const unrouted: Pending[] = [];
    for (const [i, [{ key }, some]] of sendings.entries()) {
      const url = routes?.primaryOf(key);
      if (url === undefined) unrouted.push(...some);
      else (byPrimary.get(url) ?? byPrimary.set(url, []).get(url))?.push({ ...(signed[i] as Signed), urgent: some.some((p) => p.left) });
    }
    for (const [url, all] of byPrimary) {
      for (const [name, lanes] of Object.entries(this.lanes)) {
        const some = all.filter(({ statement }) => name === lanesOf(statement, commit));
        if (some.length > 0) lanes.send(url, some, (endings) => void hear(endings));
      }
    }
    for (const p of unrouted) p.last = { outcome: "refused", reason: routes ? "not_primary" : "unreachable" };
    end(unrouted);
  }
}
