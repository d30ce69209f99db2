// A write that is under way, the rule for trying it again, and its result.

import type { Moment } from "./dates.js";
import { stampOf } from "./history.js";
import type { Large } from "./large.js";
import { isFinal } from "./outcome.js";
import type { Patience } from "./patience.js";
import type { Operation } from "./signing.js";
import type { Ticket } from "./ticket.js";
import { claims, isEcho, isHopeless, mayHaveMoved, NO_ROOT, objects, passes, type Verdict } from "./verdict.js";

/** A write that is under way, or one operation of a transaction. */
export interface Pending {
  ticket: Ticket;
  /** How its last attempt ended. Only its reason reaches a result, since the ticket has all that is proven. */
  last: Verdict;
  /** An attempt has had no answer, or none that was a refusal. */
  inDoubt: boolean;
  /** It runs from when the write has its turn. */
  patience?: Patience;
  /** It has been refused as a primary that was replaced would refuse it. */
  turnedAway?: boolean;
  /** Its last attempt at a node got no connection, and the link was not to blame. */
  down?: boolean;
  /** How long that attempt took. */
  tookMs?: number;
  /** The shard and primary at which its last attempt has failed, if a repeat there would count as a retry. */
  failedAt?: string;
  /** How many of its attempts were lost, and did not show their node to be down. */
  losses?: number;
  /** Its next attempt keeps the deadline. It is undefined until the first has ended. */
  hopeless?: boolean;
  /** If its next or present attempt follows a conflict, the round of that. A first conflict joins the newest, and a further one begins the next. */
  round?: number;
  /** Its present attempt has kept the deadline. */
  kept?: boolean;
  /** Its patience has not ended, but its id is too old for another deadline. */
  outlastsId?: boolean;
  /** Why its outcome is unknown, if that is not the last attempt's reason. */
  doubt?: string;
  /** The deletes of a range share this, and go on waiting for their turns as long as some are decided. */
  bulk?: { decidedAt: number };
  /** It is called when the write has ended, if its caller waits for no other. */
  done?: () => void;
}

/** A transaction that is under way. Each of its operations is retried as a write is, and they share one ticket and their doubt. */
export interface Commit {
  ticket: Ticket;
  large: Large | undefined;
  operations: Operation[];
  pending: Pending[];
  /** The operations that will have no further attempt. Once there is one, the others would wait for it in vain. */
  finished: Pending[];
  /** It is told once one shard's proof speaks for all, which need not be waited for then. */
  decide?: () => void;
  /** Makes room for another transaction, unless that has been done. */
  makeRoom?: () => void;
}

export function pendingOf(ticket: Ticket): Pending {
  return { ticket, last: { outcome: "refused" }, inDoubt: ticket.live };
}

/**
 * Reports whether p's next attempt keeps its deadline. A transaction can only wait for a shard that is down, so then all its parts do.
 * A conflict may come of a shard whose silence has not been noticed yet, so it earns no later one until every part has had an answer.
 */
export const keepsDeadline = (p: Pending, commit: Commit | undefined): boolean =>
  (commit?.pending ?? [p]).some(({ hopeless }) => hopeless ?? p.last.reason === "conflict");

/**
 * Reports whether another part is still in an earlier round than p. A shard holds a part for only a few epochs,
 * so parts that were each sent again by themselves could miss each other for ever.
 */
export const isAhead = (p: Pending, commit: Commit | undefined): boolean =>
  commit?.pending.some(({ round = 0 }) => round > 0 && round < (p.round ?? 0)) === true;

/** A failover takes less than a span of beats, and those pass only while sealers run. */
const isDownForLong = (p: Pending, now: Moment) => p.last.reason === "unreachable" && p.down === true && now.deadline(0) > p.ticket.deadline;

/**
 * Reports whether p spends the rest of its patience waiting for another primary. Each attempt at a silent
 * one takes seconds, and one more would end after the patience and hold up the refusal.
 */
export const awaitsSuccessor = (p: Pending, shard: () => string, now: Moment): boolean =>
  isDownForLong(p, now) && p.patience?.lasts(false, p.tookMs) === false && p.failedAt === shard();

/** Returns the operation whose failure says most about a transaction. */
export function culpritOf({ finished, pending }: Commit): Pending {
  const givenUp = finished.filter((p) => !claims(p.last));
  return givenUp.find((p) => !isEcho(p.last)) ?? givenUp.find((p) => p.last.reason) ?? pending.find((p) => !claims(p.last)) ?? (pending[0] as Pending);
}

