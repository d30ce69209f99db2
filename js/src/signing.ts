// Signs writes, as docs/signed-writes.md specifies. It runs in Node.js only.

/// <reference types="node" />
import { createHash, createPrivateKey, createPublicKey, hkdfSync, type KeyObject, sign, X509Certificate } from "node:crypto";
import { concat, EMPTY, fromHex, toBytes, uint } from "./bytes.js";
import { varint, withLength } from "./encoding.js";

/** The most writes under one signature. */
export const MAX_GROUP_WRITES = 4096;
/** The length of a salt, a nonce, and a hash in a group's tree. */
export const SHORT_BYTES = 16;

const GROUP_TAG = toBytes("shardroot writes 1\n");
const VOUCHER_TAG = toBytes("shardroot write key 1\n");
/** What comes before an Ed25519 seed in PKCS #8. */
const ED25519_PKCS8 = fromHex("302e020100300506032b657004220420");
const KEY_BYTES = 32;

/** All that a publisher signs of one write. */
export interface Statement {
  epoch: number;
  nonce: Uint8Array;
  key: Uint8Array;
  /** Left out in a delete. */
  value?: Uint8Array;
  /** "absent", or the SHA-256 that the key's value must have. */
  condition?: "absent" | Uint8Array;
}

/** A statement, with its way to the root that its group signs. */
export interface Signed {
  statement: Statement;
  /** Encodes the group: its salt, depth and signature. Writes of one group share the array. */
  group: Uint8Array;
  index: number;
  path: Uint8Array;
}

function sha256(...parts: Uint8Array[]): Uint8Array {
  return parts.reduce((state, part) => state.update(part), createHash("sha256")).digest();
}

/** Encodes the nonce, the operation and the condition, which a digest and a request spell alike. */
function termsOf({ nonce, value, condition }: Statement): Uint8Array {
  const kind = condition === undefined ? 0 : condition === "absent" ? 1 : 2;
  return concat([nonce, Uint8Array.of(value ? 0 : 1, kind), condition instanceof Uint8Array ? condition : EMPTY]);
}

function digestOf(s: Statement): Uint8Array {
  return sha256(uint(8, s.epoch), termsOf(s), sha256(s.value ?? EMPTY), s.key);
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
    this.registry = sha256(new X509Certificate(authority).publicKey.export({ format: "der", type: "spki" }));
  }

  /** Signs 1 to 4,096 statements at once. Nobody may be able to foresee the salt. */
  sign(statements: readonly Statement[], salt: Uint8Array): Signed[] {
    const depth = 32 - Math.clz32(statements.length - 1);
    const leaves = 2 ** depth;
    // Node n lies at 16n, so that its children lie together at 32n.
    const tree = new Uint8Array(2 * leaves * SHORT_BYTES);
    const nodes = (n: number, count = 1) => tree.subarray(n * SHORT_BYTES, (n + count) * SHORT_BYTES);
    const set = (n: number, below: Uint8Array) => {
      nodes(n).set(sha256(salt, uint(2, n), below).subarray(0, SHORT_BYTES));
    };
    for (const [i, statement] of statements.entries()) set(leaves + i, digestOf(statement));
    for (let n = leaves - 1; n >= 1; n--) set(n, nodes(2 * n, 2));
    const shape = concat([salt, Uint8Array.of(depth)]);
    const group = concat([shape, sign(null, concat([GROUP_TAG, this.registry, shape, nodes(1)]), this.key)]);
    return statements.map((statement, index) => {
      const siblings = Array.from({ length: depth }, (_, level) => nodes(((leaves + index) >> level) ^ 1));
      return { statement, group, index, path: concat(siblings) };
    });
  }

  /** Encodes a request to /v1/writes with any of the writes that this signer signed, in one part for each. */
  encode(writes: readonly Signed[]): Uint8Array[] {
    const numbers = new Map<Uint8Array, number>();
    return writes.map(({ statement, group, index, path }, i) => {
      const parts = i === 0 ? [varint(2), varint(writes.length)] : [];
      parts.push(varint(statement.epoch), termsOf(statement), withLength(statement.key), withLength(statement.value ?? EMPTY));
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
