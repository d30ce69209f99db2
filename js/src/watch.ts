// Follows the roots, and proves what changes under a prefix.
//
// No node is believed about which records changed. A watcher holds the prefix's keys and value
// hashes, page by page. Each epoch it has every shard prove which pages differ, proves those
// afresh, and compares.
//
// A watcher of names, which have a page or two in each shard, skips the first part: see survey.ts.
//
// The proof of which pages differ also shows by how much each digest moved. So a page that had
// a proven digest has one again, and its opening, the dearest part of its proof, is not checked.

import type { Header, KeyAnswer, RangeRecord } from "./answers.js";
import { type Change, checkChanges, checkHeld, checkLoss, type KeyVersion, takeVersions } from "./audit.js";
import { compare, concat, copy, EMPTY, equal, hash, type Span, within } from "./bytes.js";
import { decodeG1, R } from "./curve.js";
import { list, withLength } from "./encoding.js";
import { LostEpochError, must, NoAnswerError, StaleRootError } from "./errors.js";
import type { TrustedRoot } from "./follower.js";
import { calledGoneAt, Gap, type GapSource } from "./gap.js";
import { keptAt, meets, stampOf } from "./history.js";
import { afterHead, type Connection } from "./http.js";
import type { Nodes } from "./nodes.js";
import { parseOptions } from "./options.js";
import { choked, inPieces } from "./parallel.js";
import { checkDiff, type Held, type ProvenPage, type RangeScan, recordOf, type Shown, type Statement } from "./range.js";
import { inSlices, mapInSteps } from "./steps.js";
import { CANNOT_COMPARE, codesOf, type HeldSpan, REQUEST_SPANS, type Survey } from "./survey.js";
import type { Unlisted } from "./unlisted.js";
import type { Verifier } from "./verifier.js";
import { keptSince, keyWithoutVersions, spansOf, withVersions } from "./watched.js";
import { encodeWatchState } from "./watchstate.js";

/** Changed pages in one request. */
const REQUEST_PAGES = 128;
/** The steps that are proven ahead take at most so much. Each counts its changes, and its list of pages. */
const [MOST_AHEAD_BYTES, HELD_PAGE_BYTES] = [16 << 20, 8];
/** Records in one step of a rereading. The first step with values is short, since they may be large. */
const [STEP_RECORDS, TRIAL_RECORDS] = [1000, 32];
/** Proving a key by itself costs about as much as so many records of a range. */
const KEY_COST_RECORDS = 3;
/** A range is not worth more bytes of values than this for each that changed. */
const MOST_BYTES_PER_CHANGE = 1024;
/**
 * A watcher is surveyed if it has at most FEW_PAGES, or NAME_PAGES for each of its shards, or as many for each of its
 * spans within one request. With more, it is cheaper to ask each shard which of them changed.
 */
const [FEW_PAGES, NAME_PAGES] = [32, 4];
/** A page that has grown too much for so many requests is left to the slower way, which reads large ranges better. */
const SURVEY_ROUNDS = 3;

/** Takes a watcher from one epoch to a later one. */
export interface Update {
  /** The epoch before, unless those between are gone or `catchUp` has passed them. */
  since: number;
  header: Header;
  /** All the keys that differ between the two, in order. */
  changes: Change[];
  /** Those that came meanwhile under kept prefixes, by key and then newest first. They show a key that was changed and changed back. */
  versions: KeyVersion[];
  /**
   * Epochs were passed over, and some watched keys had no kept history in them. Nothing shows what values
   * those had meanwhile, nor a record that came and went. If it is false, no change is hidden.
   */
  netOnly: boolean;
  /** A hand-over has undone the epoch `since`. The changes then also take back what was lost. */
  lost: boolean;
}

