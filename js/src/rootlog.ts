// The root log: an RFC 6962 tree of headers, its signed roots and its witnesses.

import { base64 } from "@scure/base";
import type { Checkpoint, Header } from "./answers.js";
import { concat, equal, hash, HASH_BYTES, isBytes, toBytes, toHex, uint } from "./bytes.js";
import { G1_BYTES } from "./curve.js";
import { list, Reader, varint } from "./encoding.js";
import { must } from "./errors.js";
import { parseList, parseOptions } from "./options.js";
import { type Lineage, logOf, PUBLIC_KEY_BYTES, readSignatures, readSuccessions, SIGNATURE_BYTES, signs } from "./sealers.js";
import type { Steps } from "./steps.js";

const MAX_SIGNED_ROOT_BYTES = 2 << 20;
const MAX_WITNESSES = 64;
const KEY_HASH_BYTES = 4;
const COSIGNATURE_ALGORITHM = 4;

/** Requires cosignatures from `need` different witnesses among `keys`. */
export interface WitnessPolicy {
  /** Verifier keys, each `name+hash+key`. */
  keys: readonly string[];
  /** If it is 0 or left out, all of them must cosign. */
  need?: number;
  /** The URLs of witness relays, from which a `Client` fetches cosignatures. */
  relays?: readonly string[];
}

interface Cosignature {
  keyHash: string;
  timeS: bigint;
  signature: Uint8Array;
  encoded: Uint8Array;
}

function readCosignatures(r: Reader): Cosignature[] {
  return r.list("cosignatures", () => {
    const start = r.offset;
    return { keyHash: toHex(r.fixed(KEY_HASH_BYTES)), timeS: r.bigVarint(), signature: r.fixed(SIGNATURE_BYTES), encoded: r.since(start) };
  });
}

const inner = (left: Uint8Array, right: Uint8Array) => hash(Uint8Array.of(1), left, right);

/**
 * Climbs from node number `at` of a level whose last node is `last`, as both of
 * RFC 9162's checks do. It returns the tree's hash, and the hash of the tree
 * that ends with the starting node.
 */
function climb(start: Uint8Array, at: bigint, last: bigint, path: readonly Uint8Array[]) {
  let [whole, prefix] = [start, start];
  for (const sibling of path) {
    must(last > 0n && sibling.length === HASH_BYTES, "a path in a tree is too long or malformed");
    if (at % 2n === 1n || at === last) {
      [whole, prefix] = [inner(sibling, whole), inner(sibling, prefix)];
      while (at % 2n === 0n) [at, last] = [at >> 1n, last >> 1n];
    } else {
      whole = inner(whole, sibling);
    }
    [at, last] = [at >> 1n, last >> 1n];
  }
  must(last === 0n, "a path in a tree is too short");
  return { whole, prefix };
}

/** Returns the hash of the tree with so many leaves, in which path leads from the leaf at an index. */
export function rootOfPath(leaf: Uint8Array, index: number, leaves: number, path: readonly Uint8Array[]): Uint8Array {
  return climb(leaf, BigInt(index), BigInt(leaves - 1), path).whole;
}

/** Throws a VerificationError unless proof shows that the newer log extends the older. */
export function checkConsistency(older: Checkpoint, newer: Checkpoint, proof: readonly Uint8Array[]): void {
  const problem = "the newer root log does not extend the older";
  const isHash = (bytes: unknown) => isBytes(bytes) && bytes.length === HASH_BYTES;
  proof = parseList("the proof", proof);
  must([older.size, newer.size].every(Number.isSafeInteger) && [older.hash, newer.hash, ...proof].every(isHash), "a size or a hash is malformed");
  must(older.size >= 1 && older.size <= newer.size, problem);
  if (older.size === newer.size) {
    must(proof.length === 0 && equal(older.hash, newer.hash), problem);
    return;
  }
  let [at, last] = [BigInt(older.size - 1), BigInt(newer.size - 1)];
  while (at % 2n === 1n) [at, last] = [at >> 1n, last >> 1n];
  // An older tree whose size is a power of two is itself a node, and the proof leaves it out.
  const [start, ...path] = at === 0n ? [older.hash, ...proof] : proof;
  must(start !== undefined, problem);
  const { whole, prefix } = climb(start, at, last, path);
  must(equal(prefix, older.hash) && equal(whole, newer.hash), problem);
}

/** A parsed WitnessPolicy. */
export class Witnesses {
  private readonly witnesses: { keyHash: string; publicKey: Uint8Array }[];
  /** It is 0 only if there are no witnesses. */
  readonly need: number;
  readonly keys: readonly string[];
  readonly relays: readonly string[];

  constructor(policy: WitnessPolicy = { keys: [], need: 0 }) {
    const { keys = [], need, relays = [] } = parseOptions<Partial<WitnessPolicy>>(policy, { keys: "strings", need: "number", relays: "strings?" });
    if (keys.length === 0 && (need !== 0 || relays.length > 0)) throw new RangeError("witnesses has no keys; to require none, leave it out");
    this.need = need || new Set(keys).size;
    if (!Number.isInteger(this.need) || this.need < 0 || this.need > keys.length || keys.length > MAX_WITNESSES) {
      throw new RangeError(`${this.need} witnesses are needed and ${keys.length} are listed; a list has at most ${MAX_WITNESSES}`);
    }
    [this.keys, this.relays] = [[...keys], [...relays]];
    this.witnesses = keys.map((text) => {
      const [, name = "", keyHash, encoded = ""] = /^([^+\s]+)\+([0-9a-f]{8})\+(.+)$/.exec(text) ?? [];
      const key = base64.decode(encoded);
      const wellFormed = key.length === 1 + PUBLIC_KEY_BYTES && key[0] === COSIGNATURE_ALGORITHM;
      if (!wellFormed || keyHash !== toHex(hash(toBytes(name + "\n"), key).subarray(0, KEY_HASH_BYTES))) {
        throw new RangeError(`${text} is not a witness's verifier key`);
      }
      return { keyHash, publicKey: key.subarray(1) };
    });
  }

