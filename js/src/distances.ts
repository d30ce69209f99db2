// How far away each node is. Any quicker reply lowers a distance. Slow replies only prompt a survey, and a distance
// rises only if all of a survey's empty requests are equally slow, so load does not pass for distance (journal/nearest-copy.md).

import { STALL_MS, Stalls } from "./stalls.js";

/** Two short distances that differ by less count as equal. */
const SLACK_MS = 3;
/** A round trip that takes this much longer than expected shows more than a busy machine. */
const FAR_MS = 15;
/** So many replies make a distance worth acting on, and so many slow ones in a row prompt a survey. */
const [FIRST_REPLIES, SLOW_REPLIES] = [3, 8];
/** A survey sends up to so many requests, and a client runs so many surveys at once. */
const [SURVEY_REQUESTS, MAX_SURVEYS] = [3, 4];
/** A longer way adds the same to each, and a busy node does not. So they must agree to one part in so many of the rise. */
const STEADY_PART = 4;
/** The gaps between the surveys of a node, or of a site's strangers, double from the one to the other. */
const [MIN_GAP_MS, MAX_GAP_MS] = [250, 8000];
const MAX_KNOWN = 1 << 16;

/** Spaces surveys ever more widely. */
class Schedule {
  private dueAt = 0;
  private gapMs = MIN_GAP_MS;

  /** Reports whether a survey is due, and then counts it as begun. */
  take(): boolean {
    if (performance.now() < this.dueAt) return false;
    [this.dueAt, this.gapMs] = [performance.now() + this.gapMs, Math.min(2 * this.gapMs, MAX_GAP_MS)];
    return true;
  }
}

/** The nodes to which referrals give one site's name. The nearest that was measured stands for the strangers. */
interface Site {
  nearest?: Way;
  surveys: Schedule;
}

class Way {
  ms = Infinity;
  replies = 0;
  slowRun = 0;
  site: Site | undefined;
  surveys = new Schedule();
  readonly stalls = new Stalls();
}

/** Returns the entry of a key, and makes one if there is none. The oldest make room. */
function entry<T>(all: Map<string, T>, key: string, make: () => T): T {
  const found = all.get(key) ?? make();
  if (all.set(key, found).size > MAX_KNOWN) all.delete(all.keys().next().value as string);
  return found;
}

/** The round trips of one client, by each node's URL. */
export class Distances {
  private readonly ways = new Map<string, Way>();
  private readonly sites = new Map<string, Site>();
  private surveys = 0;

  /** ping sends a node an empty request, and rejects unless it gets a reply soon. */
  constructor(private readonly ping: (url: string) => Promise<unknown>) {}

  /** Returns a node's round trip, or else its site's, or else Infinity. */
  of(url: string): number {
    const way = this.ways.get(url);
    // A first reply includes a handshake.
    return way && way.replies >= FIRST_REPLIES ? way.ms : Math.min(way?.ms ?? Infinity, way?.site?.nearest?.ms ?? Infinity);
  }

  /** Reports whether a node has ever replied. */
  hasMet(url: string): boolean {
    return (this.ways.get(url)?.replies ?? 0) > 0;
  }

  /** Reports whether no other node could be much nearer. */
  isNear(url: string): boolean {
    return this.of(url) <= FAR_MS;
  }

  /** Reports whether a node is known to be so far that another may well be nearer. */
  isFar(url: string): boolean {
    const way = this.ways.get(url);
    const replies = Math.max(way?.replies ?? 0, way?.site?.nearest?.replies ?? 0);
    return replies >= FIRST_REPLIES && this.of(url) > (replies > SLOW_REPLIES ? 2 * SLACK_MS : FAR_MS);
  }

  /** Reports whether one node is nearer than another by more than chance. */
  isNearer(a: string, b: string): boolean {
    return this.of(a) + Math.max(SLACK_MS, this.of(a) / 8) < this.of(b);
  }

  /** Notes the site that some node's word puts a node in. */
  locate(url: string, site: string): void {
    if (site) this.way(url).site = entry(this.sites, site, () => ({ surveys: new Schedule() }));
  }

  /** Notes how long a reply took to begin. */
  note(url: string, tookMs: number): void {
    const way = this.way(url);
    way.slowRun = tookMs > way.ms + FAR_MS ? way.slowRun + 1 : 0;
    way.ms = Math.min(way.ms, tookMs);
    way.replies++;
    if (way.site && way.ms < (way.site.nearest?.ms ?? Infinity) - SLACK_MS) way.site.nearest = way;
    if (way.slowRun >= SLOW_REPLIES) void this.survey(url);
  }

  /** Notes how long a reply took to begin that costs a node little. */
  noteSmall(url: string, tookMs: number): void {
    const way = this.way(url);
    way.stalls.note(tookMs - way.ms);
  }

  keepsStalling(url: string): boolean {
    return this.ways.get(url)?.stalls.habitual ?? false;
  }

  /** Returns nodes by distance, except that one which keeps stalling gives way to another that is less than a stall farther. */
  sort(urls: readonly string[]): string[] {
    const sorted = this.byDistance(urls);
    const [first] = sorted;
    if (first === undefined || !this.keepsStalling(first)) return sorted;
    return [...new Set([...sorted.filter((url) => !this.keepsStalling(url) && this.of(url) < this.of(first) + STALL_MS), ...sorted])];
  }

  /**
   * Returns nodes with the nearest first, in the order that they had, and the others by distance. Where the first
   * is not known to be far, it stays the first.
   */
  private byDistance(urls: readonly string[]): string[] {
    const [first] = urls;
    if (first === undefined || !this.isFar(first)) return [...urls];
    const sorted = [...urls].sort((a, b) => this.of(a) - this.of(b) || 0);
    const far = (url: string) => this.isNearer(sorted[0] as string, url);
    return [...urls.filter((url) => !far(url)), ...sorted.filter(far)];
  }

  /** Measures a node, unless that has been done lately, and reports whether it replied. */
  async survey(url: string): Promise<boolean> {
    const way = this.way(url);
    const schedule = (way.replies < FIRST_REPLIES && way.site ? way.site : way).surveys;
    if (this.surveys >= MAX_SURVEYS || !schedule.take()) return false;
    this.surveys++;
    try {
      let [least, most] = [Infinity, 0];
      for (let i = 0; i < SURVEY_REQUESTS && (way.replies < FIRST_REPLIES || least > way.ms + FAR_MS); i++) {
        const beganAt = performance.now();
        await this.ping(url);
        const tookMs = performance.now() - beganAt;
        [least, most] = [Math.min(least, tookMs), Math.max(most, tookMs)];
        way.slowRun = 0;
        this.note(url, least);
      }
      // It may have been a stall after all, so the next survey comes soon.
      if (least > way.ms + Math.max(FAR_MS, STEADY_PART * (most - least))) [way.ms, way.surveys] = [least, new Schedule()];
      if (way.site && way.ms <= (way.site.nearest?.ms ?? Infinity) + SLACK_MS) way.site.nearest = way;
      return true;
    } catch {
      return false;
    } finally {
      this.surveys--;
    }
  }

  private way(url: string): Way {
    return entry(this.ways, url, () => new Way());
  }
}
