// Signs writes, as docs/signed-writes.md specifies. It runs in Node.js only.

/// <reference types="node" />
import { createHash, createPrivateKey, createPublicKey, hkdfSync, type KeyObject, randomFillSync, sign, X509Certificate } from "node:crypto";
import { concat, EMPTY, fromHex, hash, shared, shortHash, toBytes, uint } from "./bytes.js";
import { varint, withLength } from "./encoding.js";

/** The most writes under one signature. */
export const MAX_GROUP_WRITES = 4096;
/** The length of a salt, a nonce, and a hash in a group's tree. */
export const SHORT_BYTES = 16;

/** So much of a bound id's nonce is the start of the write key. The rest is random. */
const OWNER_BYTES = 8;
/** These are added to the byte of a request's first operation if its id is bound, and to a group's depth if a deadline follows. */
const [BOUND_BIT, DEADLINE_BIT] = [4, 64];

const [GROUP_TAG, DEADLINE_GROUP_TAG] = [toBytes("shardroot writes 1\n"), toBytes("shardroot writes 2\n")];
const TXN_TAG = toBytes("shardroot txn 1\n");
const VOUCHER_TAG = toBytes("shardroot write key 1\n");
/** What comes before an Ed25519 seed in PKCS #8. */
const ED25519_PKCS8 = fromHex("302e020100300506032b657004220420");
const KEY_BYTES = 32;

/** A request id. */
export interface Id {
  epoch: number;
  nonce: Uint8Array;
  /** Only the write key that the nonce starts with can sign it, and only with a deadline. */
  bound?: boolean;
}

/** What a write does, or a part of a transaction. */
export interface Content {
  key: Uint8Array;
  /** Left out in a delete. */
  value?: Uint8Array;
  /** "absent", or the SHA-256 that the key's value must have. */
  condition?: "absent" | Uint8Array;
  /** If this is set, it is signed in place of the write, and `key` only shows its shard. */
  part?: Part;
}

/** All that a publisher signs of one write. */
export interface Statement extends Id, Content {
  /** What `digestOf` gives, if that is known. */
  digest?: Uint8Array;
}

const KINDS = ["put", "delete", "check"] as const;

/** What a transaction does to one key, and requires of it. */
export interface Operation extends Pick<Content, "key" | "value" | "condition"> {
  kind: (typeof KINDS)[number];
  valueHash: Uint8Array;
}

/** What one shard gets of a transaction: all its operations, with the values of those from `first` up to `end`. */
export interface Part {
  operations: readonly Operation[];
  first: number;
  end: number;
}

/** A statement, with its way to the root that its group signs. */
export interface Signed {
  statement: Statement;
  /** Encodes the group: its salt, depth, deadline and signature. Writes of one group share the array. */
  group: Uint8Array;
  index: number;
  path: Uint8Array;
}

/** A call of Node's own hash costs as much as several blocks do in JavaScript, so it takes only inputs of over this size. */
const NATIVE_HASH_BYTES = 256;

function sha256(...parts: Uint8Array[]): Uint8Array {
  if (parts.reduce((bytes, part) => bytes + part.length, 0) <= NATIVE_HASH_BYTES) return hash(...parts);
  return parts.reduce((state, part) => state.update(part), createHash("sha256")).digest();
}

export function operationOf(kind: Operation["kind"], { key, value, condition }: Omit<Operation, "kind" | "valueHash">): Operation {
  return { kind, key, value, condition, valueHash: sha256(value ?? EMPTY) };
}

/** Encodes an operation's kind and its condition, which a digest and a request spell alike. */
function termsOf(kind: Operation["kind"], condition: Content["condition"], bound = false): Uint8Array {
  const test = condition === undefined ? 0 : condition === "absent" ? 1 : 2;
  return concat([Uint8Array.of(KINDS.indexOf(kind) + (bound ? BOUND_BIT : 0), test), condition instanceof Uint8Array ? condition : EMPTY]);
}

/** Returns what is signed of a write, or of the whole of a transaction. */
export function digestOf({ epoch, nonce, bound }: Id, { key, value, condition, part }: Content): Uint8Array {
  if (!part) return sha256(uint(8, epoch), nonce, termsOf(value ? "put" : "delete", condition, bound), sha256(value ?? EMPTY), key);
  const list = part.operations.flatMap((o, i) => [termsOf(o.kind, o.condition, bound && i === 0), o.valueHash, withLength(o.key)]);
  return sha256(TXN_TAG, uint(8, epoch), nonce, varint(part.operations.length), ...list);
}

/** Encodes what a request has of a statement between its id and its proof. */
function bodyOf({ bound, key, value, condition, part }: Statement, omitKeys: boolean): Uint8Array[] {
  if (!part) return [termsOf(value ? "put" : "delete", condition, bound), withLength(key), withLength(value ?? EMPTY)];
  const { operations, first, end } = part;
  const list = operations.flatMap((o, i) => {
    const withheld = o.kind === "put" && (i < first || i >= end);
    return [termsOf(o.kind, o.condition, bound && i === 0), withLength(omitKeys ? EMPTY : o.key), varint(Number(withheld)), withheld ? o.valueHash : withLength(o.value ?? EMPTY)];
  });
  return [varint(operations.length), ...list, varint(first), varint(operations.length - end)];
}

/** Returns about how many bytes a statement takes in a request, without its id and proof. */
export function sizeOf({ key, value, part }: Content): number {
  if (!part) return key.length + (value?.length ?? 0);
  const ownBytes = part.operations.slice(part.first, part.end).reduce((bytes, o) => bytes + (o.value?.length ?? 0), 0);
  return part.operations.reduce((bytes, o) => bytes + o.key.length + 2 * o.valueHash.length, ownBytes);
}

