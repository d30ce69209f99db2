// Fetches and checks the proofs of many keys at one epoch.

import type { Header, KeyAnswer, Part } from "./answers.js";
import { compare, concat } from "./bytes.js";
import { decodeG1 } from "./curve.js";
import { list, withLength } from "./encoding.js";
import { NoAnswerError } from "./errors.js";
import { afterHead, type Connection } from "./http.js";
import { checkParts, keysOf, readParts, type ShownKey } from "./many.js";
import type { Nodes } from "./nodes.js";
import { unpack } from "./packed.js";
import { choked, inPieces, staggered } from "./parallel.js";
import type { Scheme } from "./scheme.js";
import { inSlices } from "./steps.js";

/** Keys in one request. Larger sums are a little cheaper for each key, but the check of the last one must wait for all its bytes. */
const REQUEST_KEYS = 128;

/** One call of `Client.getMany`. */
export class ManyRead {
  private readonly answers: KeyAnswer[] = [];
  private readonly parts: Part[] = [];

  constructor(
    private readonly nodes: Nodes,
    private readonly scheme: Scheme,
    private readonly header: Header,
    private readonly keys: readonly Uint8Array[],
    private readonly signal: AbortSignal | undefined,
    /** Hears of each key, by its index, as soon as that is proven. */
    private readonly onProven?: (i: number, shown: ShownKey) => void,
  ) {}

  async run(): Promise<{ answers: KeyAnswer[]; parts: Part[] }> {
    // Neighbours share a shard, and so most of their openings.
    const order = [...this.keys.keys()].sort((i, j) => compare(this.keyAt(i), this.keyAt(j)));
    await inPieces(staggered(order, REQUEST_KEYS), REQUEST_KEYS, (indexes) => this.prove(indexes));
    return { answers: this.answers, parts: this.parts };
  }

  private keyAt(i: number): Uint8Array {
    return this.keys[i] as Uint8Array;
  }

  /**
   * Has a node gather the proofs from their holders. If that fails, one holder may be lying to
   * every node that asks, so the client follows referrals to the holders, and can tell them apart.
   */
  private async prove(piece: number[]): Promise<void> {
    // An earlier try at a larger piece may have proven some.
    let indexes = piece.filter((i) => !this.answers[i]);
    for (let local = false; indexes.length > 0; ) {
      try {
        indexes = await this.nodes.ask(this.signal, (node) => this.fetch(node, indexes, local));
      } catch (error) {
        if (local || choked(error) || !(error instanceof NoAnswerError)) throw error;
        local = true;
      }
    }
  }

  /** Keeps what node proves of the keys at indexes, which is at least one, and returns the other indexes. */
  private async fetch(node: Connection, indexes: readonly number[], local: boolean): Promise<number[]> {
    const keys = indexes.map((i) => this.keyAt(i));
    const query = { epoch: this.header.epoch, shared: 1, packed: 1, local: local ? 1 : undefined };
    const r = afterHead(await node.post("keys", concat([Uint8Array.of(1), list(keys.map(withLength))]), query));
    const parts = readParts(r, keys.length);
    r.end();
    for (const part of parts) part.proof = await inSlices(unpack(this.scheme, keysOf(part, keys), part.proof), node.signal);
    const answers = await inSlices(checkParts(this.scheme, decodeG1(this.header.root), keys, parts), node.signal);
    const original = (i: number) => indexes[i] as number;
    for (const [i, shown] of answers) {
      this.answers[original(i)] = shown.answer;
      this.onProven?.(original(i), shown);
    }
    for (const part of parts) this.parts.push({ indexes: part.indexes.map(original), proof: part.proof });
    return indexes.filter((_, i) => !answers.has(i));
  }
}
