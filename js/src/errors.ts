/** A proof, signed root, receipt or registry key is malformed or false. */
export class VerificationError extends Error {
  override readonly name = "VerificationError";
}

/** Signed roots show versions that do not match a key's changes, so two replicas of one shard have lied together. */
export class HistoryError extends Error {
  override readonly name = "HistoryError";

  constructor(readonly key: Uint8Array, problem: string) {
    super(`a history was tampered with: key ${JSON.stringify(new TextDecoder().decode(key))} ${problem}`);
  }
}

/** A node offered a true root that is too old to count as the latest. */
export class StaleRootError extends Error {
  override readonly name = "StaleRootError";
}

/** @internal What a node offered is of a root log that a hand-over has ended. */
export class EndedLogError extends StaleRootError {}

/** A range or a watch has met a version under a prefix that the option `history` lacks. A saved watch goes on with a newer config. */
export class OldConfigError extends Error {
  override readonly name = "OldConfigError";
  constructor(readonly prefix: string) {
    super(`the history of ${JSON.stringify(prefix.slice(0, 80))} is kept: the config is from before keep-history, so get a newer one from the operator`);
  }
}

/** The epoch was lost when the registry was restored from its backup. */
export class LostEpochError extends Error {
  override readonly name = "LostEpochError";
  constructor(readonly epoch: number) {
    super(`epoch ${epoch} was lost when the registry was restored`);
  }
}

/** @internal A reply was still arriving when its time ran out, or had waited behind others that were. */
export class SlowReplyError extends Error {}

/** @internal No reply had begun when its time ran out. */
export class NoReplyError extends Error {}

/** @internal A node was not asked, since the budget of retries stayed empty. */
export class NotAskedError extends Error {}

/** A proxy, a gateway or a captive portal replied in a node's place. That is neither a refusal nor a forgery. */
export class ProxyError extends Error {
  override readonly name = "ProxyError";

  constructor(
    /** It is 0 for a redirect that the browser hides. */
    readonly status: number,
    /** The wait that it asks for, or 0. */
    readonly retryAfterMs: number,
    detail: string,
  ) {
    super(`HTTP status ${status}, and not from a Shardroot node${detail && `: ${detail}`}`);
  }
}

/** A node, as another names it. Its site may be empty. */
export interface NamedNode {
  url: string;
  site: string;
}

/** A node declined to answer. Nothing about a refusal is proven. */
export class RefusedError extends Error {
  override readonly name = "RefusedError";
  /** @internal The referrals, with their sites. */
  nodes: readonly NamedNode[] = [];
  /** The wait that it asks for, or 0. */
  retryAfterMs = 0;
  /** @internal The newest that the node says it knows, or 0. */
  epoch = 0;

  constructor(
    /** The HTTP API's error code, such as `future_epoch`. */
    readonly code: string,
    message: string,
    /** The URLs of other nodes that it says can answer. */
    readonly referrals: readonly string[],
  ) {
    super(`${code}: ${message}`);
  }
}

/**
 * The sealers signed two different logs of one size, so a majority of them is
 * dishonest. Keep the two signed roots: anyone with the registry key can check them.
 */
export class ForkError extends Error {
  override readonly name = "ForkError";

  constructor(readonly signedRoots: readonly [Uint8Array, Uint8Array]) {
    super("the sealers signed two different root logs of the same size");
  }
}

/** Why one node's answer was of no use. */
export interface Failure {
  node: string;
  error: Error;
}

/** No node gave an answer that verified. It never means that a key is absent. */
export class NoAnswerError extends Error {
  override readonly name = "NoAnswerError";

  constructor(readonly failures: readonly Failure[]) {
    super(["no node gave a good answer", ...failures.map((f) => `${f.node}: ${f.error.message}`)].join("\n  "));
  }
}

/** Throws a VerificationError that says `problem` unless `condition` holds. */
export function must(condition: boolean, problem: string): asserts condition {
  if (!condition) throw new VerificationError(problem);
}
