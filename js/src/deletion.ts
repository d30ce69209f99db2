// Deletes a range: proves its keys and hashes, and sends a conditional delete for each.

import type { RangeAnswer } from "./answers.js";
import { type BytesOrText, compare, toBytes } from "./bytes.js";
import type { Client, Proven } from "./client.js";
import { MAX_KEPT_KEY_BYTES, stampOf } from "./history.js";
import { type Kinds, parseOptions } from "./options.js";
import type { Write, WriteResult } from "./publisher.js";
import type { Rights } from "./rights.js";
import { claims } from "./verdict.js";

/** Several groups are under way, since each waits for a seal. */
const [GROUP_KEYS, GROUPS_AT_ONCE] = [4000, 12];
/** A node lets a credential that has a rate save up for so many seconds. More would only wait, and run out of patience. */
const BURST_SECONDS = 2;
/** These bound the memory of the deletes that are listed and not yet sent. */
const [LISTED_BYTES, DELETE_OVERHEAD_BYTES] = [256 << 20, 512];

/** The keys in [start, end) that start with `prefix`. It needs a prefix or an end, and a bound that is named must have a value. */
export interface DeletedRange {
  prefix?: BytesOrText;
  start?: BytesOrText;
  end?: BytesOrText;
}

/** How many records were deleted, and how many were kept since somebody had changed or deleted them meanwhile. */
export interface Deletion {
  deleted: number;
  kept: number;
}

/** Names the first delete of a range that was refused or ended `unknown`, and counts those that were decided. */
export class DeleteError extends Error {
  override name = "DeleteError";

  constructor(readonly key: Uint8Array, readonly result: WriteResult, readonly counts: Deletion) {
    super([`a delete ended ${result.outcome}`, result.reason, result.detail].filter(Boolean).join(": "));
  }
}

/** Says that a range's deletes had begun when its cause stopped them, and counts those that were decided. */
export class DeleteStoppedError extends Error {
  override name = "DeleteStoppedError";

  constructor(cause: unknown, readonly counts: Deletion) {
    super(`stopped before the end; deleting the range again goes on, and also takes what was written since: ${String(cause)}`, { cause });
  }
}

const RANGE: Kinds<DeletedRange> = { prefix: "bytes!", start: "bytes!", end: "bytes!" };

/** Yields the deletes of one epoch's records in groups. It lists far ahead of them, since they may outlast the proof window. */
async function* deletesOf(client: Client, { prefix, start, end }: Required<DeletedRange>, epoch: number, groupKeys: number): AsyncGenerator<Write[]> {
  const listed: Write[][] = [];
  const weigh = (writes: Write[]) => writes.reduce((bytes, { key }) => bytes + key.length + DELETE_OVERHEAD_BYTES, 0);
  let [listedBytes, next]: [number, BytesOrText | undefined] = [0, start];
  try {
    while (next !== undefined) {
      const answer: RangeAnswer & Proven = await client.range({ prefix, start: next, end, keysOnly: true, limit: GROUP_KEYS, epoch }, "with unlisted versions");
      next = answer.next;
      const writes = answer.records.map(({ key, valueHash }) => ({ key, delete: true, ifValueHash: valueHash }));
      for (let i = 0; i < writes.length; i += groupKeys) listed.push(writes.slice(i, i + groupKeys));
      for (listedBytes += weigh(writes); listedBytes > LISTED_BYTES; ) {
        const group = listed.shift() ?? [];
        listedBytes -= weigh(group);
        yield group;
      }
    }
  } catch (error) {
    yield* listed;
    throw error;
  }
  yield* listed;
}

type Send = (writes: Write[]) => Promise<WriteResult[]>;

/**
 * Returns an epoch that was sealed after the call began. A cache or a node that is cut off may call any recent
 * root the latest, so that is the one which decides a delete whose condition no value meets. Its key is near `start`.
 */
async function fence(write: Send, start: Uint8Array, rights: Rights): Promise<number> {
  const near = start.subarray(0, Math.min(MAX_KEPT_KEY_BYTES, [...start, 0].indexOf(0)));
  const key = rights.coveredKey(near.length > 0 ? near : Uint8Array.of(1));
  const [result] = await write([{ key, delete: true, ifValueHash: new Uint8Array(32) }]) as [WriteResult];
  if (!claims(result) || result.epoch === undefined) throw new DeleteError(key, result, { deleted: 0, kept: 0 });
  return result.epoch;
}

/** See `Publisher.deleteRange`. */
export async function deleteRange(client: Client, write: Send, range: DeletedRange, rights: Rights): Promise<Deletion> {
  const { writesPerSecond } = rights;
  const bounds = parseOptions(range, RANGE);
  // These are copies, since the caller may change its bytes while the fence is awaited.
  const [prefix, start, end] = [toBytes(bounds.prefix ?? ""), toBytes(bounds.start ?? ""), toBytes(bounds.end ?? "")];
  if (prefix.length + end.length === 0) throw new RangeError("a range to delete needs an end, or a prefix that is not empty");
  const mostKeys = Math.min(GROUP_KEYS * GROUPS_AT_ONCE, BURST_SECONDS * writesPerSecond);
  const limit = Math.min(GROUP_KEYS, writesPerSecond);
  const epoch = await fence(write, compare(start, prefix) > 0 ? start : prefix, rights);
  const counts = { deleted: 0, kept: 0 };
  const [groups, errors]: [Promise<unknown>[], unknown[]] = [[], []];
  try {
    for await (const writes of deletesOf(client, { prefix, start, end }, epoch, limit)) {
      groups.push(write(writes).then((results) => {
        for (const [i, { key }] of writes.entries()) {
          const result = results[i] as WriteResult;
          // A config from before a prefix's history was kept lists versions. Only the nodes can tell them from keys that look the same.
          if (result.reason === "bad_input" && stampOf(toBytes(key))) continue;
          if (claims(result)) counts[result.outcome === "sealed" ? "deleted" : "kept"]++;
          else if (!errors.some((e) => e instanceof DeleteError)) errors.push(new DeleteError(toBytes(key), result, counts));
        }
      }, (error: unknown) => errors.push(error)));
      if (groups.length * limit >= mostKeys) await groups.shift();
      if (errors.length > 0) break;
    }
  } catch (error) {
    errors.push(error);
  }
  await Promise.all(groups);
  const error: unknown = errors.find((e) => e instanceof DeleteError) ?? errors[0];
  if (error === undefined) return counts;
  if (counts.deleted + counts.kept === 0 || error instanceof DeleteError) throw error as Error;
  throw new DeleteStoppedError(error, counts);
}
