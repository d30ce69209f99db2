/**
 * A light client for Shardroot registries. `Client` reads through untrusted
 * nodes, and `Verifier` checks proofs and receipts offline.
 *
 * @packageDocumentation
 */

export type { AskedRange, Checkpoint, Header, HeldRecord, KeyAnswer, Loss, Part, RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
export type { Change, KeyVersion } from "./audit.js";
export { type BytesOrText, fromHex, toHex } from "./bytes.js";
export { Client, type ClientOptions, type ClientState, type HistoryOptions, type Proven, type RangeOptions, type ReadOptions, type ResumeOptions, type WatchOptions } from "./client.js";
export { type Failure, ForkError, HistoryError, LostEpochError, NoAnswerError, OldConfigError, ProxyError, RefusedError, StaleRootError, VerificationError } from "./errors.js";
export type { History, KeptPrefix, Version } from "./history.js";
export { betterVerdict, type OutcomeQuestion, type Outcomes, type OutcomeVerdict, txnVerdict } from "./outcome.js";
export type { ReaderConfig } from "./config.js";
export type { AddressKind } from "./reach.js";
export { checkConsistency, type WitnessPolicy } from "./rootlog.js";
export type { Annex, ClockStep, SealedStatement, ShardLeaf } from "./statement.js";
export { type ReceiptAnswer, type ShardProof, type SignedRoot, Verifier } from "./verifier.js";
export type { Update, Watcher } from "./watch.js";
