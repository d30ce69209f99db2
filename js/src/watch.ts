// Follows the roots, and proves what changes under a prefix.
//
// No node is believed about which records changed. A watcher holds the prefix's keys and value
// hashes, page by page. Each epoch it has every shard prove which pages differ, proves those
// afresh, and compares.
//
// The proof of which pages differ also shows by how much each digest moved. So a page that had
// a proven digest has one again, and its opening, the dearest part of its proof, is not checked.

import type { Header, KeyAnswer, RangeRecord } from "./answers.js";
import { type Change, checkChanges, checkHeld, type KeyVersion, takeVersions } from "./audit.js";
import { compare, concat, copy, EMPTY, equal, hash, type Span, within } from "./bytes.js";
import { decodeG1, R } from "./curve.js";
import { list, withLength } from "./encoding.js";
import { must, NoAnswerError, RefusedError, StaleRootError } from "./errors.js";
import type { TrustedRoot } from "./follower.js";
import { Gap, type GapSource } from "./gap.js";
import { meets } from "./history.js";
import { afterHead, type Connection } from "./http.js";
import type { Nodes } from "./nodes.js";
import { parseOptions } from "./options.js";
import { choked, inPieces } from "./parallel.js";
import { checkDiff, type Held, type ProvenPage, type RangeScan, recordOf, type Shown, type Statement } from "./range.js";
import type { Verifier } from "./verifier.js";
import { encodeWatchState } from "./watchstate.js";

/** Changed pages in one request. Checking more at once would freeze a page. */
const REQUEST_PAGES = 128;
/** The steps that are proven ahead take at most so much. Each counts its changes, and its list of pages. */
const [MOST_AHEAD_BYTES, HELD_PAGE_BYTES] = [16 << 20, 8];
/** Records in one step of a rereading. The first step with values is short, since they may be large. */
const [STEP_RECORDS, TRIAL_RECORDS] = [1000, 32];
/** Proving a key by itself costs about as much as so many records of a range. */
const KEY_COST_RECORDS = 3;
/** A range is not worth more bytes of values than this for each that changed. */
const MOST_BYTES_PER_CHANGE = 1024;
/** These refusals say that a node may prove the newer epoch by itself, but not from the older. */
const CANNOT_COMPARE = ["outside_window", "not_held", "not_found", "unavailable"];

/** Takes a watcher from one epoch to a later one. */
export interface Update {
  /** The epoch before, unless those between are gone. */
  since: number;
  header: Header;
  /** All the keys that differ between the two, in order. */
  changes: Change[];
  /** Those that came meanwhile under kept prefixes, by key and then newest first. They show a key that was changed and changed back. */
  versions: KeyVersion[];
}

/** @internal What a watcher needs of its client. */
export interface WatchSource extends GapSource {
  verifier: Verifier;
  root(when: { epoch?: number; minEpoch?: number; signal?: AbortSignal }): Promise<TrustedRoot>;
  /** `most` is how many records the link carries in one request, as far as is known before and after. */
  scan(span: Span, what: { limit: number; keysOnly: boolean }, epoch: number, signal?: AbortSignal, most?: number): Promise<{ scan: RangeScan; most: number }>;
  getMany(keys: Uint8Array[], header: Header, signal?: AbortSignal): Promise<KeyAnswer[]>;
}

/** One from a saved state has no digest. */
type HeldPage = Omit<ProvenPage, "records" | "digest"> & { records: Held[]; digest?: bigint };

/** A proven state, and how it differs from the one before. */
interface Step {
  root: TrustedRoot;
  pages: HeldPage[];
  update: Update;
}

interface Manner {
  keysOnly?: boolean | undefined;
  checkHistory?: boolean | undefined;
}

/** Some changed pages of one shard, and by how much the slots have moved, if that was proven. */
interface Changed {
  pages: HeldPage[];
  moves: ReadonlyMap<number, bigint> | undefined;
}

