// How a write or one of its attempts ends, and what each reason says about the next attempt.

/** How a write, or one attempt at it, ended. */
export interface Verdict {
  /**
   * Only `sealed` is an acknowledgement. In a result, none but `unknown` rests on a node's word: a
   * `refused` write was never sent, or its condition failed, or its deadline has passed without it.
   */
  outcome: "unknown" | "sealed" | "superseded" | "refused";
  /** With `sealed`, `superseded` and the reason `condition_failed`. */
  epoch?: number;
  /**
   * With `refused` and `unknown`: a reason of the HTTP API, `unreachable`, `unconfirmed`, `no_root` or `canceled`.
   * Only `condition_failed` is proven. Most others are what a node said of the last attempt.
   */
  reason?: string;
  /** More about the reason, for people. */
  detail?: string;
}

/** @internal */
export const UNCONFIRMED: Verdict = { outcome: "unknown", reason: "unconfirmed", detail: "a node called it decided, and gave no proof" };
/** @internal */
export const NO_ROOT: Verdict = { outcome: "refused", reason: "no_root", detail: "no node shows a recent root, so sealing has stopped or the nodes in reach are cut off" };
/** @internal */
export const CANCELED: Verdict = { outcome: "refused", reason: "canceled" };

/** @internal Reports whether a verdict claims to speak for the request id, and so for every attempt. Once `Ticket.weigh` has seen it, that is proven. */
export const claims = (v: Verdict): boolean => v.outcome === "sealed" || v.outcome === "superseded" || v.reason === "condition_failed";

const oneOf = (...reasons: unknown[]) => ({ reason }: Verdict) => reasons.includes(reason);

/** @internal Reports whether an attempt ended as it does at a primary that has been replaced. */
export const mayHaveMoved = oneOf("unreachable", "no_quorum", "not_primary");
/** @internal Reports whether the reason passes by itself, as a busy shard, a split or a failover do. */
export const passes = oneOf("overloaded", "rate_limited", "conflict", "not_primary", "expired");
/** @internal Reports whether an honest node would give the reason again. */
export const objects = oneOf("forbidden", "bad_input");
/** @internal Reports whether the next attempt gets no later deadline. A node that could take the write then says `expired`. */
export const isHopeless = oneOf("no_quorum", "not_primary", "unreachable", "timed_out", "recovering", "id_too_old", "forbidden", "bad_input");
/** @internal Reports whether the reason is what a transaction's other shards see of any trouble at one. */
export const isEcho = oneOf("conflict", "expired", undefined);

/** @internal Reports whether an attempt ended since the primary's name did not resolve. */
export const lookupFailed = (v: Verdict): boolean => v.reason === "unreachable" && v.detail?.startsWith("getaddrinfo ") === true;
