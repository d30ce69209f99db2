// Range proofs.

import type { RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
import {
  below, compare, EMPTY, equal, greatest, hash, HASH_BYTES, leastBound, MAX_KEY_BYTES, MAX_VALUE_BYTES, type Span, within,
} from "./bytes.js";
import { type G1, samePoint } from "./curve.js";
import { Reader, repeat } from "./encoding.js";
import { must } from "./errors.js";
import { checkOptions } from "./options.js";
import { type Cell, fence, pageDigest, readPath } from "./page.js";
import { MAX_PROOF_BYTES, readG1 } from "./proof.js";
import type { Claim, Opening, Scheme } from "./scheme.js";

const SEGMENT = 0x13;
const MAX_RUNS = 256;
const MAX_SEGMENT_CELLS = 16384;

/** Adjacent cells of one page, with the claim that the page is under the root. */
interface Run extends Claim {
  cells: (Cell & RangeRecord)[];
}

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

function readCells(r: Reader, deedLo: Uint8Array, maxCells: number): Run["cells"] {
  const count = r.varint("the number of cells", maxCells);
  must(count >= 1, "a run has no cells");
  const cells: Run["cells"] = [];
  let lo = r.near(deedLo);
  let key = lo;
  while (cells.length < count) {
    const previous = cells.at(-1);
    key = r.near(key);
    if (previous) {
      must(compare(previous.key, key) < 0, "a run's keys are out of order");
      lo = previous.hi = fence(previous.key, key);
    }
    const value = r.bool() ? r.bytes("a value", MAX_VALUE_BYTES) : undefined;
    const valueHash = value ? hash(value) : r.fixed(HASH_BYTES);
    cells.push({ lo, hi: cells.length + 1 === count ? r.near(key) : EMPTY, key, value, valueHash });
  }
  return cells;
}

function readSegment(scheme: Scheme, segment: Uint8Array): Run[] {
  const r = new Reader(segment, MAX_PROOF_BYTES);
  must(r.u8() === SEGMENT, "this is not a range proof of version 1");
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
    const cells = readCells(r, deed.lo, cellsLeft);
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
  private readonly records: RangeRecord[] = [];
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
    const { question, records, next } = this;
    return next ? { question, records, complete: false, next } : { question, records, complete: true };
  }

  /** The question that the next segment must answer, or undefined if the proof is whole. */
  get rest(): RangeQuestion | undefined {
    const { question, records, next } = this;
    if (!next || this.reachesLimit(0)) return undefined;
    return { ...question, ...(question.descending ? { end: next } : { start: next }), limit: question.limit && question.limit - records.length };
  }

  private reachesLimit(more: number): boolean {
    return this.question.limit > 0 && this.records.length + more >= this.question.limit;
  }

  /** Checks the next segment against root, and adds its records. */
  add(root: G1, segment: Uint8Array): void {
    const { start, end, keysOnly, descending } = this.question;
    const inOrder = <T>(items: T[]) => (descending ? items.reverse() : items);
    const runs = inOrder(readSegment(this.scheme, segment));
    const found: RangeRecord[] = [];
    let next = this.next;
    for (const { deed, cells } of runs) {
      for (const cell of inOrder(cells)) {
        must(next !== undefined && !this.reachesLimit(found.length), "the proof goes on past its answer");
        const passed: Span = overlap([deed, cell], descending ? { lo: start, hi: next } : { lo: next, hi: end });
        const [from, reach] = descending ? [passed.hi, passed.lo] : [passed.lo, passed.hi];
        must(equal(from, next) && below(passed.lo, passed.hi), "the proof leaves a gap, or a shard answers for keys that it does not own");
        const { key, value, valueHash } = cell;
        const wanted = key.length > 0 && within(key, passed);
        must((value !== undefined) === (wanted && !keysOnly), "the proof has other values than were asked for");
        if (wanted) found.push({ key, value, valueHash });
        next = equal(reach, descending ? start : end) ? undefined : reach;
      }
    }
    this.scheme.checkClaims(root, runs);
    for (const record of found) this.records.push(record);
    this.next = next;
  }
}
