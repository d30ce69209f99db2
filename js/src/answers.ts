// The questions that a caller asks, and the answers that proofs show.

import type { BytesOrText } from "./bytes.js";

/** One epoch's entry in the root log. */
export interface Header {
  epoch: number;
  /** The 32 bytes that commit to every record. */
  root: Uint8Array;
  /** When the epoch was sealed, in milliseconds since 1970. */
  timeMs: number;
}

/** The root log at one size. It holds the epochs from 0 to size - 1. */
export interface Checkpoint {
  size: number;
  hash: Uint8Array;
}

/** A key's record, or its proven absence. An empty value is a record. */
export type KeyAnswer =
  | { key: Uint8Array; present: true; value: Uint8Array }
  | { key: Uint8Array; present: false; value?: undefined };

/** A proof about some of a list of keys. */
export interface Part {
  /** The keys' places in the list, in the order of the proof. */
  indexes: number[];
  proof: Uint8Array;
}

/** Asks for the records in [start, end). */
export interface RangeQuestion {
  start: Uint8Array;
  /** Empty for no bound. */
  end: Uint8Array;
  /** The most records to return; 0 for no limit. */
  limit: number;
  keysOnly: boolean;
  /** The records come greatest first, so the limit keeps the last of the range. */
  descending?: boolean;
  /** The kept prefixes whose versions are left out, and do not count toward the limit. A client sets it. */
  hideVersions?: Uint8Array[];
}

/** A question as a caller may put it, with bounds that are bytes or text. */
export type AskedRange = Omit<RangeQuestion, "start" | "end"> & { start: BytesOrText; end: BytesOrText };

/** What a watcher keeps of a record. */
export interface HeldRecord {
  key: Uint8Array;
  valueHash: Uint8Array;
}

/** A record in a range. */
export interface RangeRecord {
  key: Uint8Array;
  /** Undefined if the question was keys only, or if a diff found the record held already. */
  value: Uint8Array | undefined;
  /** The SHA-256 of the value. */
  valueHash: Uint8Array;
}

/** All the records in [start, end) if complete, and otherwise all those in [start, next), or [next, end) if descending. */
export type RangeAnswer = { question: RangeQuestion; records: RangeRecord[] } & (
  | { complete: true; next?: undefined }
  | { complete: false; next: Uint8Array }
);

/** What makes a succession the start of a new root log, after the loss of a whole cluster. */
export interface Handover {
  /** The last epoch that stays, and the date of its root. All that was sealed after it is lost. */
  base: number;
  baseTimeMs: number;
}

/** The registry was restored from a backup that lacked an epoch which the client had seen. Every write that was acknowledged after `base` is undone. */
export interface Loss extends Handover {
  /** The last epoch that the client knew of. */
  seen: number;
}
