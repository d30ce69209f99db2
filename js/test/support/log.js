// A root log with sealers whose keys the tests hold, so that they can fork it and retire its sealers.

import { createHash, sign } from "node:crypto";
import { readVectors } from "./files.js";
import { newKeyPair } from "./keys.js";
import { serve } from "./server.js";

const bytes = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
const hash = (...parts) => createHash("sha256").update(bytes(...parts)).digest();
const u64 = (n) => Buffer.from(n.toString(16).padStart(16, "0"), "hex");
const varint = (n) => (n < 128 ? [n] : [(n % 128) + 128, ...varint(Math.floor(n / 128))]);
const list = (items) => bytes(varint(items.length), ...items);

const newSealers = () => [0, 1, 2].map(newKeyPair);
const encodeSealers = (sealers) => list(sealers.map((s) => s.publicKey));
const majority = (sealers, message) => list([0, 2].map((i) => bytes([i], sign(null, Buffer.from(message), sealers[i].privateKey))));

/** A vector's registry key from its magic to the end of its verifying key. */
function keyWithoutSealers() {
  const key = Buffer.from(readVectors("keys.json").registry_key, "hex");
  const [top, lower] = [key[48], key[49 + key[48]]];
  return key.subarray(0, 50 + top + lower + 128 + 1 + 128 * (top + lower + 1));
}

// The recursive definitions of RFC 6962, section 2.1.
const half = (leaves) => 2 ** Math.ceil(Math.log2(leaves.length) - 1);
const halves = (leaves) => [leaves.slice(0, half(leaves)), leaves.slice(half(leaves))];
const treeHash = (leaves) => (leaves.length === 1 ? leaves[0] : hash([1], ...halves(leaves).map(treeHash)));

function auditPath(m, leaves) {
  if (leaves.length === 1) return [];
  const [left, right] = halves(leaves);
  return m < left.length ? [...auditPath(m, left), treeHash(right)] : [...auditPath(m - left.length, right), treeHash(left)];
}

function subproof(m, leaves, whole) {
  if (m === leaves.length) return whole ? [] : [treeHash(leaves)];
  const [left, right] = halves(leaves);
  if (m <= left.length) return [...subproof(m, left, whole), treeHash(right)];
  return [...subproof(m - left.length, right, false), treeHash(left)];
}

export class TestLog {
  headers = [];
  successions = [];
  sealers = newSealers();
  founding = bytes(keyWithoutSealers(), encodeSealers(this.sealers));
  registryKey = bytes(this.founding, [0]);

  /** Returns a log with the same past and its own future. */
  fork() {
    return Object.assign(new TestLog(), this, { headers: [...this.headers], successions: [...this.successions] });
  }

  /** Seals n epochs with random roots. */
  seal(n, timeMs = Date.now()) {
    for (let i = 0; i < n; i++) this.headers.push({ root: crypto.getRandomValues(Buffer.alloc(32)), timeMs });
    return this;
  }

  /** Hands the log to new sealers from the next epoch on. */
  replaceSealers() {
    const heirs = newSealers();
    const terms = bytes(varint(this.headers.length), encodeSealers(heirs));
    const message = bytes("shardroot succession 1\n", hash(this.founding, ...this.successions.map((s) => s.terms)), terms);
    this.successions.push({ terms, encoded: bytes(terms, majority(this.sealers, message)) });
    this.sealers = heirs;
    return this;
  }

  leaves(size) {
    return this.headers.slice(0, size).map((h, epoch) => hash([0], "shardroot header 1\n", u64(epoch), h.root, u64(h.timeMs)));
  }

  signedRoot(epoch = this.headers.length - 1, cosign = () => []) {
    const [{ root, timeMs }, leaves] = [this.headers[epoch], this.leaves()];
    const text = `shardroot/${this.founding.toString("hex", 16, 48)}\n${leaves.length}\n${treeHash(leaves).toString("base64")}\n`;
    return bytes(
      [1], varint(epoch), root, varint(timeMs), varint(leaves.length), treeHash(leaves), list(auditPath(epoch, leaves)),
      majority(this.sealers, text), list(cosign(text)), list(this.successions.map((s) => s.encoded)),
    );
  }

  consistency(from, to) {
    return from >= Math.min(to, this.headers.length) ? [] : subproof(from, this.leaves(to), true);
  }

  /** Answers a request as a node would, but pays no heed to `min_epoch`. */
  answer({ pathname, searchParams }) {
    const number = (name) => (searchParams.has(name) ? Number(searchParams.get(name)) : undefined);
    const proof = (from, to) => this.consistency(from, to).map((h) => h.toString("hex"));
    if (pathname === "/v1/consistency") return { body: { consistency: proof(number("old_size"), number("new_size")) } };
    const consistency = searchParams.has("have") ? proof(number("have") + 1, this.headers.length) : undefined;
    return { body: { epoch: number("epoch") ?? this.headers.length - 1, signed_root: this.signedRoot(number("epoch")).toString("base64"), consistency } };
  }

  /** Serves the log until test t ends. */
  async serve(t) {
    const server = await serve((url) => this.answer(url));
    t.after(server.close);
    return server.url;
  }
}