/** Returns the length of the longest common suffix. */
function sharedEnd(a: Uint8Array, b: Uint8Array): number {
  let n = 0;
  while (n < a.length && a[a.length - 1 - n] === b[b.length - 1 - n]) n++;
  return n;
}

/** One publisher's means to sign for one registry. */
export class Signer {
  private readonly key: KeyObject;
  private readonly registry: Uint8Array;
  /** The certificate, the write key and its voucher, as a request carries them. */
  private readonly identity: Uint8Array;
  /** The start of the write key. */
  private readonly owner: Uint8Array;
  /** Random bytes for the next nonces, since each call for some costs more than the rest of an id. */
  private readonly random = new Uint8Array(1 << 12);
  private randomLeft = 0;

  /** Takes the authority's certificate, and the publisher's certificate and key, each in PEM. */
  constructor(authority: string, certificate: string, key: string) {
    const [own, secret] = [new X509Certificate(certificate), createPrivateKey(key)];
    if (!own.checkPrivateKey(secret)) throw new RangeError("the key is not the certificate's");
    const scalar = Buffer.from(secret.export({ format: "jwk" }).d ?? "", "base64url");
    const seed = new Uint8Array(hkdfSync("sha256", scalar, EMPTY, VOUCHER_TAG, KEY_BYTES));
    this.key = createPrivateKey({ key: Buffer.concat([ED25519_PKCS8, seed]), format: "der", type: "pkcs8" });
    const writeKey = createPublicKey(this.key).export({ format: "der", type: "spki" }).subarray(-KEY_BYTES);
    const voucher = sign("sha256", concat([VOUCHER_TAG, writeKey]), secret);
    this.identity = concat([withLength(own.raw), writeKey, withLength(voucher)]);
    this.owner = writeKey.subarray(0, OWNER_BYTES);
    this.registry = sha256(new X509Certificate(authority).publicKey.export({ format: "der", type: "spki" }));
  }

  /** Returns a request id that only this signer can sign, and that nobody can foresee. */
  newId(epoch: number): Id {
    const nonce = new Uint8Array(SHORT_BYTES);
    nonce.set(this.owner);
    if (this.randomLeft < SHORT_BYTES) this.randomLeft = randomFillSync(this.random).length;
    for (let at = OWNER_BYTES; at < SHORT_BYTES; at++) nonce[at] = this.random[--this.randomLeft] as number;
    return { epoch, nonce, bound: true };
  }

  /** Reports whether a nonce starts as those of `newId` do. */
  owns(nonce: Uint8Array): boolean {
    return shared(nonce, this.owner) === OWNER_BYTES;
  }

  /**
   * Signs 1 to 4,096 statements at once. No batch that is judged after the beat `deadline` may have them,
   * and 0 leaves that to their ids' life. Nobody may be able to foresee the salt.
   */
  sign(statements: readonly Statement[], salt: Uint8Array, deadline = 0): Signed[] {
    const depth = 32 - Math.clz32(statements.length - 1);
    const leaves = 2 ** depth;
    // Node n lies at 16n, so that its children lie together at 32n.
    const tree = new Uint8Array(2 * leaves * SHORT_BYTES);
    const nodes = (n: number, count = 1) => tree.subarray(n * SHORT_BYTES, (n + count) * SHORT_BYTES);
    const set = (n: number, below: Uint8Array) => {
      tree.set(shortHash(SHORT_BYTES, [salt, uint(2, n), below]), n * SHORT_BYTES);
    };
    for (const [i, statement] of statements.entries()) set(leaves + i, statement.digest ?? digestOf(statement, statement));
    for (let n = leaves - 1; n >= 1; n--) set(n, nodes(2 * n, 2));
    const signed = concat([this.registry, salt, Uint8Array.of(depth), nodes(1)]);
    const message = concat(deadline > 0 ? [DEADLINE_GROUP_TAG, signed, uint(8, deadline)] : [GROUP_TAG, signed]);
    const shape = deadline > 0 ? [varint(depth + DEADLINE_BIT), varint(deadline)] : [varint(depth)];
    const group = concat([salt, ...shape, sign(null, message, this.key)]);
    return statements.map((statement, index) => {
      const siblings = Array.from({ length: depth }, (_, level) => nodes(((leaves + index) >> level) ^ 1));
      return { statement, group, index, path: concat(siblings) };
    });
  }

  /**
   * Encodes a request with any of the writes that this signer signed, or else any of the parts, in one piece for each.
   * With `omitKeys`, which only an appeal allows, the first part's keys stand for the others'.
   */
  encode(writes: readonly Signed[], omitKeys = false): Uint8Array[] {
    const numbers = new Map<Uint8Array, number>();
    return writes.map(({ statement, group, index, path }, i) => {
      const parts = i === 0 ? [varint(statement.part ? 3 : 2), varint(writes.length)] : [];
      parts.push(varint(statement.epoch), statement.nonce, ...bodyOf(statement, omitKeys && i > 0));
      parts.push(varint(numbers.get(group) ?? numbers.size));
      if (!numbers.has(group)) {
        parts.push(varint(0), numbers.size === 0 ? this.identity : EMPTY, group);
        numbers.set(group, numbers.size);
      }
      const kept = sharedEnd(path, writes[i - 1]?.path ?? EMPTY);
      return concat([...parts, varint(index), varint(kept), withLength(path.subarray(0, path.length - kept))]);
    });
  }
}
