// Proofs about many keys.

import type { KeyAnswer, Part } from "./answers.js";
import { concat, type Span } from "./bytes.js";
import { decodeG1, type G1, G1_BYTES } from "./curve.js";
import { near, Reader, varint } from "./encoding.js";
import { must } from "./errors.js";
import { parseList } from "./options.js";
import { ABSENCE, MAX_PROOF_BYTES, readCell, RECORD } from "./proof.js";
import type { Claim, Scheme } from "./scheme.js";
import { mapInSteps, type Steps } from "./steps.js";

export const MANY = 0x16;
const MAX_KEYS = 1024;

/** A key's answer. `alone` returns the proof about that key alone, which is all within the proof about many. */
export interface ShownKey {
  answer: KeyAnswer;
  alone: () => Uint8Array;
}

/** Returns what map has for name, after reading it if this is the first time. */
export function once<T>(map: Map<string, T>, name: string, read: () => T): T {
  const value = map.get(name) ?? read();
  map.set(name, value);
  return value;
}

/** Makes every check of a proof about keys but those of its openings. */
function* readMany(scheme: Scheme, keys: readonly Uint8Array[], proof: Uint8Array): Steps<(ShownKey & { claim: Claim })[]> {
  must(keys.length >= 1 && keys.length <= MAX_KEYS, "a proof is about 1 to 1,024 keys");
  const r = new Reader(proof, MAX_PROOF_BYTES);
  must(r.u8() === MANY, "this is not a proof about many keys of version 1");
  // What depends only on a position's first digits comes with the first key under them.
  const points = new Map<string, { bytes: Uint8Array; point: G1 }>();
  const deeds = new Map<string, Span>();
  const shown = yield* mapInSteps(keys, (key) => {
    const position = scheme.readPosition(r);
    const digits = scheme.digits(position);
    const [a, encoded]: [G1[], Uint8Array[]] = [[], []];
    const readPoint = (name: string) => {
      const { bytes, point } = once(points, name, () => {
        const bytes = r.fixed(G1_BYTES);
        return { bytes, point: decodeG1(bytes) };
      });
      encoded.push(bytes);
      return point;
    };
    const readLevels = (levels: number) => {
      while (a.length < levels) a.push(readPoint(digits.slice(0, a.length + 1).join()));
    };
    readLevels(scheme.top.length);
    const deed = once(deeds, `${position.shard}`, () => ({ lo: r.near(key), hi: r.near(key) }));
    readLevels(scheme.levels);
    const [b, present, start] = [readPoint(`B ${digits.join()}`), r.bool(), r.offset];
    const [cell, end] = [readCell(r, scheme, key, present, { ...position, deed, opening: { a, b } }), r.offset];
    const alone = () => concat([Uint8Array.of(present ? RECORD : ABSENCE), varint(position.shard), varint(position.slot), ...encoded, near(deed.lo, key), near(deed.hi, key), proof.subarray(start, end)]);
    return { ...cell, alone };
  });
  r.end();
  return shown;
}

/** Returns those of keys that a part is about. */
export function keysOf({ indexes }: Pick<Part, "indexes">, keys: readonly Uint8Array[]): Uint8Array[] {
  return indexes.map((i) => {
    const key = Number.isInteger(i) ? keys[i] : undefined;
    must(key !== undefined, "a proof is about a key that was not asked for");
    return key;
  });
}

/** Checks parts, each about some of keys, with one pairing check. It returns their answers by index. */
export function* checkParts(scheme: Scheme, root: G1, keys: readonly Uint8Array[], parts: readonly Part[]): Steps<Map<number, ShownKey>> {
  const answers = new Map<number, ShownKey>();
  const claims: Claim[] = [];
  for (const part of parseList("the parts", parts)) {
    const indexes = parseList("a part's indexes", part.indexes);
    const asked = keysOf({ indexes }, keys);
    for (const [j, { claim, ...shown }] of (yield* readMany(scheme, asked, part.proof)).entries()) {
      answers.set(indexes[j] as number, shown);
      must(claims.push(claim) === answers.size, "a key has two proofs");
    }
  }
  must(claims.length > 0, "there is no proof");
  yield* scheme.checkClaims(root, claims);
  return answers;
}

/** Reads a list of parts, which are about so many keys in all. */
export function readParts(r: Reader, keys: number): Part[] {
  return r.list("parts", () => {
    const indexes = r.list("indexes", () => r.varint("an index"), MAX_KEYS);
    must(indexes.length > 0, "a part is about no key");
    return { indexes, proof: r.bytes("a proof") };
  }, keys);
}
