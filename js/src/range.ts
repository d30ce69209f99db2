// Range proofs, and diffs, which are range proofs less the records that the reader holds.

import type { AskedRange, HeldRecord, RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
import {
  below, compare, EMPTY, equal, greatest, hash, HASH_BYTES, leastBound, MAX_KEY_BYTES, MAX_VALUE_BYTES, type Span, toBytes, within,
} from "./bytes.js";
import { decodeG1, type G1, G1_BYTES } from "./curve.js";
import { Reader, repeat } from "./encoding.js";
import { must } from "./errors.js";
import { covers, keyAmong, onlyVersions, versionsEnd, versionsStart } from "./history.js";
import { parseOptions } from "./options.js";
import { type Cell, fence, pageDigest, readPath } from "./page.js";
import { MAX_PROOF_BYTES } from "./proof.js";
import type { Claim, Scheme } from "./scheme.js";
import { mapInSteps, type Steps } from "./steps.js";

const SEGMENT = 0x13;
const DIFF = 0x17;
const MAX_RUNS = 256;
const MAX_SEGMENT_CELLS = 16384;

/** A point of an opening. It is decoded only if it is needed, which takes a square root. */
interface Point {
  bytes: Uint8Array;
  decoded?: G1;
}

/** That a slot holds a page's digest, and that its shard owns a range. */
export type Statement = Omit<Claim, "opening">;

/** Adjacent cells of one page, with the opening that shows the page under the root. */
interface Run extends Statement {
  opening: { a: Point[]; b: Point };
  cells: (Cell & Shown)[];
}

/** A record that the reader holds. Its leaf, if it has one, is that of its cell between the two records that are held beside it. */
export type Held = HeldRecord & Pick<Cell, "leaf">;

/** A cell's record, which a diff may take from those that are held. */
export type Shown = RangeRecord & Pick<Cell, "leaf"> & { held?: Held | undefined };

/** Reads one or more records, each after the one before it, and at most `most`. Their cells have no fences yet. */
type RecordsReader = (r: Reader, before: Pick<Shown, "key" | "held">, most: number) => Run["cells"];

/** Says that a slot holds these records of a range, and no others in the span. */
export type ProvenPage = Statement & Span & { records: Shown[] };

/** Returns what is wrong with a question, if anything is. */
export function faultOf({ start, end, limit }: RangeQuestion): string | undefined {
  if (start.length > MAX_KEY_BYTES || end.length > MAX_KEY_BYTES) return "a range's bounds are at most 1,024 bytes";
  if (!below(start, end)) return "a range's start must be below its end";
  if (!Number.isInteger(limit) || limit < 0) return "a range's limit is a whole number, or 0 for none";
  return undefined;
}

function readOpening(r: Reader, levels: number, previous: Run["opening"] | undefined): Run["opening"] {
  const readPoint = () => ({ bytes: r.fixed(G1_BYTES) });
  const same = r.varint("the number of shared points", previous ? levels : 0);
  const a = [...(previous?.a.slice(0, same) ?? []), ...repeat(levels - same, readPoint)];
  // A point has one encoding.
  const [fresh, old] = [a[same], previous?.a[same]];
  must(!fresh || !old || !equal(fresh.bytes, old.bytes), "a run repeats a point that it could share");
  return { a, b: readPoint() };
}

function claimOf(run: Run): Claim {
  const decode = (point: Point) => (point.decoded ??= decodeG1(point.bytes));
  return { ...run, opening: { a: run.opening.a.map(decode), b: decode(run.opening.b) } };
}

const readRecord: RecordsReader = (r, before) => {
  const key = r.near(before.key);
  const value = r.bool() ? r.bytes("a value", MAX_VALUE_BYTES) : undefined;
  return [{ lo: EMPTY, hi: EMPTY, key, value, valueHash: value ? hash(value) : r.fixed(HASH_BYTES), held: undefined, leaf: undefined }];
};

/** Returns the reader of a diff's steps: a record that is spelt out, or some in a row of held. */
function stepReader(held: readonly Held[]): RecordsReader {
  let next = 0;
  return (r, before, most) => {
    const kept = r.varint("the number of records kept", most);
    if (kept === 0) return readRecord(r, before, most);
    const skipped = r.varint("the number of records skipped", held.length - next - kept);
    must(skipped > 0 || !before.held, "a step could be part of the one before");
    next += skipped + kept;
    // Only a record inside the step is sure to have the neighbours that its leaf was made for.
    return held.slice(next - kept, next).map((record, i) => ({
      lo: EMPTY, hi: EMPTY, key: record.key, value: undefined, valueHash: record.valueHash, held: record,
      leaf: i > 0 && i < kept - 1 ? record.leaf : undefined,
    }));
  };
}

function readCells(r: Reader, deedLo: Uint8Array, maxCells: number, readRecords: RecordsReader): Run["cells"] {
  const count = r.varint("the number of cells", maxCells);
  must(count >= 1, "a run has no cells");
  const cells: Run["cells"] = [];
  const lo = r.near(deedLo);
  let previous: Run["cells"][number] | undefined;
  while (cells.length < count) {
    for (const cell of readRecords(r, previous ?? { key: lo }, count - cells.length)) {
      must(!previous || compare(previous.key, cell.key) < 0, "a run's keys are out of order");
      cell.lo = previous ? (previous.hi = fence(previous.key, cell.key)) : lo;
      if (cells.push(cell) === count) cell.hi = r.near(cell.key);
      previous = cell;
    }
  }
  return cells;
}

function* readSegment(scheme: Scheme, segment: Uint8Array, format: number, readRecords: RecordsReader): Steps<Run[]> {
  const r = new Reader(segment, MAX_PROOF_BYTES);
  must(r.u8() === format, "this is not the kind of range proof that was asked for, in version 1");
  let previous: Run | undefined;
  let cellsLeft = MAX_SEGMENT_CELLS;
  const readDeed = () => {
    const lo = r.near(EMPTY);
    return { lo, hi: r.near(lo) };
  };
  const readRun = () => {
    const position = scheme.readPosition(r);
    const opening = readOpening(r, scheme.levels, previous?.opening);
    const deed = previous?.shard === position.shard ? previous.deed : readDeed();
    const cells = readCells(r, deed.lo, cellsLeft, readRecords);
    cellsLeft -= cells.length;
    const digest = pageDigest(scheme.id, position, cells, readPath(r, cells.length));
    return (previous = { ...position, opening, deed, cells, digest });
  };
  const runs = yield* mapInSteps(Array<undefined>(r.varint("the number of runs", MAX_RUNS)), readRun);
  must(runs.length >= 1, "a segment has no runs");
  r.end();
  return runs;
}

/** Returns the keys that lie in both spans. */
function overlap(a: Span, b: Span): Span {
  return { lo: greatest(a.lo, b.lo), hi: leastBound(a.hi, b.hi) };
}

/** Returns what a caller is told of a record. */
export const recordOf = ({ key, value, valueHash }: RangeRecord): RangeRecord => ({ key, value, valueHash });

/** Follows a range through its segments. A segment that fails leaves the scan as it was. */
export class RangeScan {
  readonly pages: ProvenPage[] = [];
  /** Whether some keys were passed over as versions. */
  hid = false;
  private readonly question: RangeQuestion;
  private count = 0;
  /** Where the part not yet proven starts, or ends if descending; undefined once the answer is complete. */
  private next: Uint8Array | undefined;

  constructor(
    private readonly scheme: Scheme,
    asked: AskedRange,
  ) {
    const { start, end, ...rest } = parseOptions(asked, { start: "bytes", end: "bytes", limit: "number", keysOnly: "boolean?", descending: "boolean?", hideVersions: "array?" });
    const question = (this.question = { start: toBytes(start), end: toBytes(end), ...rest });
    const fault = faultOf(question);
    must(fault === undefined, fault ?? "");
    this.next = question.descending ? question.end : question.start;
  }

  /** What the segments so far have shown. */
  get answer(): RangeAnswer {
    const { question, next } = this;
    const records = this.pages.flatMap((page) => page.records.map(recordOf));
    return next && !this.onlyHiddenLeft ? { question, records, complete: false, next } : { question, records, complete: true };
  }

  /** The question that the next segment must answer, or undefined if the proof is whole. */
  get rest(): RangeQuestion | undefined {
    const { question, count, next } = this;
    if (!next || this.full || this.onlyHiddenLeft) return undefined;
    return { ...question, ...(question.descending ? { end: next } : { start: next }), limit: question.limit && question.limit - count };
  }

  private get full(): boolean {
    return this.question.limit > 0 && this.count >= this.question.limit;
  }

  /** Whether the rest of a segment is to be ignored. A node counts hidden versions too, so it is asked for more records than are wanted. */
  private get overshot(): boolean {
    return this.full && Boolean(this.question.hideVersions?.length);
  }

  /** Returns the key among whose versions a record or a bound lies, if the question leaves those out. */
  private hides(bound: Uint8Array): Uint8Array | undefined {
    return this.question.hideVersions?.some((prefix) => covers(prefix, bound)) ? keyAmong(bound) : undefined;
  }

  /** Moves past the hidden versions among which a segment has ended. They need no proof. */
  private skipVersions(): void {
    const [{ start, end, descending }, key] = [this.question, this.next && this.hides(this.next)];
    if (!key) return;
    this.moveTo(descending ? greatest(versionsStart(key), start) : leastBound(versionsEnd(key), end));
    this.hid = true;
  }

  /** Whether only one key's hidden versions are left. Asked as a question of its own, that rest would show them, so the answer is complete. */
  private get onlyHiddenLeft(): boolean {
    const { start, descending } = this.question;
    return Boolean(descending && this.next && this.hides(start) && onlyVersions(start, this.next));
  }

  /** Takes the versions under prefixes out of a finished scan whose question hid less. */
  dropVersions(prefixes: Uint8Array[]): void {
    if (prefixes.length === 0) return;
    this.question.hideVersions = prefixes;
    for (const page of this.pages) {
      const shown = page.records.filter(({ key }) => !this.hides(key));
      this.hid ||= shown.length < page.records.length;
      page.records = shown;
    }
    this.skipVersions();
    this.hid ||= this.onlyHiddenLeft;
  }

  private moveTo(reach: Uint8Array): void {
    this.next = equal(reach, this.question.descending ? this.question.start : this.question.end) ? undefined : reach;
  }

  /** Checks the next segment against root, and adds its records. */
  *add(root: G1, segment: Uint8Array): Steps<void> {
    const runs = yield* readSegment(this.scheme, segment, SEGMENT, readRecord);
    // The scan changes only in the last step, so nobody sees what is not proven yet.
    yield* this.scheme.checkClaims(root, yield* mapInSteps(runs, claimOf));
    const before = [this.next, this.count, this.pages.length] as const;
    try {
      for (const run of this.question.descending ? runs.reverse() : runs) {
        this.pass(run);
        if (this.overshot) break;
      }
      this.skipVersions();
    } catch (error) {
      [this.next, this.count, this.pages.length] = before;
      throw error;
    }
  }

  /** Moves through the cells of run, whose opening the caller checks. */
  pass({ shard, slot, deed, digest, cells }: Run): void {
    const { start, end, keysOnly, descending } = this.question;
    const page: ProvenPage = { shard, slot, deed, digest, lo: this.next ?? EMPTY, hi: this.next ?? EMPTY, records: [] };
    for (const cell of descending ? cells.reverse() : cells) {
      const next: Uint8Array | undefined = this.next;
      must(next !== undefined && !this.full, "the proof goes on past its answer");
      // A cell counts only inside its shard's deed (condition 4).
      const passed = overlap(overlap(deed, cell), descending ? { lo: start, hi: next } : { lo: next, hi: end });
      const [from, reach] = descending ? [passed.hi, passed.lo] : [passed.lo, passed.hi];
      must(equal(from, next) && below(passed.lo, passed.hi), "the proof leaves a gap, or a shard answers for keys that it does not own");
      const { key, value } = cell;
      const wanted = key.length > 0 && within(key, passed);
      must((value !== undefined) === (wanted && !keysOnly && !cell.held), "the proof has other values than were asked for");
      if (wanted && this.hides(key)) {
        this.hid = true;
      } else if (wanted) {
        page.records.push(cell);
        this.count++;
      }
      page[descending ? "lo" : "hi"] = reach;
      this.moveTo(reach);
      if (this.overshot) break;
    }
    this.pages.push(page);
  }
}

/**
 * Checks a diff of spans against root. It returns a scan for each span that it reaches; only the
 * last may be incomplete. What the caller has `proven` under root already needs no opening.
 */
export function* checkDiff(
  scheme: Scheme, root: G1, spans: readonly Span[], held: readonly Held[], keysOnly: boolean, diff: Uint8Array, proven?: (statement: Statement) => boolean,
): Steps<RangeScan[]> {
  const runs = yield* readSegment(scheme, diff, DIFF, stepReader(held));
  const scans: RangeScan[] = [];
  for (const run of runs) {
    if (!scans.at(-1)?.rest) {
      const span = spans[scans.length];
      must(span !== undefined, "the diff goes on past its last span");
      scans.push(new RangeScan(scheme, { start: span.lo, end: span.hi, limit: 0, keysOnly }));
    }
    scans.at(-1)?.pass(run);
    yield;
  }
  const unproven = runs.filter((run) => !proven?.(run));
  if (unproven.length > 0) yield* scheme.checkClaims(root, yield* mapInSteps(unproven, claimOf));
  return scans;
}

/**
 * Checks the start of each span against root, with one pairing check for many. A span's proof is a diff
 * against the records that it had, or a segment without values. The spans need no order.
 */
export function* checkSpans(scheme: Scheme, root: G1, spans: readonly (Span & { records: readonly Held[]; proof: Uint8Array })[], keysOnly: boolean): Steps<RangeScan[]> {
  const scans: RangeScan[] = [];
  let waiting: Run[] = [];
  for (const { lo, hi, records, proof } of spans) {
    const isDiff = proof[0] === DIFF;
    const scan = new RangeScan(scheme, { start: lo, end: hi, limit: 0, keysOnly: keysOnly || !isDiff });
    for (const run of yield* readSegment(scheme, proof, isDiff ? DIFF : SEGMENT, isDiff ? stepReader(records) : readRecord)) {
      scan.pass(run);
      waiting.push(run);
    }
    // A forger cannot make much pile up unchecked.
    if (scans.push(scan) < spans.length && waiting.length < MAX_RUNS) continue;
    yield* scheme.checkClaims(root, yield* mapInSteps(waiting, claimOf));
    waiting = [];
  }
  return scans;
}