/** Notes the ends of attempts, each as its `last` says, and returns those that are to have another. */
export function review(ended: Pending[], commit: Commit | undefined, now: Moment): Pending[] {
  for (const p of ended) if (p.last !== NO_ROOT) p.hopeless = isHopeless(p.last);
  const stalled = commit?.pending.some(({ hopeless }) => hopeless);
  const newest = Math.max(0, ...(commit?.pending ?? []).map(({ round = 0 }) => round));
  for (const p of ended) {
    if (p.last.reason === "expired" && stalled) p.last = { outcome: "refused", reason: "conflict" };
    const { outcome, reason } = p.last;
    p.round = reason === "conflict" ? Math.max((p.round ?? 0) + 1, newest) : 0;
    // An expiry shows that the write has waited, at the node or on the way. That of a kept deadline shows only that the shard is back.
    const late = reason === "expired" && !p.kept;
    if (late) p.ticket.expiries++;
    if (late || (outcome === "unknown" && reason !== "id_too_old")) for (const each of commit?.pending ?? [p]) each.inDoubt = true;
  }
  return ended.filter((p) => goesOn(p, commit, now));
}

function goesOn(p: Pending, commit: Commit | undefined, now: Moment): boolean {
  const [{ last, inDoubt, ticket, bulk }, patience] = [p, p.patience as Patience];
  // The delete of a version is passed over, and has used up some of the rate as well.
  const passedOver = bulk && last.reason === "bad_input" && stampOf(ticket.content.key);
  if (bulk && (claims(last) || passedOver)) bulk.decidedAt = performance.now();
  if (claims(last) || passedOver) return false;
  // It may have waited long for its turn, which must not leave it without time for a split or a failover.
  if (!p.turnedAway && !inDoubt && mayHaveMoved(last)) {
    p.turnedAway = true;
    // The other parts of a transaction can only wait for this one's shard.
    if (commit ?? ticket.live) for (const each of commit?.pending ?? [p]) each.patience?.renew();
  }
  // Once a refusal can soon be proven, doubt is no reason to wait for a shard without a quorum. The appeal must come first.
  // A failed connection takes seconds, so it counts sooner.
  const provable = last.reason === "no_quorum" ? now.deadline(0) - ticket.deadline > now.span / 2 : isDownForLong(p, now);
  const waitsItsTurn = bulk !== undefined && passes(last) && performance.now() - bulk.decidedAt < patience.spanMs(inDoubt);
  const lasts = patience.lasts(inDoubt && !provable) || waitsItsTurn;
  const lapses = last.reason === "expired" || now.isPast(ticket.deadline);
  if (ticket.live && ((lapses && now.isAging(ticket.idEpoch)) || (last.reason === "id_too_old" && now.forgets(ticket.idEpoch)))) {
    p.outlastsId = lasts && !commit && ticket.retryOf === undefined && !objects(last);
    return false;
  }
  if (last.reason === "expired" && p.kept) return patience.spanMs(false) > 0;
  // An objection may be a lie, so it is tried again. But the backups can uphold it only while the signature is good.
  return lasts && !(objects(last) && (!ticket.live || now.deadline(0) + now.span / 2 >= ticket.deadline));
}

/** Returns why the outcome of a ticket that was given up is unknown, if the last attempt's reason does not say so. */
export function whyUnknown({ ticket, last }: Pending, lapsed: boolean, now: Moment): string | undefined {
  if (lapsed && now.forgets(ticket.idEpoch)) return "id_too_old";
  if (!now.fresh) return "no_root";
  // Callers act on that reason, so a node's word is not enough.
  return ticket.highest > 0 && last.reason === "id_too_old" ? "unconfirmed" : undefined;
}

/** Returns how a write ends, or the transaction of an operation. Its outcome rests only on proofs, and on what never left. */
export function verdictOf({ ticket, last, doubt }: Pending): Verdict {
  const { proven, decision } = ticket;
  if (decision && isFinal(proven)) return decision;
  const { reason, detail }: Partial<Verdict> = claims(last) ? {} : last;
  if (proven.outcome === "doomed") {
    // The reason `condition_failed` promises the epoch, which another call might find to be earlier.
    return { outcome: "refused", reason: reason ?? doubt ?? "unreachable", detail: "a condition has failed, but some shard has not shown whether another did so earlier" };
  }
  const outcome = ticket.live && proven.outcome !== "expired" ? "unknown" : "refused";
  if (outcome === "unknown" && doubt && doubt !== reason) return { outcome, reason: doubt, ...(reason && { detail: `its last attempt ended as ${reason}` }) };
  return { outcome, ...(reason && { reason }), ...(detail && { detail }) };
}
