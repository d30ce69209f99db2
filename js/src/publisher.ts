/**
 * Signs and writes records, from Node.js.
 *
 * @packageDocumentation
 */

/// <reference types="node" />
import { randomBytes } from "node:crypto";
import type { Agent } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { type BytesOrText, concat, fromHex, HASH_BYTES, isBytes, MAX_KEY_BYTES, MAX_VALUE_BYTES, toBigInt, toBytes, toHex, uint } from "./bytes.js";
import { parseConfig, type PublisherConfig } from "./config.js";
import { Client } from "./index.js";
import { type Kinds, parseList, parseOptions } from "./options.js";
import { newAgent, post, Routes, type Verdict } from "./primaries.js";
import { MAX_GROUP_WRITES, SHORT_BYTES, Signer, type Signed, type Statement } from "./signing.js";

const DEFAULT_PATIENCE_MS = 10_000;
/** A write whose outcome is in doubt is tried this many times as long, since `unknown` is the least useful one. */
const DOUBT_PATIENCE = 3;
const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [50, 1000];
/** A group takes no further write once it has this many bytes, so that any part of it fits in one request. */
const GROUP_BYTES = 4 << 20;
/** How many groups of one call are under way at once. */
const GROUPS_AT_ONCE = 8;

export type { PublisherConfig };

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

/** How a write ended, after all its attempts. */
export interface WriteResult extends Verdict {
  /** The request id, in hex. */
  id: string;
}

const PUBLISHER_OPTIONS: Kinds<PublisherOptions> = { patienceMs: "number" };
const WRITE_OPTIONS: Kinds<WriteOptions> = { ifAbsent: "boolean!", ifValueHash: "bytes!", retryOf: "string" };
const WRITE: Kinds<Write> = { ...WRITE_OPTIONS, key: "bytes", value: "bytes", delete: "boolean?" };

/** A write that is under way. */
interface Pending {
  statement: Statement;
  /** An attempt may have been applied, so a refusal of a later one settles nothing. */
  inDoubt: boolean;
  last: Verdict;
}

function pendingOf(write: Write): Pending {
  write = parseOptions(write, WRITE);
  const { ifAbsent, ifValueHash, retryOf } = write;
  const [key, value] = [toBytes(write.key), write.value === undefined ? undefined : toBytes(write.value)];
  if (key.length < 1 || key.length > MAX_KEY_BYTES) throw new RangeError("a key is 1 to 1,024 bytes");
  if (Boolean(write.delete) === Boolean(value)) throw new RangeError("a write has either a value or `delete: true`");
  if (value && value.length > MAX_VALUE_BYTES) throw new RangeError("a value is at most 1 MiB");
  if (ifValueHash !== undefined && (ifAbsent || !isBytes(ifValueHash) || ifValueHash.length !== HASH_BYTES)) {
    throw new RangeError("ifValueHash takes 32 bytes, and does not go with ifAbsent");
  }
  if (retryOf !== undefined && !/^0{4}[0-9a-f]{44}$/.test(retryOf)) throw new RangeError("retryOf takes the id of an earlier result");
  const id = retryOf === undefined ? concat([uint(8, 0), randomBytes(SHORT_BYTES)]) : fromHex(retryOf);
  const condition = ifAbsent ? "absent" : ifValueHash && toBytes(ifValueHash);
  const statement: Statement = { epoch: Number(toBigInt(id.subarray(0, 8))), nonce: id.subarray(8), key, value, condition };
  return { statement, inDoubt: retryOf !== undefined, last: { outcome: "refused" } };
}

/** Reports whether a verdict speaks for the request id, and so for every attempt. */
const decides = (v: Verdict) => v.outcome === "sealed" || v.outcome === "superseded" || (v.outcome === "refused" && v.reason === "condition_failed");

function resultOf({ statement, inDoubt, last }: Pending): WriteResult {
  const outcome = decides(last) ? last.outcome : inDoubt ? "unknown" : "refused";
  return { ...last, outcome, id: toHex(concat([uint(8, statement.epoch), statement.nonce])) };
}

function* groupsOf(writes: Pending[]): Generator<Pending[]> {
  for (let first = 0, end = 0; first < writes.length; first = end) {
    for (let bytes = 0; end < Math.min(writes.length, first + MAX_GROUP_WRITES) && bytes < GROUP_BYTES; end++) {
      bytes += (writes[end]?.statement.key.length ?? 0) + (writes[end]?.statement.value?.length ?? 0);
    }
    yield writes.slice(first, end);
  }
}

/** Writes with one publisher's credential. Its key never leaves this process. */
export class Publisher {
  private routes: Routes | undefined;
  private readonly closing = new AbortController();
  /** The searches for a signed root that are under way, by epoch. */
  private readonly confirming = new Map<number, Promise<void>>();

