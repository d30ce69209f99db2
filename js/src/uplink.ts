// Fits requests to a slow link. A node says nothing until a whole request has come. So
// after it has been silent, it gets small requests and few of them, for a while.

/** A request takes no further write once it has this many bytes. */
const REQUEST_BYTES = 4 << 20;
const [FIRST_NARROW_BYTES, MIN_NARROW_BYTES] = [16 << 10, 1 << 10];
/** A node that gets small requests may have this many unanswered. */
const NARROW_REQUESTS = 8;
/** A request that ends within this time has hardly waited for more than its seal. */
export const QUICK_MS = 3000;
/** One value cannot be split, so on a narrow link it gets the time that it needs at this speed. */
const SLOW_BYTES_PER_MS = 50;

/** How the link stood when a request left. */
export interface Passage {
  bytes: number;
  /** The size of requests, or zero if the link was not narrow. */
  narrowBytes: number;
  /** The request took the last of the room. */
  filled: boolean;
  /** The time that it gets beyond the usual. */
  uploadMs: number;
}

/** The way to one node. */
export class Uplink {
  private narrowBytes = 0;
  private unansweredBytes = 0;

  get narrow(): boolean {
    return this.narrowBytes > 0;
  }

  get requestBytes(): number {
    return this.narrowBytes || REQUEST_BYTES;
  }

  get full(): boolean {
    return this.narrow && this.unansweredBytes >= NARROW_REQUESTS * this.narrowBytes;
  }

  enter(bytes: number): Passage {
    this.unansweredBytes += bytes;
    return { bytes, narrowBytes: this.narrowBytes, filled: this.full, uploadMs: this.narrow ? Math.ceil(bytes / SLOW_BYTES_PER_MS) : 0 };
  }

  /** Ends a request. Those that left together change the size once. */
  leave({ bytes, narrowBytes, filled }: Passage, answered: boolean, tookMs: number): void {
    const load = this.unansweredBytes;
    this.unansweredBytes -= bytes;
    if (narrowBytes !== this.narrowBytes) return;
    if (tookMs < QUICK_MS) {
      if (answered && filled) this.narrowBytes = 2 * narrowBytes < REQUEST_BYTES ? 2 * narrowBytes : 0;
    } else if (!answered && load > MIN_NARROW_BYTES) {
      this.narrowBytes = Math.max(Math.min(this.requestBytes / 4, FIRST_NARROW_BYTES), MIN_NARROW_BYTES);
    }
  }
}