/** Copies what is kept of a page, so that a caller who changes an answer does not change that. */
function hold(page: ProvenPage): HeldPage {
  const keep = ({ key, valueHash, leaf: hashed, held }: Shown, i: number): Held => {
    const leaf = i > 0 && i < page.records.length - 1 ? hashed : undefined;
    if (held) return held.leaf === leaf ? held : { key, valueHash, leaf };
    return { key: copy(key, 0, key.length), valueHash: copy(valueHash, 0, valueHash.length), leaf };
  };
  return { ...page, records: page.records.map(keep) };
}

/** Returns the test of whether a statement follows from a held page and its proven move. */
function following({ pages, moves }: Changed): (statement: Statement) => boolean {
  const bySlot = new Map(pages.map((page) => [page.slot, page]));
  return ({ shard, slot, deed, digest }) => {
    const [page, by] = [bySlot.get(slot), moves?.get(slot)];
    if (page?.digest === undefined || by === undefined) return false;
    return shard === page.shard && equal(deed.lo, page.deed.lo) && equal(deed.hi, page.deed.hi) && digest === (page.digest + by) % R;
  };
}

/** Returns the records of pages in one list. It is several times as quick as flatMap. */
const recordsOf = <T>(pages: readonly { records: T[] }[]): T[] => ([] as T[]).concat(...pages.map((page) => page.records));

/** Returns the value hash of a key among records that are in order, or nothing. */
function hashOf(records: readonly Held[], key: Uint8Array): Uint8Array {
  for (let [lo, hi] = [0, records.length]; lo < hi; ) {
    const middle = (lo + hi) >> 1;
    const record = records[middle] as Held;
    const order = compare(record.key, key);
    if (order === 0) return record.valueHash;
    [lo, hi] = order < 0 ? [middle + 1, hi] : [lo, middle];
  }
  return EMPTY;
}

/** Joins pages that touch. */
function spansOf(pages: readonly Span[]): Span[] {
  const spans: Span[] = [];
  for (const { lo, hi } of pages) {
    const last = spans.at(-1);
    if (last && equal(last.hi, lo)) last.hi = hi;
    else spans.push({ lo, hi });
  }
  return spans;
}

function differences(held: readonly Held[], records: readonly RangeRecord[]): Change[] {
  const changes: Change[] = [];
  for (let [i, j] = [0, 0]; ; ) {
    const [old, record] = [held[i], records[j]];
    const order = old && record ? (old.key === record.key ? 0 : compare(old.key, record.key)) : old ? -1 : 1;
    if (old && order < 0) changes.push({ deleted: true, key: old.key });
    else if (!record) return changes;
    else if (!old || order > 0 || !equal(old.valueHash, record.valueHash)) changes.push({ deleted: false, ...recordOf(record) });
    if (order <= 0) i++;
    if (order >= 0) j++;
  }
}

/** Reports whether so many of a scan's records differ from those held, and its values are so small, that a range is the cheaper way to them. */
function suitsRange(held: readonly Held[], { pages }: RangeScan): boolean {
  const [spans, records] = [spansOf(pages), recordsOf(pages)];
  const changed = differences(held.filter(({ key }) => spans.some((span) => within(key, span))), records).filter((change) => !change.deleted).length;
  const bytes = records.reduce((total, { value }) => total + (value?.length ?? 0), 0);
  return records.length < changed * KEY_COST_RECORDS && bytes <= changed * MOST_BYTES_PER_CHANGE;
}

/** Returns the codes with which nodes refused a call. A failure that is no refusal has none. */
const codesOf = (error: unknown) =>
  error instanceof NoAnswerError ? error.failures.map((f) => (f.error instanceof RefusedError ? f.error.code : undefined)) : [];

/** The questions of one move that compare two epochs. There is a slower way around each. */
class Shortcuts {
  /** The window is the same for all shards, so none is asked about again. A liar could make each question take long. */
  private outsideWindow = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly signal: AbortSignal | undefined,
  ) {}

  /** Gives undefined in place of a NoAnswerError. Overloaded nodes and slow links are not asked for more, unless a node says that the question has no answer. */
  async ask<T>(attempt: (node: Connection) => Promise<T>): Promise<T | undefined> {
    try {
      return this.outsideWindow ? undefined : await this.nodes.ask(this.signal, attempt, CANNOT_COMPARE);
    } catch (error) {
      const codes = codesOf(error);
      this.outsideWindow ||= codes.includes("outside_window");
      const hopeless = this.outsideWindow || codes.includes("not_found");
      if (!(error instanceof NoAnswerError) || (!hopeless && (codes.includes("overloaded") || choked(error)))) throw error;
      return undefined;
    }
  }
}

