// Fits requests to a slow link. A node says nothing until a whole request has come. So
// after it has been silent, it gets small requests and few of them, for a while.
// The slow link may be the same for all such nodes, so their requests count together. Other nodes are not held up.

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
  sentAt: number;
  /** The size of requests, or zero if the link was not narrow. */
  narrowBytes: number;
  /** The request took the last of the room. */
  filled: boolean;
  /** The time that it gets beyond the usual. */
  uploadMs: number;
}

const bytesOf = (passages: Passage[]) => passages.reduce((total, { bytes }) => total + bytes, 0);

/** The way to one node. */
export class Uplink {
  private narrowBytes = 0;
  private readonly passages = new Set<Passage>();

  /** The ways of one publisher share `crowd`, which has those that are narrow. */
  constructor(private readonly crowd: Set<Uplink>) {}

  get narrow(): boolean {
    return this.narrowBytes > 0;
  }

  get requestBytes(): number {
    return this.narrowBytes || REQUEST_BYTES;
  }

  get full(): boolean {
    return this.narrow && bytesOf(this.crowdPassages) >= NARROW_REQUESTS * this.narrowBytes;
  }

  private get crowdPassages(): Passage[] {
    return [...this.crowd].flatMap((way) => [...way.passages]);
  }

  enter(bytes: number): Passage {
    const passage = { bytes, sentAt: performance.now(), narrowBytes: this.narrowBytes, filled: false, uploadMs: 0 };
    this.passages.add(passage);
    if (this.narrow) [passage.filled, passage.uploadMs] = [this.full, Math.ceil(bytes / SLOW_BYTES_PER_MS)];
    return passage;
  }

  /** Ends a request. Those that left together change the size once. Silence may be one node's, but speed is the link's. */
  leave(passage: Passage, answered: boolean): void {
    const quick = ({ sentAt }: Passage) => performance.now() - sentAt < QUICK_MS;
    if (passage.narrowBytes === this.narrowBytes) {
      if (answered && passage.filled && this.crowdPassages.every(quick)) {
        for (const way of this.crowd) way.resize(2 * way.narrowBytes < REQUEST_BYTES ? 2 * way.narrowBytes : 0);
      } else if (!answered && !quick(passage) && bytesOf([...this.passages]) > MIN_NARROW_BYTES) {
        this.resize(Math.max(Math.min(this.requestBytes / 4, FIRST_NARROW_BYTES), MIN_NARROW_BYTES));
      }
    }
    this.passages.delete(passage);
  }

  /** Sets the size of requests. Zero is that of a link that is not narrow. */
  resize(narrowBytes: number): void {
    this.narrowBytes = narrowBytes;
    if (this.narrow) this.crowd.add(this);
    else this.crowd.delete(this);
  }
}
