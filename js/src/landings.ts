// Finds whether an epoch is gone, and where a watcher goes on after it.

import { type Span, toHex } from "./bytes.js";
import { type Landing, NoAnswerError, RefusedError } from "./errors.js";
import { Reply } from "./http.js";
import { httpURL, type Nodes } from "./nodes.js";

/** It is short, since a watcher must also go on while the sealers are down. */
const STATUS_PATIENCE_MS = 3000;
const LACKS = ["outside_window", "not_held"];
/** A node that says one of these may stay behind for good, so it has no more say than a dead one. */
const BEHIND = ["future_epoch", "stale", "recovering"];

/**
 * Returns what the refusals of a read say, if nobody who may have its epoch is left to hear from. A node that is busy, or refers to one that is
 * busy or away, says that the epoch may still be there. It takes more nodes that call it gone to outvote those. `next` is the nearest that any named.
 * Two seeds must agree, unless there is only one. No other node counts for that, since a liar can refer to any number of its own addresses.
 */
export function lacked(error: unknown, seeds: readonly string[]): { outside: boolean; next: Landing | undefined } | undefined {
  if (!(error instanceof NoAnswerError)) return undefined;
  const refusals = error.failures.flatMap(({ node, error }) => (error instanceof RefusedError ? { node, origin: httpURL(node)?.origin, error } : []));
  const lacking = new Set(refusals.filter(({ error }) => LACKS.includes(error.code)).map(({ origin }) => origin));
  const gone = refusals.filter(({ error }) => error.code === "outside_window");
  const doubting = refusals.filter(({ error: { code, referrals } }) =>
    code === "not_held" ? referrals.some((url) => !lacking.has(httpURL(url)?.origin)) : code !== "outside_window" && !(gone.length > 0 && BEHIND.includes(code)),
  );
  const seedsSay = (codes: string[]) =>
    new Set(refusals.flatMap(({ node, error }) => (seeds.includes(node) && codes.includes(error.code) ? node : []))).size >= Math.min(2, new Set(seeds).size);
  if (gone.length <= doubting.length || !seedsSay(["outside_window"])) return doubting.length === 0 && seedsSay(LACKS) ? { outside: false, next: undefined } : undefined;
  const named = gone.flatMap(({ error }) => error.next ?? []);
  const next = named.length > 0 ? { epoch: Math.min(...named.map(({ epoch }) => epoch)), expiring: named.every(({ expiring }) => expiring) } : undefined;
  return { outside: true, next };
}

/** It is for nodes of earlier releases, and returns the next epoch at which archives have a span, or else the latest. */
export async function landingByStatus(nodes: Nodes, span: Span, after: number, latest: number, signal = new AbortController().signal): Promise<Landing> {
  const [start, end] = [toHex(span.lo), toHex(span.hi)];
  const below = (key: string, bound: string) => bound === "" || key < bound;
  const epochs = await nodes.race(signal, async (node) => {
    const archives = (await node.get("status", {})).list("archives").map((item) => new Reply(item));
    return archives
      .flatMap((archive) => (below(start, archive.text("hi_hex")) && below(archive.text("lo_hex"), end) ? archive.list("epochs") : []))
      .flatMap((run) => (new Reply(run).integer("last") > after ? Math.max(new Reply(run).integer("first"), after + 1) : []));
  }, STATUS_PATIENCE_MS).catch(() => []);
  signal.throwIfAborted();
  const epoch = epochs.reduce((a, b) => Math.min(a, b), latest);
  // If that is the very next, the start of its run has expired since it was reported.
  return { epoch, expiring: epoch === after + 1 };
}
