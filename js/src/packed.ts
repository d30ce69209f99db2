// Makes an ordinary proof about many keys from a packed one. Nothing here is trusted: the result is checked as any other proof is.

import { concat, EMPTY, hash, HASH_BYTES, MAX_VALUE_BYTES } from "./bytes.js";
import { G1_BYTES } from "./curve.js";
import { Reader, withLength } from "./encoding.js";
import { must } from "./errors.js";
import { MANY, once } from "./many.js";
import { innerHash, leafHash, MAX_CELLS, NODE_BYTES } from "./page.js";
import { MAX_PROOF_BYTES } from "./proof.js";
import type { Scheme } from "./scheme.js";
import { mapInSteps, type Steps } from "./steps.js";

const PACKED = 0x19;

/** A node of a page's tree. It has children or a leaf if one of the proof's cells is under it, and otherwise its hash is sent. */
interface Subtree {
  children?: [Subtree, Subtree];
  leaf?: () => Uint8Array;
  hash?: Uint8Array | undefined;
}

const hashOf = (tree: Subtree): Uint8Array =>
  (tree.hash ??= tree.children ? innerHash(hashOf(tree.children[0]), hashOf(tree.children[1])) : tree.leaf?.()) as Uint8Array;

/** Puts a cell into the tree of a page of so many, and returns the subtrees of its path from left to right. */
function place(tree: Subtree, cells: number, index: number, leaf: () => Uint8Array): Subtree[] {
  const [before, after]: [Subtree[], Subtree[]] = [[], []];
  for (let [from, to] = [0, cells]; to - from > 1; ) {
    const [middle, [left, right]] = [from + Math.ceil((to - from) / 2), (tree.children ??= [{}, {}])];
    if (index < middle) after.unshift(right);
    else before.push(left);
    [tree, from, to] = index < middle ? [left, from, middle] : [right, middle, to];
  }
  tree.leaf ??= leaf;
  return [...before, ...after];
}

/** Returns the ordinary form of a proof about keys. One that is not packed is in that already. */
export function* unpack(scheme: Scheme, keys: readonly Uint8Array[], proof: Uint8Array): Steps<Uint8Array> {
  if (proof[0] !== PACKED) return proof;
  const whole = new Reader(proof.subarray(1), MAX_PROOF_BYTES);
  const column = () => new Reader(whole.bytes("a column"), MAX_PROOF_BYTES);
  const [fields, values, random] = [column(), column(), column()];
  const [seen, pages] = [new Set<string>(), new Map<string, Subtree>()];
  let copied = 0;
  /** Returns the fields that were read since its last call. */
  const fieldsRead = () => {
    const bytes = fields.since(copied);
    copied = fields.offset;
    return bytes;
  };
  const entries = yield* mapInSteps(keys, (key) => {
    const digits = scheme.digits(scheme.readPosition(fields));
    const start = [fieldsRead()];
    for (let level = 1; level <= scheme.levels; level++) {
      if (seen.size === seen.add(digits.slice(0, level).join()).size) continue;
      start.push(random.fixed(level === scheme.levels ? 2 * G1_BYTES : G1_BYTES));
      if (level !== scheme.top.length) continue;
      fields.near(key);
      fields.near(key);
      start.push(fieldsRead());
    }
    const [present, lo, hi] = [fields.bool(), fields.near(key), fields.near(key)];
    const [cells, index] = [fields.varint("the page's size", MAX_CELLS), fields.varint("the cell's index")];
    must(index < cells, "the cells do not fit in their page");
    start.push(fieldsRead());
    const value = present ? values.bytes("the value", MAX_VALUE_BYTES) : EMPTY;
    const other = present ? undefined : { key: fields.near(key), valueHash: random.fixed(HASH_BYTES) };
    const leaf = () => leafHash({ lo, hi, ...(other ?? { key, valueHash: hash(value) }) });
    const path = place(once(pages, `${digits.join()} ${cells}`, () => ({})), cells, index, leaf);
    return { start, path, end: other ? [fieldsRead(), other.valueHash] : [withLength(value)] };
  });
  for (const { path } of entries) for (const tree of path) if (!tree.children && !tree.leaf) tree.hash ??= random.fixed(NODE_BYTES);
  for (const r of [whole, fields, values, random]) r.end();
  return concat([Uint8Array.of(MANY), ...(yield* mapInSteps(entries, ({ start, path, end }) => concat([...start, ...path.map(hashOf), ...end])))]);
}
