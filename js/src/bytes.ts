import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

export const MAX_KEY_BYTES = 1024;
export const MAX_VALUE_BYTES = 1 << 20;
export const HASH_BYTES = 32;
export const EMPTY: Uint8Array = new Uint8Array(0);

/** Bytes, or text that stands for its UTF-8. */
export type BytesOrText = Uint8Array | string;

const encoder = new TextEncoder();

/** Reports whether value is a Uint8Array, of this realm or another. No other array is sure to hold bytes. */
export function isBytes(value: unknown): value is Uint8Array {
  return ArrayBuffer.isView(value) && Object.prototype.toString.call(value) === "[object Uint8Array]";
}

/** Returns the bytes of input, in an array that the caller does not share. */
export function toBytes(input: BytesOrText): Uint8Array {
  if (isBytes(input)) return new Uint8Array(input);
  if (typeof input !== "string") throw new TypeError("expected a string or a Uint8Array");
  // TextEncoder would substitute U+FFFD, and so ask about a different key.
  if (/\p{Surrogate}/u.test(input)) throw new RangeError("the text has a lone surrogate, which UTF-8 cannot hold");
  return encoder.encode(input);
}

/** Returns bytes as lower-case hex. */
export const toHex: (bytes: Uint8Array) => string = bytesToHex;

/** Decodes hex of either case, and throws if it is malformed. */
export const fromHex: (hex: string) => Uint8Array = hexToBytes;

/** Joins parts into one array. */
export function concat(parts: readonly Uint8Array[]): Uint8Array {
  const out = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    out.set(part, at);
    at += part.length;
  }
  return out;
}

// Making a hasher costs more than a short input does, and a page's tree has hundreds.
const [fresh, hasher] = [sha256.create(), sha256.create()];
const digest = new Uint8Array(HASH_BYTES);

/** Returns the SHA-256 of the parts' concatenation. */
export function hash(...parts: Uint8Array[]): Uint8Array {
  return shortHash(HASH_BYTES, parts);
}

/** Returns the first `length` bytes of what hash does. */
export function shortHash(length: number, parts: readonly Uint8Array[]): Uint8Array {
  fresh._cloneInto(hasher);
  for (const part of parts) hasher.update(part);
  hasher.digestInto(digest);
  return copy(digest, 0, length);
}

/** Copies the bytes from one offset up to another. For a few, that is far cheaper than a slice or a subarray. */
export function copy(bytes: Uint8Array, from: number, to: number): Uint8Array {
  if (to - from > 2 * HASH_BYTES) return new Uint8Array(bytes.subarray(from, to));
  const out = new Uint8Array(to - from);
  for (let i = from; i < to; i++) out[i - from] = bytes[i] as number;
  return out;
}

/** Encodes n big-endian in `width` bytes. */
export function uint(width: number, n: number): Uint8Array {
  const out = new Uint8Array(width);
  for (let i = width - 1; i >= 0; i--, n = Math.floor(n / 256)) out[i] = n % 256;
  return out;
}

/** Decodes a big-endian number of at least one byte. */
export function toBigInt(bytes: Uint8Array): bigint {
  return BigInt("0x" + toHex(bytes));
}

/** Returns the length of the longest common prefix. */
export function shared(a: Uint8Array, b: Uint8Array): number {
  let n = 0;
  while (n < a.length && n < b.length && a[n] === b[n]) n++;
  return n;
}

/** Orders byte strings, a prefix first. */
export function compare(a: Uint8Array, b: Uint8Array): number {
  const n = shared(a, b);
  return n < a.length && n < b.length ? (a[n] as number) - (b[n] as number) : a.length - b.length;
}

/** Reports whether a and b hold the same bytes. */
export function equal(a: Uint8Array, b: Uint8Array): boolean {
  return a === b || compare(a, b) === 0;
}

/** The keys from lo up to, but not including, hi. An empty hi is no bound. */
export interface Span {
  lo: Uint8Array;
  hi: Uint8Array;
}

/** Reports whether key is under the upper bound hi. */
export function below(key: Uint8Array, hi: Uint8Array): boolean {
  return hi.length === 0 || compare(key, hi) < 0;
}

/** Reports whether span holds key. */
export function within(key: Uint8Array, span: Span): boolean {
  return compare(span.lo, key) <= 0 && below(key, span.hi);
}

/** Returns the place of the last of some ascending ranges that starts at key or below it, or else 0. */
export function placeOf(ranges: readonly { lo: Uint8Array }[], key: Uint8Array): number {
  let [first, end] = [0, ranges.length];
  while (end - first > 1) {
    const middle = (first + end) >> 1;
    if (compare(ranges[middle]?.lo ?? key, key) <= 0) first = middle;
    else end = middle;
  }
  return first;
}

/** Returns the greater of two keys or lower bounds. */
export function greatest(a: Uint8Array, b: Uint8Array): Uint8Array {
  return compare(a, b) < 0 ? b : a;
}

/** Returns the lesser of two upper bounds. */
export function leastBound(a: Uint8Array, b: Uint8Array): Uint8Array {
  return a.length > 0 && below(a, b) ? a : b;
}
