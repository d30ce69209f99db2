// The notation of docs/formats.md. Every value has one encoding.

import { concat, copy, equal, isBytes, MAX_KEY_BYTES, shared, toBytes } from "./bytes.js";
import { must } from "./errors.js";

/** Reads fields in order, and throws a VerificationError on anything malformed. */
export class Reader {
  private at = 0;

  constructor(
    private readonly data: Uint8Array,
    maxBytes: number,
  ) {
    must(isBytes(data), "the input is not a Uint8Array");
    must(data.length <= maxBytes, `the input is over ${maxBytes} bytes`);
  }

  /** Returns a copy of the next n bytes. */
  fixed(n: number): Uint8Array {
    must(n <= this.data.length - this.at, "the input ends early");
    return copy(this.data, this.at, (this.at += n));
  }

  u8(): number {
    const byte = this.data[this.at++];
    must(byte !== undefined, "the input ends early");
    return byte;
  }

  bool(): boolean {
    const byte = this.u8();
    must(byte <= 1, "a bool is neither 0 nor 1");
    return byte === 1;
  }

  /** Reads a varint that may use all 64 bits. */
  bigVarint(): bigint {
    let value = 0n;
    for (let shift = 0n; ; shift += 7n) {
      const byte = this.u8();
      must(shift < 63n || byte <= 1, "a varint is over 64 bits");
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) {
        must(byte !== 0 || shift === 0n, "a varint is padded");
        return value;
      }
    }
  }

  /** Reads a varint that must be at most max. `what` names it in the error. */
  varint(what: string, max = Number.MAX_SAFE_INTEGER): number {
    // Most have one byte, and need no bigint.
    const value = (this.data[this.at] ?? 0x80) < 0x80 ? this.u8() : this.bigVarint();
    must(value <= max, `${what} is out of range`);
    return Number(value);
  }

  bytes(what: string, maxBytes?: number): Uint8Array {
    return this.fixed(this.varint(`the length of ${what}`, maxBytes));
  }

  /** Reads a list. Each item takes at least a byte, so the input bounds the work. */
  list<T>(what: string, item: () => T, maxItems?: number): T[] {
    return repeat(this.varint(`the number of ${what}`, maxItems), item);
  }

  /** Reads a key or fence that is written against base. */
  near(base: Uint8Array): Uint8Array {
    const head = this.varint("a shared prefix", 4 * base.length + 3);
    const prefix = head >> 2;
    const rest = (head & 3) + ((head & 3) === 3 ? this.varint("a key's length", MAX_KEY_BYTES) : 0);
    must(prefix + rest <= MAX_KEY_BYTES, "a key is too long");
    const result = concat([copy(base, 0, prefix), this.fixed(rest)]);
    must(shared(result, base) === prefix, "a key does not share all that it could");
    return result;
  }

  /** Reads a line that names the format and its version. */
  magic(line: string): void {
    const want = toBytes(line);
    must(equal(this.data.subarray(this.at, (this.at += want.length)), want), `the input is not in the format "${line.trim()}"`);
  }

  /** The number of bytes read so far. */
  get offset(): number {
    return this.at;
  }

  /** Returns a copy of what was read since an earlier offset. */
  since(offset: number): Uint8Array {
    return new Uint8Array(this.data.subarray(offset, this.at));
  }

  end(): void {
    must(this.at === this.data.length, "the input has bytes left over");
  }
}

/** Calls item n times. It allocates as it goes, since n may be a stranger's. */
export function repeat<T>(n: number, item: () => T): T[] {
  const items: T[] = [];
  while (items.length < n) items.push(item());
  return items;
}

/** Encodes a key as Reader.near reads it. */
export function near(key: Uint8Array, base: Uint8Array): Uint8Array {
  const prefix = shared(key, base);
  const rest = key.length - prefix;
  return concat([varint(4 * prefix + Math.min(rest, 3)), ...(rest < 3 ? [] : [varint(rest - 3)]), key.subarray(prefix)]);
}

/** Encodes a `varint`. */
export function varint(n: number): Uint8Array {
  const out: number[] = [];
  for (; n >= 128; n = Math.floor(n / 128)) out.push((n % 128) + 128);
  return Uint8Array.of(...out, n);
}

/** Encodes `bytes`. */
export function withLength(bytes: Uint8Array): Uint8Array {
  return concat([varint(bytes.length), bytes]);
}

/** Encodes a `list` of items that are encoded already. */
export function list(items: readonly Uint8Array[]): Uint8Array {
  return concat([varint(items.length), ...items]);
}
