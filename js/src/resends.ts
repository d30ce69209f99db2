// Keeps a publisher's repeated writes within the client's budget of retries.

import type { Pending } from "./pending.js";
import type { Routes } from "./primaries.js";
import type { Budget } from "./retry.js";
import { claims, isHopeless, objects } from "./verdict.js";

/** A node refuses at once, and decides only at a seal. So a repeat that is not refused within this time counts as answered. */
const TRIAL_MS = 400;

const mannerOf = ({ last, down }: Pending) => [last.outcome, last.reason, down].join();
const showsDown = ({ last, down }: Pending) => last.reason === "no_quorum" || down === true;

/** Returns one write of each shard in a random order, then a second of each, and so on. So one that stays down does not get every turn. */
function byTurnsOfShards(repeats: readonly Pending[]): Pending[] {
  const counts = new Map<string | undefined, number>();
  return repeats.map((p) => {
    const earlier = counts.get(p.failedAt) ?? 0;
    counts.set(p.failedAt, earlier + 1);
    return { p, turn: earlier + Math.random() };
  }).sort((a, b) => a.turn - b.turn).map(({ p }) => p);
}

/** Says which writes may be sent again now. */
export class Resends {
  /** The shards, with their primaries, at which an attempt has failed and none has been decided since, each with how the last did, and when the next left. */
  private readonly failing = new Map<string, { manner: string; triedAt?: number }>();
  /** The repeats that the budget has paid for, and the timers of those that may yet be refused. */
  private readonly paid = new WeakSet<Pending>();
  private readonly trials = new Set<ReturnType<typeof setTimeout>>();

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
    const count = repeats.length > 0 ? this.budget.take("repeat", together ? 1 : repeats.length) : 0;
    if (count === 0) return repeats;
    const ordered = together ? repeats : byTurnsOfShards(repeats);
    const chosen = ordered.splice(0, together ? Infinity : count);
    for (const p of chosen) this.paid.add(p);
    const trial = setTimeout(() => {
      this.trials.delete(trial);
      this.budget.answered(count);
    }, TRIAL_MS).unref();
    this.trials.add(trial);
    return ordered;
  }

  /** Forgets the shards that a new map has moved or divided. */
  follow(routes: Routes): void {
    const names = this.failing.size > 0 ? routes.names() : undefined;
    for (const name of this.failing.keys()) if (!names?.has(name)) this.failing.delete(name);
  }

  private endTrials(): void {
    for (const trial of this.trials) clearTimeout(trial);
    this.trials.clear();
    this.budget.failed();
  }
}
