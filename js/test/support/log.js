// A root log with sealers whose keys the tests hold, so that they can fork it and retire its sealers.

import { sign } from "node:crypto";
import { readVectors } from "./files.js";
import { newKeyPair } from "./keys.js";
import { bytes, hash, list, TestShard, u64, varint, withLength } from "./outcomes.js";
import { serve } from "./server.js";

/** For so many beats a batch can be sealed. */
const LAG_BEATS = 4;
/** Time stands still until somebody waits for the next statement. Then so many beats pass. */
const LEAP_BEATS = 10;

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
  /** They meet at "m", whatever a map says. */
  shards = [new TestShard(0, "", "m"), new TestShard(1, "m", "")];
  beat = 0;
  oldestId = 0;
  /** No beat passes. */
  stopped = false;
  /** Those of which an inquiry gets a proof. */
  provenShards = [0, 1];

  /** Returns a log with the same past and its own future, in which no beat passes. */
  fork() {
    return Object.assign(new TestLog(), this, { headers: [...this.headers], successions: [...this.successions], stopped: true });
  }

  /** Seals n epochs with random roots. */
  seal(n, timeMs = Date.now()) {
    for (let i = 0; i < n; i++) {
      for (const shard of this.shards) shard.seal(this.headers.length);
      this.headers.push({ root: crypto.getRandomValues(Buffer.alloc(32)), timeMs });
    }
    return this;
  }

  /** Seals n epochs that are beats. */
  passBeats(n) {
    this.beat += n;
    return this.seal(n, Date.now() + (this.skewMs ?? 0));
  }

  /**
   * Makes a verdict true for some writes or parts in the next epoch, and returns the verdict on each. One
   * that has been decided stays so, and one whose deadline has passed is refused.
   */
  decide(writes, verdict) {
    const [epoch, shardOf] = [this.headers.length, (key) => this.shards[key < "m" ? 0 : 1]];
    const verdicts = writes.map(({ keys, fingerprint, deadline }) => {
      if (!shardOf(keys[0]).decided.has(fingerprint) && deadline < this.beat) return { outcome: "refused", reason: "expired" };
      const holds = shardOf(keys[0]).decide(fingerprint, verdict, epoch);
      if (holds.outcome === "sealed") for (const key of keys) shardOf(key).decide(fingerprint, holds, epoch);
      return holds;
    });
    if (this.shards.some(({ unsealed }) => unsealed.length > 0)) this.seal(1, Date.now() + (this.skewMs ?? 0));
    return verdicts;
  }

  /** Returns the newest signed statement. It has no annex. */
  statement() {
    const [epoch, none] = [this.headers.length - 1, Buffer.alloc(32)];
    const body = bytes(
      [0], none, varint(epoch), varint(this.headers[epoch].timeMs), varint(epoch + 1), treeHash(this.leaves()),
      varint(this.beat), varint(Math.max(0, this.beat - LAG_BEATS)), varint(this.oldestId),
      varint(this.shards.length), treeHash(this.shardLeaves()), [0, 0, 0], none, [0],
    );
    const signatures = majority(this.sealers, bytes("shardroot statement 1\n", this.founding.subarray(16, 48), body));
    return bytes([1], body, signatures, list(this.successions.map((s) => s.encoded)));
  }

  shardLeaves() {
    return this.shards.map((shard) => hash([0], shard.leaf));
  }

  /** Returns the newest statement, and a proof of all that some shards have decided after an epoch. */
  prove(after, numbers = [0, 1]) {
    const shards = numbers.map((number) => this.shards[number].prove(auditPath(number, this.shardLeaves()), after));
    return bytes(withLength(this.statement()), withLength(bytes([0x18], list(shards))));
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

  /** Answers a request as a node would, but heeds `min_epoch` only for a statement. */
  answer({ pathname, searchParams }) {
    const number = (name) => (searchParams.has(name) ? Number(searchParams.get(name)) : undefined);
    const proof = (from, to) => this.consistency(from, to).map((h) => h.toString("hex"));
    if (pathname === "/v1/statement") {
      if (number("min_epoch") >= this.headers.length && !this.stopped) this.passBeats(LEAP_BEATS);
      return { body: { epoch: this.headers.length - 1, statement: this.statement().toString("base64") } };
    }
    if (pathname === "/v1/outcomes") return { body: this.prove(0, this.provenShards) };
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

/** The log that a hand-over begins after an epoch of another. It has only its first root. */
export class RestoredLog {
  static START = 2 ** 40;

  constructor(old, base) {
    const [{ START }, sealers, { root, timeMs: baseTimeMs }] = [RestoredLog, newSealers(), old.headers[base]];
    const history = hash(old.founding);
    // The new sealers' keys are the recovery keys too.
    const terms = bytes(varint(START), [0], encodeSealers(sealers), varint(base), varint(baseTimeMs), encodeSealers(sealers));
    const appointment = majority(old.sealers, bytes("shardroot appointment 1\n", history, encodeSealers(sealers)));
    const successions = list([bytes(terms, majority(sealers, bytes("shardroot hand-over 1\n", history, terms)), appointment)]);
    const [timeMs, id, none] = [Date.now(), old.founding.subarray(16, 48), Buffer.alloc(32)];
    this.kept = old.leaves(base + 1);
    this.first = hash([0], "shardroot header 1\n", u64(START), root, u64(timeMs));
    const head = this.hashOf(0, START + 1);
    const text = `shardroot/${id.toString("hex")}/1\n${START + 1}\n${head.toString("base64")}\n`;
    const body = bytes([1], none, varint(START), varint(timeMs), varint(START + 1), head, [0, 0], varint(START), [0], none, [0, 0, 0], none, [0]);
    this.registryKey = bytes(old.founding, successions);
    this.root = bytes([1], varint(START), root, varint(timeMs), varint(START + 1), head, list([this.hashOf(0, START)]), majority(sealers, text), [0], successions);
    this.statement = bytes([1], body, majority(sealers, bytes("shardroot statement 1\n", id, body)), successions);
  }

  /** Returns the hash of the leaves from lo up to hi. Those of lost epochs are empty. */
  hashOf(lo, hi) {
    if (hi - lo === 1) return lo === RestoredLog.START ? this.first : (this.kept[lo] ?? hash([0]));
    const middle = lo + half({ length: hi - lo });
    const left = this.hashOf(lo, middle);
    return hash([1], left, lo >= this.kept.length && hi <= RestoredLog.START && hi - middle === middle - lo ? left : this.hashOf(middle, hi));
  }

  subproof(end, lo, hi, whole) {
    if (end === hi) return whole ? [] : [this.hashOf(lo, hi)];
    const middle = lo + half({ length: hi - lo });
    return end <= middle ? [...this.subproof(end, lo, middle, whole), this.hashOf(middle, hi)] : [...this.subproof(end, middle, hi, false), this.hashOf(lo, middle)];
  }

  answer({ pathname, searchParams }) {
    const [epoch, number] = [RestoredLog.START, (name) => Number(searchParams.get(name))];
    if (pathname === "/v1/statement") return { body: { epoch, statement: this.statement.toString("base64") } };
    if (pathname === "/v1/consistency") return { body: { consistency: this.subproof(number("old_size"), 0, number("new_size"), true).map((h) => h.toString("hex")) } };
    return { body: { epoch, signed_root: this.root.toString("base64") } };
  }
}
