// Keeps a publisher's repeated writes within the client's budget of retries.

import type { Pending } from "./pending.js";
import type { Routes } from "./primaries.js";
import type { Budget } from "./retry.js";
import { claims, isHopeless, objects } from "./verdict.js";

/** A node refuses at once, and decides only at a seal. So a repeat that is not refused within this time counts as answered. */
const TRIAL_MS = 400;
/** A write that is held back is offered again well within this time, unless it has ended. */
const PLACE_MS = 2000;

const mannerOf = ({ last, down }: Pending) => [last.outcome, last.reason, down].join();
const showsDown = ({ last, down }: Pending) => last.reason === "no_quorum" || down === true;

/** Says which writes may be sent again now. */
export class Resends {
  /** The shards, with their primaries, at which an attempt has failed and none has been decided since, each with how the last did, and when the next left. */
  private readonly failing = new Map<string, { manner: string; triedAt?: number }>();
  /** The repeats that the budget has paid for, and the timers of those that may yet be refused. */
  private readonly paid = new WeakSet<Pending>();
  private readonly trials = new Set<ReturnType<typeof setTimeout>>();
  /** The shards that wait for a turn, longest first, each with when it last asked, and those that have one paid for. */
  private readonly queue = new Map<string | undefined, number>();
  private readonly turns = new Set<string | undefined>();

  constructor(private readonly budget: Budget) {}

  /** Takes how attempts have ended that went by those routes. Refusals for load are paced by the node's credit, and others show that the shard works. */
  note(ended: readonly Pending[], routes: Routes, keyOf: (p: Pending) => Uint8Array): void {
    for (const p of ended) {
      const failed = isHopeless(p.last) && !objects(p.last);
      // A write that has not found its node down yet takes seconds to, and its refusal has no time for a second such wait.
      const firstLoss = p.last.reason === "unreachable" && !p.down && (p.losses = (p.losses ?? 0) + 1) === 1;
      p.failedAt = failed && !firstLoss ? routes.nameOf(keyOf(p)) : undefined;
      if (p.failedAt !== undefined) this.failing.set(p.failedAt, { manner: mannerOf(p) });
      else if (this.failing.size > 0 && claims(p.last)) this.failing.delete(routes.nameOf(keyOf(p)));
      if (this.paid.delete(p) && failed) this.endTrials();
    }
  }

  /** Returns the writes that must wait. Those of a transaction go together, as one. */
  held(due: readonly Pending[], routes: Routes, keyOf: (p: Pending) => Uint8Array, together: boolean): Set<Pending> {
    if (this.failing.size === 0) return new Set();
    const held = new Set(this.unpaid(due, routes, keyOf, together));
    for (const p of due) {
      const shard = held.has(p) ? undefined : this.failing.get(routes.nameOf(keyOf(p)));
      if (shard) shard.triedAt ??= performance.now();
    }
    return held;
  }

  private unpaid(due: readonly Pending[], routes: Routes, keyOf: (p: Pending) => Uint8Array, together: boolean): Pending[] {
    const repeats = due.filter((p) => {
      const shard = p.failedAt !== undefined && p.failedAt === routes.nameOf(keyOf(p)) ? this.failing.get(p.failedAt) : undefined;
      if (!shard || performance.now() - (shard.triedAt ?? Infinity) > TRIAL_MS) return false;
      // Another failure is news too, since a write that learns that its shard is down is refused sooner.
      return showsDown(p) || shard.manner === mannerOf(p);
    });
    const paid = this.pay(together ? repeats.slice(0, 1) : repeats);
    const count = paid.size;
    if (count === 0) return repeats;
    const chosen = together ? repeats : paid;
    for (const p of chosen) this.paid.add(p);
    const trial = setTimeout(() => {
      this.trials.delete(trial);
      this.budget.answered(count);
    }, TRIAL_MS).unref();
    this.trials.add(trial);
    return together ? [] : repeats.filter((p) => !paid.has(p));
  }

  /** Returns the repeats that may go. The shards of all calls take turns, so one that stays down does not get them all by its many writes. */
  private pay(repeats: readonly Pending[]): Set<Pending> {
    if (repeats.length === 0) return new Set();
    const now = performance.now();
    for (const { failedAt } of repeats) if (!this.turns.has(failedAt)) this.queue.set(failedAt, now);
    for (const [shard, askedAt] of this.queue) {
      const waits = now - askedAt < PLACE_MS;
      if (waits && this.budget.take("repeat") === 0) break;
      if (waits) this.turns.add(shard);
      this.queue.delete(shard);
    }
    const paid = new Set(repeats.filter(({ failedAt }) => this.turns.delete(failedAt)));
    // Each is back in line at once, so that a lone write finds its next turn ready.
    for (const { failedAt } of paid) this.queue.set(failedAt, now);
    const rest = repeats.filter((p) => !paid.has(p));
    for (const p of rest.slice(0, this.budget.take("repeat", rest.length))) paid.add(p);
    return paid;
  }

  /** Forgets the shards that a new map has moved or divided. */
  follow(routes: Routes): void {
    const names = this.failing.size > 0 ? routes.names() : undefined;
    for (const name of this.failing.keys()) if (!names?.has(name)) this.failing.delete(name);
    for (const name of this.turns) if (!names?.has(name ?? "")) this.turns.delete(name);
  }

  private endTrials(): void {
    for (const trial of this.trials) clearTimeout(trial);
    this.trials.clear();
    this.budget.failed();
  }
}
