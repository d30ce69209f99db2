// Keeps the reads that wait for their holders away from the seeds. A client has no map, so each round would begin at one seed and go on to all
// the others. After a power cut every reader does that at once, to the same few nodes, which then have no time to start (journal/phone-client.md).

import { RefusedError } from "./errors.js";

/** After one of these refusals a call goes through its nodes again. */
export const PASSING = ["recovering", "overloaded"];
/** As many nodes as hold a shard. If so many are starting, the next is unlikely to be further. */
const ENOUGH_STARTING = 3;
/** Once a search has been in vain, one call in each so long makes one, until one is answered. */
const SEARCH_GAP_MS = 1000;

/** When a client's next call may search. */
export class SearchGap {
  private nextAt: number | undefined;

  take(): boolean {
    if (this.nextAt === undefined) return true;
    if (performance.now() < this.nextAt) return false;
    this.nextAt = performance.now() + SEARCH_GAP_MS;
    return true;
  }

  noteEnd(answered: boolean): void {
    this.nextAt = answered ? undefined : (this.nextAt ?? performance.now() + SEARCH_GAP_MS);
  }
}

/** One call's account. A seed may have named accomplices, so a call that has spared some seeds **searches** once, in a round that spares none. */
export class Sparing {
  /** The nodes to which it was referred, and that have refused it for now. The next round begins with them. */
  readonly holders = new Set<string>();
  /** This round is the search. */
  searching = false;
  private searched = false;
  private spared = false;
  private readonly named = new Set<string>();
  private refused = false;
  private starting = 0;

  constructor(private readonly gap: SearchGap) {}

  /** Notes a node's failure, and the nodes that it named. It reports whether the node is starting. */
  note(url: string, error: unknown, referrals: readonly string[]): boolean {
    const code = error instanceof RefusedError ? error.code : "";
    const waits = PASSING.includes(code) && this.named.has(url);
    if (waits) this.holders.add(url);
    else this.holders.delete(url);
    for (const other of referrals) if (other !== url) this.named.add(other);
    this.refused ||= waits;
    if (code === "recovering") this.starting++;
    return code === "recovering";
  }

  /** Reports whether the round is to turn to no further seed. */
  spares(): boolean {
    const spares = !this.searching && (this.refused || this.starting >= ENOUGH_STARTING);
    this.spared ||= spares;
    return spares;
  }

  /** Follows a round that has failed, and reports whether the next is the search. That waits until it is `due`. */
  nextRound(due: boolean): boolean {
    const { starting, spared } = this;
    if (this.searching && starting > 0) this.gap.noteEnd(false);
    [this.refused, this.spared, this.starting] = [false, false, 0];
    this.searching = due && spared && !this.searched && (starting === 0 || this.gap.take());
    this.searched ||= this.searching;
    return this.searching;
  }

  noteAnswer(): void {
    if (this.searching) this.gap.noteEnd(true);
  }
}
