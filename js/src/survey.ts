// Proves some spans afresh, with one request that also brings the root. The watchers of a client share that request.

import type { Header } from "./answers.js";
import { concat, EMPTY, hash, type Span, uint } from "./bytes.js";
import { decodeG1 } from "./curve.js";
import { list, varint, withLength } from "./encoding.js";
import { must, NoAnswerError, RefusedError } from "./errors.js";
import type { Follower, TrustedRoot } from "./follower.js";
import { type Connection, readHead } from "./http.js";
import { readParts } from "./many.js";
import type { Nodes } from "./nodes.js";
import { inPieces } from "./parallel.js";
import { checkSpans, type Held, type RangeScan } from "./range.js";
import { inSlices, nextTask } from "./steps.js";
import { Together } from "./together.js";

export const REQUEST_SPANS = 256;
const SUM_BYTES = 16;
/** These refusals say that a node may prove the newer epoch by itself, but not from the older. */
export const CANNOT_COMPARE = ["outside_window", "not_held", "not_found", "unavailable"];

/** The epochs that one call accepts, fixed when it starts. */
export type When = { epoch: number; min_epoch?: undefined } | { epoch?: undefined; min_epoch: number };

/** Some keys, with the records that they had at the epoch `since`, if the asker holds them. */
export interface HeldSpan extends Span {
  since?: number;
  records: readonly Held[];
}

/** The start of each span under a root. */
export interface Survey {
  root: TrustedRoot;
  scans: RangeScan[];
}

/** Returns the codes with which nodes refused a call. A failure that is no refusal has none. */
export const codesOf = (error: unknown) =>
  error instanceof NoAnswerError ? error.failures.map((f) => (f.error instanceof RefusedError ? f.error.code : undefined)) : [];

/** The sum lets a node leave out the records although their epoch is gone. A step to the next epoch does without. */
function encodeSpan({ lo, hi, since, records }: HeldSpan, when: When): Uint8Array {
  const summed = since !== undefined && when.epoch !== since + 1;
  const sum = summed ? hash(concat(records.flatMap(({ key, valueHash }) => [uint(2, key.length), key, valueHash]))).subarray(0, SUM_BYTES) : EMPTY;
  return concat([withLength(lo), withLength(hi), varint(since === undefined ? 0 : since + 1), withLength(sum)]);
}

export class Surveyor {
  private readonly together = new Together<readonly HeldSpan[], Survey | undefined>();
  /** The last call that has asked for each named epoch, until it ends. */
  private readonly underWay = new Map<number, Promise<unknown>>();

  constructor(
    private readonly nodes: Nodes,
    private readonly log: Follower,
    private readonly checkEpoch: (header: Header, when: When) => void,
  ) {}

  /**
   * Gives undefined if the holders must be asked themselves: one of them that lies can spoil what every node gathers.
   * It also does for a lone span of which nothing is held, which is better read as a range.
   */
  survey(spans: readonly HeldSpan[], when: When, keysOnly: boolean, signal?: AbortSignal): Promise<Survey | undefined> {
    const { epoch } = when;
    // Watchers that are an epoch behind are about to ask for this one too. So those that have come apart join up again.
    const departure = () => nextTask().then(() => this.underWay.get((epoch ?? 0) - 1)?.then(nextTask));
    const survey = this.together.join(`${epoch} ${when.min_epoch} ${keysOnly}`, spans, signal, (lists, over) => this.surveyAll(lists, when, keysOnly, over), departure);
    if (epoch === undefined) return survey;
    const ended: Promise<unknown> = Promise.allSettled([survey]).then(() => this.underWay.get(epoch) === ended && this.underWay.delete(epoch));
    this.underWay.set(epoch, ended);
    return survey;
  }

  private async surveyAll(lists: (readonly HeldSpan[])[], when: When, keysOnly: boolean, signal: AbortSignal): Promise<(Survey | undefined)[]> {
    const spans = lists.flat();
    if (spans.length === 1 && spans[0]?.since === undefined) return [];
    try {
      // The first request chooses the epoch. One that chokes is left to the slower way, which has smaller pieces.
      const ask = (some: HeldSpan[], at: When) => this.nodes.ask(signal, (node) => this.fetch(node, some, at, keysOnly), [...CANNOT_COMPARE, "too_large"]);
      const { root, scans } = await ask(spans.slice(0, REQUEST_SPANS), when);
      const rest = await inPieces([spans.slice(REQUEST_SPANS)], REQUEST_SPANS, (some) => ask(some, { epoch: root.header.epoch }));
      const all = [...scans, ...rest.flatMap((survey) => survey.scans)];
      return lists.map(({ length }) => ({ root, scans: all.splice(0, length) }));
    } catch (error) {
      // Overloaded nodes are not asked for more.
      if (!(error instanceof NoAnswerError) || codesOf(error).every((code) => code === "overloaded")) throw error;
      return [];
    }
  }

  private async fetch(node: Connection, spans: readonly HeldSpan[], when: When, keysOnly: boolean): Promise<Survey> {
    const { have } = this.log;
    const body = concat([Uint8Array.of(1), list(spans.map((span) => encodeSpan(span, when)))]);
    const { rest, ...head } = readHead(await node.post("watch", body, { ...when, have, signed: 1, keys_only: keysOnly ? 1 : undefined }));
    const parts = readParts(rest, spans.length);
    rest.varint("the node's newest epoch");
    rest.end();
    const proofs = new Map(parts.map(({ indexes, proof }) => [indexes[0], proof]));
    const asked = spans.map((span, i) => {
      const proof = proofs.get(i);
      must(proof !== undefined, "the reply leaves out a watched span");
      return { ...span, proof };
    });
    const root = await this.log.rootOf(node, head, have);
    this.checkEpoch(root.header, when);
    return { root, scans: await inSlices(checkSpans(this.log.verifier.scheme, decodeG1(root.header.root), asked, keysOnly), node.signal) };
  }
}