  /** @internal */
  get keyHashes(): string[] {
    return this.witnesses.map((w) => w.keyHash);
  }

  /** @internal */
  *check(checkpointText: Uint8Array, cosignatures: readonly Cosignature[]): Steps<void> {
    const cosigned = new Set<string>();
    for (const { keyHash, publicKey } of this.witnesses) {
      const found = cosignatures.find((c) => c.keyHash === keyHash);
      if (!found) continue;
      const message = concat([toBytes(`cosignature/v1\ntime ${found.timeS}\n`), checkpointText]);
      if (yield* signs(publicKey, message, found.signature)) cosigned.add(toHex(publicKey));
    }
    must(cosigned.size >= this.need, `${cosigned.size} witnesses cosigned the root, and ${this.need} must`);
  }
}

/** Parses a signed root up to its signatures, which are left in `rest`, and checks nothing. */
function splitSignedRoot(signedRoot: Uint8Array) {
  const r = new Reader(signedRoot, MAX_SIGNED_ROOT_BYTES);
  must(r.u8() === 1, "this is not a signed root of version 1");
  const header: Header = { epoch: r.varint("the epoch"), root: r.fixed(G1_BYTES), timeMs: r.varint("the time") };
  const checkpoint: Checkpoint = { size: r.varint("the log's size"), hash: r.fixed(HASH_BYTES) };
  const inclusion = r.list("hashes", () => r.fixed(HASH_BYTES));
  return { header, checkpoint, inclusion, rest: r };
}

/**
 * Returns a signed root's header under the checkpoint and signatures of another, whose log is no shorter.
 * consistency is the proof from the log that ends with that header to the other's.
 */
export function moveSignedRoot(signedRoot: Uint8Array, onto: Uint8Array, consistency: readonly Uint8Array[]): Uint8Array {
  const { header, inclusion } = splitSignedRoot(signedRoot);
  const { checkpoint, rest } = splitSignedRoot(onto);
  let path = inclusion;
  if (header.epoch + 1 < checkpoint.size) {
    // The header ends a full subtree, inside which its path is the same in every log. The consistency
    // proof is that subtree's hash, unless it is the whole older log, and then the rest of the path.
    let [inside, subtrees] = [0, header.epoch + 1];
    while (subtrees % 2 === 0) [inside, subtrees] = [inside + 1, subtrees / 2];
    path = [...inclusion.slice(0, inside), ...consistency.slice(subtrees === 1 ? 0 : 1)];
  }
  const start = [Uint8Array.of(1), varint(header.epoch), header.root, varint(header.timeMs)];
  return concat([...start, varint(checkpoint.size), checkpoint.hash, list(path), onto.subarray(rest.since(0).length)]);
}

/** Returns a signed root's cosignatures, unchecked, and the means to put others in their place. */
export function cosignaturesOf(signedRoot: Uint8Array) {
  const { rest: r } = splitSignedRoot(signedRoot);
  readSignatures(r);
  const [before, cosignatures] = [r.since(0), readCosignatures(r)];
  return { cosignatures, replace: (encoded: Uint8Array[]) => concat([before, list(encoded), signedRoot.subarray(r.offset)]) };
}

/**
 * Checks a signed root, and returns it with the lineage extended by its successions. No signature covers the
 * list of those, so the bytes that it returns have the lineage's own, and verify under the founding key too.
 */
export function* readSignedRoot(id: Uint8Array, known: Lineage, witnesses: Witnesses, signedRoot: Uint8Array) {
  const { header, checkpoint, inclusion, rest: r } = splitSignedRoot(signedRoot);
  const signatures = readSignatures(r);
  const cosignatures = readCosignatures(r);
  const start = r.since(0);
  const successions = readSuccessions(r);
  r.end();

  must(header.epoch < checkpoint.size, "the epoch is past the end of the root log");
  const lineage = yield* known.extend(successions);
  const leaf = hash(toBytes("\0shardroot header 1\n"), uint(8, header.epoch), header.root, uint(8, header.timeMs));
  must(equal(rootOfPath(leaf, header.epoch, checkpoint.size, inclusion), checkpoint.hash), "the root is not in the root log");
  must(!lineage.lostBy(header.epoch, checkpoint.size - 1), "the root log has an epoch that its hand-over declares lost");
  const log = logOf(checkpoint.size - 1);
  const text = toBytes(`shardroot/${toHex(id)}${log > 0 ? `/${log}` : ""}\n${checkpoint.size}\n${base64.encode(checkpoint.hash)}\n`);
  yield* lineage.checkSigned(checkpoint.size - 1, text, signatures);
  yield* witnesses.check(text, cosignatures);
  const whole = concat([start, lineage.encodeUpTo(checkpoint.size - 1, successions.length)]);
  must(whole.length <= MAX_SIGNED_ROOT_BYTES, "the signed root has no room for its successions");
  return { header, checkpoint, lost: lineage.lostBy(header.epoch) !== undefined, lineage, signedRoot: whole };
}
