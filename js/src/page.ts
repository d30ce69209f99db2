// Page digests, computed from a run of cells and its path (condition 3).

import { copy, HASH_BYTES, MAX_KEY_BYTES, shared, shortHash, type Span, toBytes, uint } from "./bytes.js";
import { hashToScalar } from "./curve.js";
import type { Reader } from "./encoding.js";
import { must } from "./errors.js";
import type { Position } from "./scheme.js";

export const NODE_BYTES = 26;
export const MAX_CELLS = 2 ** 30;
const LEAF = 0;
const INNER = 1;

/** The only record in a span. The key is empty if the page has no record. */
export interface Cell extends Span {
  key: Uint8Array;
  valueHash: Uint8Array;
  /** The cell's hash, once that is known. */
  leaf?: Uint8Array | undefined;
}

/** Where a run of cells stands in its page, and the hashes of everything else there. */
export interface Path {
  cells: number;
  first: number;
  hashes: Uint8Array[];
}

/** Returns the shortest string that is above a and at most b, for a < b. */
export function fence(a: Uint8Array, b: Uint8Array): Uint8Array {
  return copy(b, 0, shared(a, b) + 1);
}

/** Folds the page's tree from left to right, without descending where the run has no cell. */
function walk<T>(path: Path, count: number, outside: () => T, leaf: () => T, join: (left: T, right: T) => T): T {
  const tree = (a: number, b: number): T => {
    if (b <= path.first || a >= path.first + count) return outside();
    if (b - a === 1) return leaf();
    const middle = a + Math.ceil((b - a) / 2);
    return join(tree(a, middle), tree(middle, b));
  };
  return tree(0, path.cells);
}

/** Reads the path of a run of `count` cells. */
export function readPath(r: Reader, count: number): Path {
  const path: Path = { cells: r.varint("the page's size", MAX_CELLS), first: r.varint("the cell's index"), hashes: [] };
  must(path.first + count <= path.cells, "the cells do not fit in their page");
  const needed = walk(path, count, () => 1, () => 0, (left, right) => left + right);
  while (path.hashes.length < needed) path.hashes.push(r.fixed(NODE_BYTES));
  return path;
}

// A hasher takes one long input far quicker than many short ones, so they are put together here.
const leafInput = new Uint8Array(1 + HASH_BYTES + 5 * 2 + 3 * MAX_KEY_BYTES).fill(LEAF, 0, 1);
const innerInput = new Uint8Array(1 + 2 * NODE_BYTES).fill(INNER, 0, 1);

export function leafHash({ key, valueHash, lo, hi }: Cell): Uint8Array {
  let end = 1;
  const put = (bytes: Uint8Array) => {
    leafInput.set(bytes, end);
    end += bytes.length;
  };
  const putLength = (n: number) => {
    leafInput[end++] = n >> 8;
    leafInput[end++] = n & 0xff;
  };
  put(valueHash);
  putLength(key.length);
  put(key);
  for (const bound of [lo, hi]) {
    const prefix = shared(bound, key);
    putLength(prefix);
    putLength(bound.length - prefix);
    put(copy(bound, prefix, bound.length));
  }
  return shortHash(NODE_BYTES, [leafInput.subarray(0, end)]);
}

export function innerHash(left: Uint8Array, right: Uint8Array): Uint8Array {
  innerInput.set(left, 1);
  innerInput.set(right, 1 + NODE_BYTES);
  return shortHash(NODE_BYTES, [innerInput]);
}

/** Returns the digest of the page that holds run at path, and gives its cells their leaves. */
export function pageDigest(id: Uint8Array, { shard, slot }: Position, run: readonly Cell[], path: Path): bigint {
  let [hashes, cells] = [0, 0];
  const tree = walk(
    path,
    run.length,
    () => path.hashes[hashes++] as Uint8Array,
    () => {
      const cell = run[cells++] as Cell;
      return (cell.leaf ??= leafHash(cell));
    },
    innerHash,
  );
  return hashToScalar(toBytes("shardroot page 1"), id, uint(4, shard), uint(4, slot), uint(4, path.cells), tree);
}
