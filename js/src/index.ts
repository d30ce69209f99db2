/**
 * A light client for Shardroot registries. `Client` reads through untrusted
 * nodes, and `Verifier` checks proofs and receipts offline.
 *
 * @packageDocumentation
 */

export type { AskedRange, Checkpoint, Header, HeldRecord, KeyAnswer, Part, RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
export { type BytesOrText, fromHex, toHex } from "./bytes.js";
export { Client, type ClientOptions, type ClientState, type Proven, type RangeOptions, type ReadOptions, type WatchOptions } from "./client.js";
export type { ReaderConfig } from "./config.js";
export { type Failure, ForkError, NoAnswerError, RefusedError, StaleRootError, VerificationError } from "./errors.js";
export { checkConsistency, type WitnessPolicy } from "./rootlog.js";
export { type ReceiptAnswer, type ShardProof, type SignedRoot, Verifier } from "./verifier.js";
export type { Change, Update, Watcher } from "./watch.js";