/** Proves each epoch's changes under a prefix. After an error it is where it was. */
export class Watcher {
  private moving = false;
  private readonly gap: Gap;
  /** The steps that follow the watcher's, if they were proven while it waited at a gap. */
  private ahead: Step[] = [];
  /** Whether the next move may reread values by range. That saves time and may waste bytes, so moves that fail take the two ways in turn. */
  private byRange = true;

  private readonly keysOnly: boolean;
  private readonly checksHistory: boolean;

  /** @internal */
  constructor(
    private readonly source: WatchSource,
    private readonly span: Span,
    { keysOnly = false, checkHistory = false }: Manner,
    private root: TrustedRoot,
    private pages: HeldPage[],
  ) {
    this.gap = new Gap(source, span);
    this.keysOnly = keysOnly;
    this.checksHistory = checkHistory;
    if (!checkHistory) return;
    const { kept } = source.verifier;
    if (span.lo.includes(0) || !kept.some(({ prefix }) => meets(prefix, span.lo, span.hi))) {
      throw new RangeError("the client's option history lists no prefix of the watched keys");
    }
    checkHeld(kept, recordsOf(pages), root.header.epoch);
  }

  /** @internal */
  static async start(source: WatchSource, span: Span, manner: Manner, root: TrustedRoot, signal?: AbortSignal): Promise<Watcher> {
    return new Watcher(source, span, manner, root, (await source.scan(span, { limit: 0, keysOnly: true }, root.header.epoch, signal)).scan.pages.map(hold));
  }

  private get at(): Header {
    return this.root.header;
  }

  /** Returns all that the watcher knows, for `Client.resumeWatch`. It takes each key and about 34 bytes. Store it in one step with the updates so far. */
  save(): Uint8Array {
    return encodeWatchState({ prefix: this.span.lo, signedRoot: this.root.signedRoot, pages: this.pages });
  }

  /** The epoch that the watcher has reached. */
  get header(): Header {
    return { ...this.at, root: this.at.root.slice() };
  }

  /**
   * Moves to the next epoch. It passes over only those that the sealers' statement calls gone. If no node proves
   * one that should still be kept, or none is sealed within a few seconds, it rejects with a NoAnswerError, and may be called again.
   */
  async next(options: { signal?: AbortSignal } = {}): Promise<Update> {
    const { signal } = parseOptions(options, { signal: "signal?" });
    if (this.moving) throw new Error("next was called before the last call had ended");
    const proven = this.ahead.shift();
    if (proven) return this.take(proven);
    this.moving = true;
    try {
      const next = this.at.epoch + 1;
      // Each newer root waits for witnesses, so a watcher that is behind goes through those that it has.
      if (this.source.held() < next) await this.latest(next, signal);
      for (;;) {
        const epoch = Math.min(this.gap.aim(next), this.source.held());
        const step = await this.prove(epoch, signal).catch((error: unknown) => this.passOver(epoch, error, signal));
        const ahead: Step[] = [];
        if (!step || !(await this.gap.closes(next, epoch, (newest) => this.scout(step, ahead, newest, signal), signal))) continue;
        this.ahead = ahead;
        return this.take(step);
      }
    } finally {
      this.moving = false;
    }
  }

  private take({ root, pages, update }: Step): Update {
    [this.root, this.pages, this.byRange] = [root, pages, true];
    return update;
  }

