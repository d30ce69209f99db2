// Tells an overload that a client's own calls may have caused, and that passes as they end, from any other.

/** What one call knows of the others. */
export interface Rivalry {
  readonly number: number;
  readonly earlierSuccesses: number;
  /** One of its rivals has succeeded since this was last cleared. */
  eased: boolean;
}

/** A call's rivals are those that had begun when it first met an overload. They are only so many, so it cannot wait for ever. */
export class Rivals {
  underWay = 0;
  private begun = 0;
  private successes = 0;
  private readonly lastRivals = new Map<Rivalry, number>();

  begin(): Rivalry {
    this.underWay++;
    return { number: ++this.begun, earlierSuccesses: this.successes, eased: false };
  }

  noteOverload(call: Rivalry): void {
    if (this.lastRivals.has(call)) return;
    this.lastRivals.set(call, this.begun);
    call.eased = this.successes > call.earlierSuccesses;
  }

  noteSuccess({ number }: Rivalry): void {
    this.successes++;
    for (const [other, last] of this.lastRivals) other.eased ||= number <= last;
  }

  end(call: Rivalry): void {
    this.underWay--;
    this.lastRivals.delete(call);
  }
}