/** @internal What a watcher needs of its client. */
export interface WatchSource extends GapSource {
  verifier: Verifier;
  unlisted: Unlisted;
  give(epoch: number): void;
  root(when: { epoch?: number; minEpoch?: number; signal?: AbortSignal }): Promise<TrustedRoot>;
  /** `most` is how many records the link carries in one request, as far as is known before and after. */
  scan(span: Span, what: { limit: number; keysOnly: boolean }, epoch: number, signal?: AbortSignal, most?: number): Promise<{ scan: RangeScan; most: number }>;
  survey(spans: readonly HeldSpan[], when: { epoch?: number; minEpoch?: number; signal?: AbortSignal }, keysOnly: boolean): Promise<Survey | undefined>;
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

/** What each of a watcher's pages has become under a root. */
interface Surveyed {
  root: TrustedRoot;
  pages: ProvenPage[][];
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

/** Joins the neighbouring parts of one page, as merges leave them. */
function joinPages(pages: readonly HeldPage[]): HeldPage[] {
  const joined: HeldPage[] = [];
  for (const page of pages) {
    const last = joined.at(-1);
    if (last?.shard === page.shard && last.slot === page.slot && equal(last.hi, page.lo)) joined[joined.length - 1] = { ...last, hi: page.hi, records: [...last.records, ...page.records] };
    else joined.push(page);
  }
  return joined;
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

/** Proves the keys and value hashes of spans. */
async function firstPages(source: WatchSource, spans: readonly Span[], epoch: number, signal?: AbortSignal): Promise<ProvenPage[]> {
  const survey = await source.survey(spans.map((span) => ({ ...span, records: [] })), { epoch, signal }, true);
  const pages = await inPieces([[...spans.keys()]], 1, async ([i = 0]) => {
    const scan = survey?.scans[i];
    return (scan && !scan.rest ? scan : (await source.scan(spans[i] as Span, { limit: 0, keysOnly: true }, epoch, signal)).scan).pages;
  });
  return pages.flat();
}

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

/** Proves each epoch's changes to some keys. After an error it is where it was. */
export class Watcher {
  private moving = false;
  private readonly gap: Gap;
  /** The steps that follow the watcher's, if they were proven while it waited at a gap. */
  private ahead: Step[] = [];
  /** Whether the next move may reread values by range. That saves time and may waste bytes, so moves that fail take the two ways in turn. */
  private byRange = true;

  private spans: Span[];
  private readonly keysOnly: boolean;
  private readonly checksHistory: boolean;

  /** @internal */
  constructor(
    private readonly source: WatchSource,
    /** All the watched keys have it. */
    private readonly prefix: Uint8Array,
    { keysOnly = false, checkHistory = false }: Manner,
    private root: TrustedRoot,
    private pages: HeldPage[],
  ) {
    this.spans = spansOf(pages);
    this.gap = new Gap(source, this.spans);
    this.keysOnly = keysOnly;
    this.checksHistory = checkHistory;
    if (!checkHistory) return;
    const { kept } = source.verifier;
    if (!this.spans.some(({ lo, hi }) => !lo.includes(0) && kept.some((k) => meets(k.prefix, lo, hi)))) {
      throw new RangeError("the client's option history lists no prefix of the watched keys");
    }
    // The next step takes in the versions that the state lacks, and tests their keys.
    const lacking = this.spans.flatMap((span) => keyWithoutVersions(span, kept, Infinity) ?? []);
    checkHeld(kept, recordsOf(pages).filter(({ key }) => !lacking.some((other) => equal(key, other))), root.header.epoch);
  }

  /** @internal */
  static async start(source: WatchSource, prefix: Uint8Array, spans: readonly Span[], manner: Manner, root: TrustedRoot, signal?: AbortSignal): Promise<Watcher> {
    const pages = await firstPages(source, spans, root.header.epoch, signal);
    return new Watcher(source, prefix, manner, root, await inSlices(mapInSteps(pages, hold)));
  }

  private get at(): Header {
    return this.root.header;
  }

  /** Returns all that the watcher knows, for `Client.resumeWatch`. It takes each key and about 34 bytes. Store it in one step with the updates so far. */
  save(): Uint8Array {
    return encodeWatchState({ prefix: this.prefix, signedRoot: this.root.signedRoot, pages: this.pages });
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
    return this.move(options, async (signal) => {
      const proven = this.ahead.shift();
      if (proven) return proven;
      const next = this.at.epoch + 1;
      for (;;) {
        const epoch = Math.min(this.gap.aim(next), Math.max(next, this.source.held()));
        const step = await this.prove(epoch, signal).catch((error: unknown) => this.passOver(epoch, error, signal));
        const ahead: Step[] = [];
        if (!step || !(await this.gap.closes(next, epoch, (newest) => this.scout(step, ahead, newest, signal), signal))) continue;
        this.ahead = ahead;
        return step;
      }
    });
  }

  /**
   * Moves straight to the latest epoch, at a cost that does not depend on how far that is. It proves the net
   * change, and under a kept prefix every version between: see `netOnly`. It waits for a later epoch as `next` does.
   */
  async catchUp(options: { signal?: AbortSignal } = {}): Promise<Update> {
    return this.move(options, async (signal) => {
      const when = { minEpoch: this.at.epoch + 1, signal };
      const survey = await this.survey(when);
      const step = await this.stepTo(survey?.root ?? (await this.source.root(when)), survey, signal);
      this.ahead = [];
      return step;
    });
  }

  private async move(options: { signal?: AbortSignal }, prove: (signal?: AbortSignal) => Promise<Step>): Promise<Update> {
    const { signal } = parseOptions(options, { signal: "signal?" });
    if (this.moving) throw new Error("next or catchUp was called before the last call had ended");
    this.moving = true;
    try {
      const update = this.take(await prove(signal));
      this.source.give(update.header.epoch);
      return update;
    } finally {
      this.moving = false;
    }
  }

  private take({ root, pages, update }: Step): Update {
    if (this.lacksVersions(root.header.epoch)) this.spans = spansOf(pages);
    [this.root, this.pages, this.byRange] = [root, pages, true];
    return update;
  }

  /** Adds the steps after a first one to ahead, while that has room. It ignores a failure, which the watcher will meet itself. */
  private async scout(first: Step, ahead: Step[], last: number, signal?: AbortSignal): Promise<void> {
    const sizeOf = ({ pages, update }: Step) => [...update.changes, ...update.versions].reduce((sum, c) => sum + c.key.length + ("value" in c ? (c.value?.length ?? 0) : 0), pages.length * HELD_PAGE_BYTES);
    const { root, pages } = ahead.at(-1) ?? first;
    let room = ahead.reduce((left, step) => left - sizeOf(step), MOST_AHEAD_BYTES);
    const scout = new Watcher(this.source, this.prefix, { keysOnly: this.keysOnly, checkHistory: this.checksHistory }, root, pages);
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
    const mayBeGone = CANNOT_COMPARE.some((code) => codes.includes(code)) || source.newestVerifier().isLost(epoch);
    if (epoch > source.held() || !mayBeGone || !(await gap.passes(next, epoch, calledGoneAt(error), signal))) throw error;
    // A watcher that is too slow even for the latest epoch would otherwise never end the call.
    const outrun = epoch > next && epoch === source.held();
    if (gap.aim(next) >= source.held()) await this.latest(next, signal);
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
    const survey = this.source.newestVerifier().isLost(epoch) ? undefined : await this.survey({ epoch, signal });
    // Each newer root waits for witnesses, so a watcher that is behind goes through those that it has.
    if (this.source.held() < epoch) await this.latest(epoch, signal);
    return this.stepTo(survey?.root ?? (await this.source.root({ epoch, signal })), survey, signal);
  }

  /** Gives undefined if the step must go shard by shard. */
  private async survey(when: Parameters<WatchSource["survey"]>[1]): Promise<Surveyed | undefined> {
    const { pages, at } = this;
    // Over many epochs it is better for one request's pages, and for any number of names, since shards may not know the first epoch.
    const ofNames = NAME_PAGES * this.spans.length;
    const shards = new Set(pages.map((page) => page.shard)).size;
    const most = when.epoch === at.epoch + 1 ? Math.min(REQUEST_SPANS * shards, Math.max(FEW_PAGES, ofNames)) : Math.max(REQUEST_SPANS, ofNames);
    if (pages.length > Math.max(most, NAME_PAGES * shards)) return undefined;
    const proven = pages.map((): ProvenPage[] => []);
    let left = pages.map(({ lo, hi, records }, page) => ({ lo, hi, records, since: at.epoch, page }));
    for (let round = 0; round < SURVEY_ROUNDS; round++) {
      const survey = await this.source.survey(left, when, this.keysOnly);
      if (!survey) break;
      // What is left of a page, as after a split through it, is asked for again.
      left = left.flatMap((span, i) => {
        const { pages: shown, rest } = survey.scans[i] as RangeScan;
        proven[span.page]?.push(...shown);
        return rest ? { ...span, lo: rest.start, records: span.records.filter(({ key }) => compare(key, rest.start) >= 0) } : [];
      });
      if (left.length === 0) return { root: survey.root, pages: proven };
      when = { epoch: survey.root.header.epoch, signal: when.signal };
    }
    return undefined;
  }

  /** Returns the pages that may differ under header, and what has become of them. */
  private async compare(header: Header, survey: Surveyed | undefined, signal?: AbortSignal) {
    const outcome = (older: HeldPage[], pages: ProvenPage[]) => ({ older, pages: pages.map(hold), changes: differences(recordsOf(older), recordsOf(pages)) });
    if (equal(header.root, this.at.root)) return [];
    if (survey) return survey.pages.map((pages, i) => outcome(this.pages.slice(i, i + 1), pages));
    const [shortcuts, byRange] = [new Shortcuts(this.source.nodes, signal), this.byRange];
    const changed = await this.changedPages(header, shortcuts);
    return inPieces(changed.map(({ pages }) => pages), REQUEST_PAGES, async (some, shard) =>
      outcome(some, await this.refresh({ pages: some, moves: changed[shard]?.moves }, header, shortcuts, byRange, signal)));
  }

  /** It does if it began with a config from before the history of some of its keys was kept. */
  private lacksVersions(epoch: number): boolean {
    const { kept } = this.source.verifier;
    return kept.length > 0 && this.spans.some((span) => keyWithoutVersions(span, kept, epoch));
  }

  /** It is `compare` for a watcher that lacks versions, and takes those in. The ones up to its own epoch are no changes. */
  private async widen({ epoch }: Header, signal?: AbortSignal) {
    const { kept } = this.source.verifier;
    const pages = await firstPages(this.source, withVersions(this.spans, kept, epoch), epoch, signal);
    const changes = differences(recordsOf(this.pages), recordsOf(pages)).filter(({ key }) => {
      const [under, stamp] = [keptAt(kept, key, epoch), stampOf(key)];
      return !under || !stamp || (stamp.era === under.era && stamp.epoch > this.at.epoch) || this.spans.some((span) => within(key, span));
    });
    return [{ older: this.pages, pages: pages.map(hold), changes }];
  }

  private async stepTo(root: TrustedRoot, survey: Surveyed | undefined, signal?: AbortSignal): Promise<Step> {
    const [{ header }, { kept }] = [root, this.source.verifier];
    const verifier = this.source.newestVerifier();
    const isLost = (epoch: number) => !verifier.precedes(epoch, header.epoch);
    const widens = this.lacksVersions(header.epoch);
    const results = await (widens ? this.widen(header, signal) : this.compare(header, survey, signal));
    const changes = results.flatMap((r) => r.changes);
    await this.source.unlisted.refuse(changes, header.epoch, signal);
    if (!this.keysOnly) await this.fetchValues(changes, header, signal);
    const [since, gone] = [this.at.epoch, new Set(results.flatMap((r) => r.older))];
    const pages = joinPages([...this.pages.filter((page) => !gone.has(page)), ...results.flatMap((r) => r.pages)].sort((a, b) => compare(a.lo, b.lo)));
    if (this.checksHistory) {
      const undone = kept.find(({ prefix, from }) => from <= header.epoch && isLost(from) && this.spans.some(({ lo, hi }) => meets(prefix, lo, hi)));
      if (undone) throw new LostEpochError(undone.from);
      const held = recordsOf([...gone]);
      if (isLost(since)) checkLoss(kept, changes, since, isLost);
      else checkChanges(kept, changes, since, header.epoch, (key) => hashOf(held, key));
      if (widens || isLost(since) || kept.some(({ from }) => since < from && from <= header.epoch)) checkHeld(kept, recordsOf(pages), header.epoch);
    }
    const netOnly = verifier.firstAfter(since) < header.epoch && !keptSince(kept.filter(({ from }) => !verifier.isLost(from)), this.spans, since);
    return { root, pages, update: { since, header: { ...header, root: header.root.slice() }, netOnly, lost: isLost(since), ...takeVersions(kept, changes, since, header.epoch) } };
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
        const proven = await inSlices(this.source.verifier.provenMoves(shard, this.at.root, header.root, reply.base64("proof")), node.signal);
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
      return inSlices(checkDiff(this.source.verifier.scheme, decodeG1(header.root), spans, held, this.keysOnly, proof, proven), node.signal);
    });
  }
}
