// Page digests, computed from a run of cells and its path (condition 3).

import { copy, shared, shortHash, type Span, toBytes, uint } from "./bytes.js";
import { hashToScalar } from "./curve.js";
import type { Reader } from "./encoding.js";
import { must } from "./errors.js";
import type { Position } from "./scheme.js";

const NODE_BYTES = 26;
const MAX_CELLS = 2 ** 30;
const LEAF = Uint8Array.of(0);
const INNER = Uint8Array.of(1);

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

function leafHash({ key, valueHash, lo, hi }: Cell): Uint8Array {
  const edge = (bound: Uint8Array) => {
    const prefix = shared(bound, key);
    return [uint(2, prefix), uint(2, bound.length - prefix), copy(bound, prefix, bound.length)];
  };
  return shortHash(NODE_BYTES, [LEAF, valueHash, uint(2, key.length), key, ...edge(lo), ...edge(hi)]);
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
    (left, right) => shortHash(NODE_BYTES, [INNER, left, right]),
  );
  return hashToScalar(toBytes("shardroot page 1"), id, uint(4, shard), uint(4, slot), uint(4, path.cells), tree);
}
