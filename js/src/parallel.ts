// Runs the requests of one call side by side, unless the link is too slow for that.

import { NoAnswerError, SlowReplyError } from "./errors.js";

/** A browser opens six connections to an origin, and a request that waits for one is timed too. */
const AT_ONCE = 4;
/** A request that is too large for the link is cut into so many. */
export const CUTS = 8;

/** Cuts items into pieces of at most size. */
export function pieces<T>(items: readonly T[], size: number): T[][] {
  return Array.from({ length: Math.ceil(items.length / size) }, (_, i) => items.slice(i * size, (i + 1) * size));
}

/**
 * Cuts items into lists for `inPieces`, of which the first few are short and unequal. Equal replies that share a link
 * would all end together, and it would then be idle while they are checked and the next requests are on their way.
 */
export function staggered<T>(items: readonly T[], size: number): T[][] {
  const rest = [...items];
  const first = rest.length > AT_ONCE * size ? Array.from({ length: AT_ONCE - 1 }, (_, i) => rest.splice(0, Math.ceil(((i + 1) * size) / AT_ONCE))) : [];
  return [...first, rest];
}

/** Reports whether a call failed while some node's reply was arriving, so that a smaller one may not. */
export function choked(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.some((f) => f.error instanceof SlowReplyError);
}

/**
 * Does work on items in pieces of at most size, a few at a time, and returns the results in the order of the items. A piece
 * that chokes costs only itself: from then on smaller pieces go one at a time. After any other failure it starts no more.
 */
export async function inPieces<T, U>(lists: readonly (readonly T[])[], size: number, work: (piece: T[], list: number) => Promise<U>): Promise<U[]> {
  let queue = lists.flatMap((items, list) => pieces(items, size).map((piece, i) => ({ piece, list, start: i * size })));
  const done: { list: number; start: number; result: U }[] = [];
  let width = AT_ONCE;
  const worker = async (_: unknown, number: number) => {
    for (let job; number < width && (job = queue.shift()); ) {
      const alone = width === 1;
      try {
        done.push({ ...job, result: await work(job.piece, job.list) });
      } catch (error) {
        if (!choked(error) || (alone && job.piece.length === 1)) {
          [queue, width] = [[], 0];
          throw error;
        }
        if (width === 0) return;
        [width, size] = [1, Math.min(size, Math.ceil(job.piece.length / CUTS))];
        queue = [job, ...queue].flatMap(({ piece, list, start }) => pieces(piece, size).map((part, i) => ({ piece: part, list, start: start + i * size })));
      }
    }
  };
  // The one worker that goes on may have ended before another gave its piece back.
  while (queue.length > 0) await Promise.all(Array.from({ length: width }, worker));
  return done.sort((a, b) => a.list - b.list || a.start - b.start).map(({ result }) => result);
}
