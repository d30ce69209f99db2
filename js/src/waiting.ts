// Timers for the network that do not blame it for this program's own work. It runs in Node.js only.

import { performance } from "node:perf_hooks";

/** A link that carries a handshake in this time is not what keeps a node from answering. */
export const QUICK_HANDSHAKE_MS = 1000;
/** A program that never waits gives the network this many times as long. */
const MOST_STRETCH = 3;
const LEAST_PAUSE_MS = 10;

/** A clock that runs only while this program waits. */
export const waitedMs = (): number => performance.nodeTiming.idleTime;

/** Calls `late` after limitMs, but not before this program has waited for waitMs. It returns what cancels that. */
export function whenLate(limitMs: number, late: () => void, waitMs = QUICK_HANDSHAKE_MS): () => void {
  const [enoughMs, until] = [waitedMs() + waitMs, performance.now() + MOST_STRETCH * limitMs];
  const check = () => {
    if (waitedMs() >= enoughMs || performance.now() >= until) late();
    else timer = setTimeout(check, enoughMs - waitedMs() + LEAST_PAUSE_MS).unref();
  };
  let timer = setTimeout(check, limitMs).unref();
  return () => {
    clearTimeout(timer);
  };
}
