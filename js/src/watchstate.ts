// A watcher's saved state, in the format of the Go client's.

import type { HeldRecord } from "./answers.js";
import { concat, equal, hash, HASH_BYTES, isBytes, MAX_KEY_BYTES, type Span, toBytes } from "./bytes.js";
import { list, Reader, varint, withLength } from "./encoding.js";
import { must } from "./errors.js";

const MAGIC = "shardroot watch 1\n";

/** All that a watcher knows at one epoch. The pages tile the watched keys, which all have the prefix. */
export interface WatchState {
  prefix: Uint8Array;
  signedRoot: Uint8Array;
  pages: ({ shard: number; slot: number; deed: Span; records: HeldRecord[] } & Span)[];
}

export function encodeWatchState({ prefix, signedRoot, pages }: WatchState): Uint8Array {
  const encoded = pages.map(({ shard, slot, deed, lo, hi, records }) =>
    concat([varint(shard), varint(slot), ...[deed.lo, deed.hi, lo, hi].map(withLength), list(records.map((r) => concat([withLength(r.key), r.valueHash])))]),
  );
  const body = concat([toBytes(MAGIC), Uint8Array.of(1), withLength(prefix), withLength(signedRoot), list(encoded)]);
  return concat([body, hash(body)]);
}

export function decodeWatchState(data: Uint8Array): WatchState {
  must(isBytes(data), "a watcher's state is a Uint8Array");
  const body = data.subarray(0, -HASH_BYTES);
  const r = new Reader(body, Infinity);
  r.magic(MAGIC);
  must(equal(hash(body), data.subarray(-HASH_BYTES)), "the watcher's state is damaged");
  must(r.bool(), "the state is that of a watch of roots alone");
  const readKey = () => r.bytes("a key", MAX_KEY_BYTES);
  const readSpan = () => ({ lo: readKey(), hi: readKey() });
  const [prefix, signedRoot] = [readKey(), r.bytes("the signed root")];
  const pages = r.list("pages", () => ({
    shard: r.varint("a shard"), slot: r.varint("a slot"), deed: readSpan(), ...readSpan(),
    records: r.list("records", () => ({ key: readKey(), valueHash: r.fixed(HASH_BYTES) })),
  }));
  r.end();
  return { prefix, signedRoot, pages };
}