  private constructor(
    /** Reads the same registry. An acknowledgement is a node's word, and a read at its epoch proves it. */
    readonly client: Client,
    private readonly signer: Signer,
    private readonly agent: Agent,
    private readonly patienceMs: number,
  ) {}

  /** Takes the parsed client.json that `shardroot issue` wrote. It sends no request. */
  static async create(config: PublisherConfig, options: PublisherOptions = {}): Promise<Publisher> {
    const { patienceMs = DEFAULT_PATIENCE_MS } = parseOptions(options, PUBLISHER_OPTIONS);
    const { reader, ca, certificate, key } = parseConfig(config);
    return new Publisher(await Client.create(reader), new Signer(ca, certificate, key), newAgent(ca, certificate, key), patienceMs);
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
   * Makes many writes, which are neither atomic nor ordered, and returns their results in
   * order. It rejects only if nothing was sent, so the caller must look at each outcome.
   */
  async write(writes: readonly Write[]): Promise<WriteResult[]> {
    const pending = parseList("the writes", writes).map(pendingOf);
    const { signal } = this.closing;
    let { epoch } = await this.client.root({ signal });
    const groups = groupsOf(pending);
    const work = async () => {
      let fresh = true;
      for (const group of groups) {
        // A signed write expires two minutes after its epoch, so a later group gets a newer one.
        if (!fresh) ({ epoch } = await this.client.root({ signal }).catch(() => ({ epoch })));
        for (const p of group) if (!p.inDoubt) p.statement.epoch = epoch;
        await this.persist(group);
        fresh = false;
      }
    };
    await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
    return pending.map(resultOf);
  }

  /** Ends the writes that are under way, each as `refused` if it cannot have been applied, and closes the connections. */
  close(): void {
    this.closing.abort(new Error("the publisher is closed"));
    this.agent.destroy();
  }

  /** Attempts the writes of one group until each is decided or out of time. */
  private async persist(writes: Pending[]): Promise<void> {
    const started = performance.now();
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, MAX_PAUSE_MS)) {
      await this.attempt(writes);
      const waited = performance.now() - started;
      writes = writes.filter(({ last, inDoubt }) =>
        !decides(last) && last.reason !== "forbidden" && last.reason !== "bad_input" && waited < this.patienceMs * (inDoubt ? DOUBT_PATIENCE : 1));
      if (this.closing.signal.aborted) for (const p of writes.splice(0)) p.last = { outcome: "refused", reason: "canceled" };
      if (writes.length === 0) return;
      if (writes.some(({ last }) => last.reason === "not_primary" || last.reason === "unreachable")) this.routes = undefined;
      await sleep(pause * (0.5 + Math.random()));
    }
  }

  private async attempt(writes: Pending[]): Promise<void> {
    const routes = (this.routes ??= await Routes.fetch(this.client.nodes, this.closing.signal).catch(() => undefined));
    if (this.closing.signal.aborted) return;
    const signed = this.signer.sign(writes.map((p) => p.statement), randomBytes(SHORT_BYTES));
    const byPrimary = new Map<string, [Pending, Signed][]>();
    for (const [i, p] of writes.entries()) {
      const url = routes?.primaryOf(p.statement.key);
      if (url === undefined) p.last = { outcome: "refused", reason: routes ? "not_primary" : "unreachable" };
      else (byPrimary.get(url) ?? byPrimary.set(url, []).get(url))?.push([p, signed[i] as Signed]);
    }
    await Promise.all(Array.from(byPrimary, async ([url, some]) => {
      const verdictOn = await post(this.agent, url, this.signer.encode(some.map(([, s]) => s)));
      for (const [i, [p]] of some.entries()) p.last = verdictOn(i);
      await this.confirm(some.map(([p]) => p).filter((p) => decides(p.last)));
      for (const [p] of some) p.inDoubt ||= p.last.outcome === "unknown" && p.last.reason !== "id_too_old";
    }));
  }

  /**
   * Has some node show that the epochs in which writes were decided are signed, so that the client's
   * latest reads include them. The verdict on one whose epoch is not shown resolves nothing.
   */
  private async confirm(decided: Pending[]): Promise<void> {
    const { nodes, log } = this.client;
    const epoch = Math.max(0, ...decided.map((p) => p.last.epoch ?? 0));
    // A search that was under way may have been for a false claim, made before the epoch had come.
    await this.confirming.get(epoch);
    if (log.floor < epoch && !this.confirming.has(epoch)) {
      const search = nodes.ask(this.closing.signal, (node) => log.confirm(node, epoch));
      this.confirming.set(epoch, search.catch(() => undefined).then(() => void this.confirming.delete(epoch)));
    }
    await this.confirming.get(epoch);
    for (const p of decided) {
      const { epoch: named = 0 } = p.last;
      if (named > log.floor) p.last = { outcome: "unknown", reason: "unconfirmed", detail: `the primary named epoch ${named}, and no node showed that it is signed` };
    }
  }
}
