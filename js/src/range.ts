// Range proofs, and diffs, which are range proofs less the records that the reader holds.

import type { HeldRecord, RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
import {
  below, compare, EMPTY, equal, greatest, hash, HASH_BYTES, leastBound, MAX_KEY_BYTES, MAX_VALUE_BYTES, type Span, within,
} from "./bytes.js";
import { type G1, samePoint } from "./curve.js";
import { Reader, repeat } from "./encoding.js";
import { must } from "./errors.js";
import { checkOptions } from "./options.js";
import { type Cell, fence, pageDigest, readPath } from "./page.js";
import { MAX_PROOF_BYTES, readG1 } from "./proof.js";
import type { Claim, Opening, Position, Scheme } from "./scheme.js";

const SEGMENT = 0x13;
const DIFF = 0x17;
const MAX_RUNS = 256;
const MAX_SEGMENT_CELLS = 16384;

/** Adjacent cells of one page, with the claim that the page is under the root. */
interface Run extends Claim {
  cells: (Cell & Shown)[];
}

/** A cell's record, which a diff may take from those that are held. */
type Shown = RangeRecord & { held?: true };

/** Reads one or more records, each after the one before it, and at most `most`. */
type RecordsReader = (r: Reader, before: Pick<Shown, "key" | "held">, most: number) => Shown[];

/** Says that a slot holds these records of a range, and no others in the span. */
export type ProvenPage = Position & Span & { records: RangeRecord[] };

/** Returns what is wrong with a question, if anything is. */
export function faultOf({ start, end, limit }: RangeQuestion): string | undefined {
  if (start.length > MAX_KEY_BYTES || end.length > MAX_KEY_BYTES) return "a range's bounds are at most 1,024 bytes";
  if (!below(start, end)) return "a range's start must be below its end";
  if (!Number.isInteger(limit) || limit < 0) return "a range's limit is a whole number, or 0 for none";
  return undefined;
}

function readOpening(r: Reader, levels: number, previous: Opening | undefined): Opening {
  const same = r.varint("the number of shared points", previous ? levels : 0);
  const a = [...(previous?.a.slice(0, same) ?? []), ...repeat(levels - same, () => readG1(r))];
  const [fresh, old] = [a[same], previous?.a[same]];
  must(!fresh || !old || !samePoint(fresh, old), "a run repeats a point that it could share");
  return { a, b: readG1(r) };
}

const readRecord: RecordsReader = (r, before) => {
  const key = r.near(before.key);
  const value = r.bool() ? r.bytes("a value", MAX_VALUE_BYTES) : undefined;
  return [{ key, value, valueHash: value ? hash(value) : r.fixed(HASH_BYTES) }];
};

/** Returns the reader of a diff's steps: a record that is spelt out, or some in a row of held. */
function stepReader(held: readonly HeldRecord[]): RecordsReader {
  let next = 0;
  return (r, before, most) => {
    const kept = r.varint("the number of records kept", most);
    if (kept === 0) return readRecord(r, before, most);
    const skipped = r.varint("the number of records skipped", held.length - next - kept);
    must(skipped > 0 || !before.held, "a step could be part of the one before");
    next += skipped + kept;
    return held.slice(next - kept, next).map(({ key, valueHash }) => ({ key, valueHash, value: undefined, held: true }));
  };
}

function readCells(r: Reader, deedLo: Uint8Array, maxCells: number, readRecords: RecordsReader): Run["cells"] {
  const count = r.varint("the number of cells", maxCells);
  must(count >= 1, "a run has no cells");
  const cells: Run["cells"] = [];
  let lo = r.near(deedLo);
  while (cells.length < count) {
    for (const { key, value, valueHash, held } of readRecords(r, cells.at(-1) ?? { key: lo }, count - cells.length)) {
      const previous = cells.at(-1);
      if (previous) {
        must(compare(previous.key, key) < 0, "a run's keys are out of order");
        lo = previous.hi = fence(previous.key, key);
      }
      cells.push({ lo, hi: cells.length + 1 === count ? r.near(key) : EMPTY, key, value, valueHash, held });
    }
  }
  return cells;
}

function readSegment(scheme: Scheme, segment: Uint8Array, format: number, readRecords: RecordsReader): Run[] {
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
  const runs = r.list("runs", readRun, MAX_RUNS);
  must(runs.length >= 1, "a segment has no runs");
  r.end();
  return runs;
}

/** Returns the part of wanted that lies in all of spans. A cell counts only inside its shard's deed (condition 4). */
function overlap(spans: readonly Span[], wanted: Span): Span {
  return spans.reduce((both, { lo, hi }) => ({ lo: greatest(both.lo, lo), hi: leastBound(both.hi, hi) }), wanted);
}

/** Follows a range through its segments. A segment that fails leaves the scan as it was. */
export class RangeScan {
  readonly pages: ProvenPage[] = [];
  private count = 0;
  /** Where the part not yet proven starts, or ends if descending; undefined once the answer is complete. */
  private next: Uint8Array | undefined;

  constructor(
    private readonly scheme: Scheme,
    private readonly question: RangeQuestion,
  ) {
    checkOptions(question, { start: "bytes", end: "bytes", limit: "number", keysOnly: "boolean", descending: "boolean" });
    const fault = faultOf(question);
    must(fault === undefined, fault ?? "");
    this.next = question.descending ? question.end : question.start;
  }

  /** What the segments so far have shown. */
  get answer(): RangeAnswer {
    const { question, next } = this;
    const records = this.pages.flatMap((page) => page.records);
    return next ? { question, records, complete: false, next } : { question, records, complete: true };
  }

  /** The question that the next segment must answer, or undefined if the proof is whole. */
  get rest(): RangeQuestion | undefined {
    const { question, count, next } = this;
    if (!next || this.full) return undefined;
    return { ...question, ...(question.descending ? { end: next } : { start: next }), limit: question.limit && question.limit - count };
  }

  private get full(): boolean {
    return this.question.limit > 0 && this.count >= this.question.limit;
  }

  /** Checks the next segment against root, and adds its records. */
  add(root: G1, segment: Uint8Array): void {
    const runs = readSegment(this.scheme, segment, SEGMENT, readRecord);
    const before = [this.next, this.count, this.pages.length] as const;
    try {
      for (const run of this.question.descending ? runs.reverse() : runs) this.pass(run);
      this.scheme.checkClaims(root, runs);
    } catch (error) {
      [this.next, this.count, this.pages.length] = before;
      throw error;
    }
  }

  /** Moves through the cells of run, whose opening the caller checks. */
  pass({ shard, slot, deed, cells }: Run): void {
    const { start, end, keysOnly, descending } = this.question;
    const page: ProvenPage = { shard, slot, lo: this.next ?? EMPTY, hi: this.next ?? EMPTY, records: [] };
    for (const cell of descending ? cells.reverse() : cells) {
      const next: Uint8Array | undefined = this.next;
      must(next !== undefined && !this.full, "the proof goes on past its answer");
      const passed = overlap([deed, cell], descending ? { lo: start, hi: next } : { lo: next, hi: end });
      const [from, reach] = descending ? [passed.hi, passed.lo] : [passed.lo, passed.hi];
      must(equal(from, next) && below(passed.lo, passed.hi), "the proof leaves a gap, or a shard answers for keys that it does not own");
      const { key, value, valueHash } = cell;
      const wanted = key.length > 0 && within(key, passed);
      must((value !== undefined) === (wanted && !keysOnly && !cell.held), "the proof has other values than were asked for");
      if (wanted) {
        page.records.push({ key, value, valueHash });
        this.count++;
      }
      page[descending ? "lo" : "hi"] = reach;
      this.next = equal(reach, descending ? start : end) ? undefined : reach;
    }
    this.pages.push(page);
  }
}

/** Checks a diff of spans against root. It returns a scan for each span that it reaches; only the last may be incomplete. */
export function checkDiff(scheme: Scheme, root: G1, spans: readonly Span[], held: readonly HeldRecord[], keysOnly: boolean, diff: Uint8Array): RangeScan[] {
  const runs = readSegment(scheme, diff, DIFF, stepReader(held));
  const scans: RangeScan[] = [];
  for (const run of runs) {
    if (!scans.at(-1)?.rest) {
      const span = spans[scans.length];
      must(span !== undefined, "the diff goes on past its last span");
      scans.push(new RangeScan(scheme, { start: span.lo, end: span.hi, limit: 0, keysOnly }));
    }
    scans.at(-1)?.pass(run);
  }
  scheme.checkClaims(root, runs);
  return scans;
}
