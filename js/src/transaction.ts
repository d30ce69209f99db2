// Puts a transaction's writes and checks in order, and cuts it into one part for each shard. It runs in Node.js only.

import { type BytesOrText, compare, EMPTY, HASH_BYTES, isBytes, MAX_KEY_BYTES, toBytes, toHex } from "./bytes.js";
import { type Kinds, parseOptions } from "./options.js";
import type { Routes } from "./primaries.js";
import { type Content, type Operation, operationOf, type Part } from "./signing.js";

const MAX_KEYS = 128;
const MAX_BYTES = 2 << 20;

/** Requires a key to be absent, or to have a value with this SHA-256. It needs no right to write that key. */
export interface Check {
  key: BytesOrText;
  ifAbsent?: boolean;
  ifValueHash?: Uint8Array;
}

const CHECK: Kinds<Check> = { key: "bytes", ifAbsent: "boolean!", ifValueHash: "bytes!" };

/** Returns the key and the condition of a write or check whose options have been parsed. */
export function keyAndCondition({ key, ifAbsent, ifValueHash }: Check): Pick<Content, "key" | "condition"> {
  key = toBytes(key);
  if (key.length < 1 || key.length > MAX_KEY_BYTES) throw new RangeError("a key is 1 to 1,024 bytes");
  if (ifValueHash !== undefined && (ifAbsent || !isBytes(ifValueHash) || ifValueHash.length !== HASH_BYTES)) {
    throw new RangeError("ifValueHash takes 32 bytes, and does not go with ifAbsent");
  }
  return { key, condition: ifAbsent ? "absent" : ifValueHash && toBytes(ifValueHash) };
}

const spell = (condition: Content["condition"]) => (condition instanceof Uint8Array ? toHex(condition) : condition);

/** Returns the operations in the order of their keys. A check of a written key becomes that write's condition. */
export function operationsOf(writes: readonly Content[], checks: readonly Check[]): Operation[] {
  if (writes.length === 0) throw new RangeError("a transaction must write something");
  const operations = writes.map((write) => operationOf(write.value ? "put" : "delete", write));
  const written = new Map(operations.map((operation) => [toHex(operation.key), operation]));
  for (const check of checks) {
    const { key, condition } = keyAndCondition(parseOptions(check, CHECK));
    if (condition === undefined) throw new RangeError("a check needs `ifAbsent: true` or an ifValueHash");
    const write = written.get(toHex(key));
    if (!write) operations.push(operationOf("check", { key, condition }));
    else if (spell(write.condition ?? condition) === spell(condition)) write.condition = condition;
    else throw new RangeError("a key has two different conditions");
    written.delete(toHex(key)); // A second check is a repeat.
  }
  if (operations.length > MAX_KEYS) throw new RangeError("a transaction has at most 128 keys");
  if (operations.reduce((bytes, { key, value = EMPTY }) => bytes + key.length + value.length, 0) > MAX_BYTES) {
    throw new RangeError("a transaction has at most 2 MiB of keys and values");
  }
  operations.sort((a, b) => compare(a.key, b.key));
  if (new Set(operations.map(({ key }) => toHex(key))).size < operations.length) throw new RangeError("a transaction has a key twice");
  return operations;
}

/** Returns the part for the shard of each operation. Operations of one shard get the same object. */
export function partsOf(operations: readonly Operation[], routes: Routes | undefined): Part[] {
  const shards = operations.map(({ key }) => routes?.shardOf(key));
  const parts = new Map(shards.map((shard) => [shard, { operations, first: shards.indexOf(shard), end: shards.lastIndexOf(shard) + 1 }]));
  return shards.map((shard) => parts.get(shard) as Part);
}
