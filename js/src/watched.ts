// The keys that a watcher follows, as spans.

import { below, compare, concat, equal, MAX_KEY_BYTES, shared, type Span } from "./bytes.js";
import { faultOfKept, type Kept, keptAt, keyAmong } from "./history.js";

/** Returns the least string above every key that starts with prefix, or no bound. */
export function prefixEnd(prefix: Uint8Array): Uint8Array {
  let length = prefix.length;
  while (prefix[length - 1] === 0xff) length--;
  return prefix.slice(0, length).map((byte, i) => (i === length - 1 ? byte + 1 : byte));
}

/** Returns the keys of some prefixes and keys, in order and joined where they touch. A kept key comes with its versions. */
export function spansOfNames(prefixes: readonly Uint8Array[], keys: readonly Uint8Array[], kept: readonly Kept[]): Span[] {
  const keyEnd = (key: Uint8Array) => (key.length === MAX_KEY_BYTES ? prefixEnd(key) : concat([key, Uint8Array.of(0)]));
  const all = [...prefixes.map((lo) => ({ lo, hi: prefixEnd(lo) })), ...keys.map((lo) => ({ lo, hi: keyEnd(lo) }))];
  return withVersions(all.sort((a, b) => compare(a.lo, b.lo)), kept, Infinity);
}

/** Returns the last key of a span, if that is kept at an epoch and the span ends before its versions do. */
export function keyWithoutVersions({ lo, hi }: Span, kept: readonly Kept[], epoch: number): Uint8Array | undefined {
  const key = keyAmong(hi);
  return key && keptAt(kept, key, epoch) && !faultOfKept(key) && compare(lo, key) <= 0 ? key : undefined;
}

/** Has sorted spans take in the versions of each of their keys that is kept at an epoch, and joins those that touch. */
export function withVersions(spans: readonly Span[], kept: readonly Kept[], epoch: number): Span[] {
  const joined: Span[] = [];
  for (const given of spans) {
    const [key, last] = [keyWithoutVersions(given, kept, epoch), joined.at(-1)];
    const span = { lo: given.lo, hi: key ? concat([key, Uint8Array.of(1)]) : given.hi };
    if (!last || (last.hi.length > 0 && compare(last.hi, span.lo) < 0)) joined.push(span);
    else if (last.hi.length > 0 && below(last.hi, span.hi)) last.hi = span.hi;
  }
  return joined;
}

/** Returns the longest prefix of all the names. */
export const commonPrefix = (names: readonly Uint8Array[]) => names.reduce((a, b) => a.subarray(0, shared(a, b)));

/** Joins pages that touch. */
export function spansOf(pages: readonly Span[]): Span[] {
  const spans: Span[] = [];
  for (const { lo, hi } of pages) {
    const last = spans.at(-1);
    if (last && equal(last.hi, lo)) last.hi = hi;
    else spans.push({ lo, hi });
  }
  return spans;
}

/** Reports whether all the keys of spans have had their history kept since an epoch. */
export function keptSince(kept: readonly Kept[], spans: readonly Span[], epoch: number): boolean {
  return spans.every(({ lo, hi }) => {
    for (let at = lo; below(at, hi); ) {
      const found = keptAt(kept, at);
      if (!found || found.from > epoch) return false;
      at = prefixEnd(found.prefix); // Text has no byte 0xff, so that is a bound.
    }
    return true;
  });
}