  /** Adds the steps after a first one to ahead, while that has room. It ignores a failure, which the watcher will meet itself. */
  private async scout(first: Step, ahead: Step[], last: number, signal?: AbortSignal): Promise<void> {
    const sizeOf = ({ pages, update }: Step) => [...update.changes, ...update.versions].reduce((sum, c) => sum + c.key.length + ("value" in c ? (c.value?.length ?? 0) : 0), pages.length * HELD_PAGE_BYTES);
    const { root, pages } = ahead.at(-1) ?? first;
    let room = ahead.reduce((left, step) => left - sizeOf(step), MOST_AHEAD_BYTES);
    const scout = new Watcher(this.source, this.span, { keysOnly: this.keysOnly, checkHistory: this.checksHistory }, root, pages);
    while (room > 0 && scout.at.epoch < last) {
      const step = await scout.prove(scout.at.epoch + 1, signal).catch(() => undefined);
      if (!step) return;
      scout.take(step);
      ahead.push(step);
      room -= sizeOf(step);
    }
  }

  /** Throws the failure to prove an epoch, unless the watcher may aim at a later one. */
  private async passOver(epoch: number, error: unknown, signal?: AbortSignal): Promise<undefined> {
    const [{ gap, source }, next, codes] = [this, this.at.epoch + 1, codesOf(error)];
    if (!CANNOT_COMPARE.some((code) => codes.includes(code)) || !(await gap.passes(next, epoch, codes.includes("outside_window"), signal))) throw error;
    // A watcher that is too slow even for the latest epoch would otherwise never end the call.
    const outrun = epoch > next && epoch === source.held();
    if (gap.aim(next) > source.held()) await this.latest(next, signal);
    if (outrun || epoch >= source.held()) throw error;
    return undefined;
  }

