// Reads what a publisher sends to a write port, as docs/signed-writes.md specifies. It checks no signature.

import { bytes, hash, u64, varint, withLength } from "./outcomes.js";

/** Returns each write or part of a request, with its id, deadline and fingerprint, and with its `keys`, of which the first is of its own shard. */
export function readRequest(body) {
  let at = 1;
  const fixed = (length) => body.subarray(at, (at += length));
  const number = () => {
    for (let [value, scale] = [0, 1]; ; scale *= 128) {
      value += (body[at] & 127) * scale;
      if (body[at++] < 128) return value;
    }
  };
  const sized = () => fixed(number());
  const skip = (...fields) => fields.forEach((read) => read());
  const terms = () => fixed(body[at + 1] === 2 ? 34 : 2);
  const readWrite = (id) => {
    const [own, key, value] = [terms(), sized(), sized()];
    return { keys: [key], digest: hash(id, own, hash(value), key) };
  };
  let firstKeys;
  const readPart = (id) => {
    const operations = Array.from({ length: number() }, () => ({ own: terms(), key: sized(), valueHash: number() ? fixed(32) : hash(sized()) }));
    // An appeal lists the keys only in its first part.
    const keys = operations[0].key.length > 0 ? (firstKeys = operations.map(({ key }) => key)) : firstKeys;
    const [first] = [number(), number()];
    const listed = operations.flatMap(({ own, valueHash }, i) => [own, valueHash, withLength(keys[i])]);
    return { keys: [keys[first], ...keys], digest: hash("shardroot txn 1\n", id, varint(keys.length), ...listed) };
  };
  const deadlines = [];
  const readProof = () => {
    const group = number();
    if (group === deadlines.length) {
      if (number() === 0 && group === 0) skip(sized, () => fixed(32), sized); // The certificate, the write key and its voucher.
      fixed(16);
      deadlines.push(number() & 64 ? number() : 0);
      fixed(64);
    }
    skip(number, number, sized); // The way to the group's root.
    return deadlines[group];
  };
  return Array.from({ length: number() }, () => {
    const [epoch, nonce] = [number(), fixed(16)];
    const { keys, digest } = (body[0] === 3 ? readPart : readWrite)(bytes(u64(epoch), nonce));
    return { epoch, nonce: nonce.toString("hex"), keys: keys.map(String), fingerprint: digest.toString("hex", 0, 16), deadline: readProof() };
  });
}