  /** A step is true however old its root is, so the newest will do if no node has a recent one. It looks for that first, or one node could keep a watcher behind. */
  private latest(minEpoch: number, signal?: AbortSignal): Promise<TrustedRoot> {
    return this.source.root({ minEpoch, signal }).catch((error: unknown) => {
      const stale = error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof StaleRootError);
      if (!stale || this.source.held() < minEpoch) throw error;
      return this.source.root({ epoch: this.source.held(), signal });
    });
  }

  /** Proves the watched keys at an epoch. It leaves the watcher where it is. */
  private async prove(epoch: number, signal?: AbortSignal): Promise<Step> {
    const root = await this.source.root({ epoch, signal });
    const [{ header }, { kept }] = [root, this.source.verifier];
    const [shortcuts, byRange] = [new Shortcuts(this.source.nodes, signal), this.byRange];
    const changed = equal(header.root, this.at.root) ? [] : await this.changedPages(header, shortcuts);
    const results = await inPieces(changed.map(({ pages }) => pages), REQUEST_PAGES, async (some, shard) => {
      const older = { pages: some, moves: changed[shard]?.moves };
      const pages = await this.refresh(older, header, shortcuts, byRange, signal);
      return { pages: pages.map(hold), changes: differences(recordsOf(older.pages), recordsOf(pages)) };
    });
    const changes = results.flatMap((r) => r.changes);
    if (!this.keysOnly) await this.fetchValues(changes, header, signal);
    const [since, gone] = [this.at.epoch, new Set(changed.flatMap(({ pages }) => pages))];
    const pages = [...this.pages.filter((page) => !gone.has(page)), ...results.flatMap((r) => r.pages)].sort((a, b) => compare(a.lo, b.lo));
    if (this.checksHistory) {
      const held = recordsOf([...gone]);
      checkChanges(kept, changes, since, header.epoch, (key) => hashOf(held, key));
      if (kept.some(({ from }) => since < from && from <= header.epoch)) checkHeld(kept, recordsOf(pages), header.epoch);
    }
    return { root, pages, update: { since, header: { ...header, root: header.root.slice() }, ...takeVersions(kept, changes, since, header.epoch) } };
  }

  /** Gives their values to the changes that were found by their hashes. */
  private async fetchValues(changes: readonly Change[], header: Header, signal?: AbortSignal): Promise<void> {
    const lacking = changes.flatMap((change) => (change.deleted || change.value ? [] : change));
    const answers = await this.source.getMany(lacking.map(({ key }) => key), header, signal);
    for (const [i, change] of lacking.entries()) {
      change.value = answers[i]?.value;
      must(change.value !== undefined && equal(hash(change.value), change.valueHash), "the root proves two different answers for a key");
    }
  }

  /** Returns each shard's changed pages. If no node says which, as after a split, any may have. */
  private changedPages(header: Header, shortcuts: Shortcuts): Promise<Changed[]> {
    const shards = new Map<number, HeldPage[]>();
    for (const page of this.pages) {
      if (!shards.has(page.shard)) shards.set(page.shard, []);
      shards.get(page.shard)?.push(page);
    }
    return inPieces([[...shards]], 1, async (piece) => {
      const [shard, pages] = piece[0] as [number, HeldPage[]];
      const moves = await shortcuts.ask(async (node) => {
        const reply = await node.get("changes", { shard, since: this.at.epoch, epoch: header.epoch, local: 1 });
        const proven = this.source.verifier.provenMoves(shard, this.at.root, header.root, reply.base64("proof"));
        return new Map(proven.map(({ slot, by }) => [slot, by]));
      });
      return { pages: pages.filter((page) => moves?.has(page.slot) ?? true), moves };
    });
  }

  /** Proves the keys of older pages under header. It rereads them if no node has the older epoch. */
  private async refresh(older: Changed, header: Header, shortcuts: Shortcuts, byRange: boolean, signal?: AbortSignal): Promise<ProvenPage[]> {
    const pages: ProvenPage[] = [];
    let [spans, held] = [spansOf(older.pages), recordsOf(older.pages)];
    while (spans.length > 0) {
      const scans = await this.diff(spans, held, following(older), header, shortcuts);
      if (!scans) break;
      pages.push(...scans.flatMap((scan) => scan.pages));
      const rest = scans.at(-1)?.rest;
      spans = [...(rest ? [{ lo: rest.start, hi: rest.end }] : []), ...spans.slice(scans.length)];
      const from = spans[0]?.lo;
      held = from ? held.filter(({ key }) => compare(key, from) >= 0) : [];
    }
    for (const span of spans) for (const page of await this.reread(span, held, header, byRange, signal)) pages.push(page);
    return pages;
  }

  /** Proves all the keys and value hashes of a span. Where much has changed it takes the values along, if byRange is set. */
  private async reread({ lo, hi }: Span, held: readonly Held[], header: Header, byRange: boolean, signal?: AbortSignal): Promise<ProvenPage[]> {
    const pages: ProvenPage[] = [];
    let [mostHashes, mostValues] = [STEP_RECORDS, STEP_RECORDS];
    for (let step = { limit: STEP_RECORDS, keysOnly: true }; ; ) {
      const { scan, most } = await this.source.scan({ lo, hi }, step, header.epoch, signal, step.keysOnly ? mostHashes : mostValues);
      if (step.keysOnly) mostHashes = most;
      mostValues = Math.min(mostValues, most);
      pages.push(...scan.pages);
      const { next } = scan.answer;
      if (!next) return pages;
      lo = next;
      const suits = !this.keysOnly && suitsRange(held, scan);
      if (suits) this.byRange = !byRange;
      step = suits && byRange ? { limit: step.keysOnly ? TRIAL_RECORDS : STEP_RECORDS, keysOnly: false } : { limit: STEP_RECORDS, keysOnly: true };
    }
  }

  private diff(spans: readonly Span[], held: readonly Held[], proven: (statement: Statement) => boolean, header: Header, shortcuts: Shortcuts) {
    const body = concat([Uint8Array.of(1), list(spans.map(({ lo, hi }) => concat([withLength(lo), withLength(hi)])))]);
    const query = { since: this.at.epoch, epoch: header.epoch, keys_only: this.keysOnly ? 1 : undefined, local: 1, format: "bin" };
    return shortcuts.ask(async (node) => {
      const proof = afterHead(await node.post("diff", body, query)).bytes("the proof");
      return checkDiff(this.source.verifier.scheme, decodeG1(header.root), spans, held, this.keysOnly, proof, proven);
    });
  }
}
