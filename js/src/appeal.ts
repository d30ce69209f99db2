// Brings a write or a transaction that is about to fail to its shards' backups, which make the primaries
// order it or have them replaced. One is enough for that, so few take this way.

import { MOST_SPANS } from "./dates.js";
import { post, type Routes, Upload, type WritePort } from "./primaries.js";
import type { Content, Signed } from "./signing.js";
import { signAll, type Ticket } from "./ticket.js";
import { claims, type Verdict } from "./verdict.js";
import { whenLate } from "./waiting.js";

/** Backups that have not refused a part while this program has waited so long are taken to hold it. */
const HELD_AFTER_MS = 1500;
/** The least time from the end of an appeal to the next. */
const GAP_MS = 1000;

/** What backups have said that proves nothing. */
export interface Hearing {
  /** Some backup has not refused it, so it may well be decided. */
  taken: boolean;
  /** Why the last one that was reached has refused it. */
  refusal?: Verdict;
}

/** Lets one appeal run at a time. */
export class Appeals {
  private nextAt = 0;

  constructor(private readonly port: WritePort) {}

  /**
   * Appeals a write, or the parts of a transaction, the first of which has failed. It returns nothing if it is too soon for another
   * appeal. Otherwise it resolves once a backup has proven a decision, or all have answered, or after `waitMs`. One that is no
   * longer awaited goes on, so that the backups still judge the primary.
   */
  start(ticket: Ticket, parts: () => Content[], routes: Routes, waitMs: number | undefined): Promise<Hearing> | undefined {
    if (performance.now() < this.nextAt || !this.port.dates.now.fresh) return undefined;
    const contents = parts();
    if (routes.backupsOf((contents[0] as Content).key).length === 0) return undefined;
    this.nextAt = Infinity;
    const hearing: Hearing = { taken: false };
    const ended = appeal(this.port, ticket, contents, routes, hearing).finally(() => (this.nextAt = performance.now() + GAP_MS));
    return new Promise((resolve, reject) => {
      const timer = waitMs === undefined ? undefined : setTimeout(resolve, waitMs, { taken: true });
      void ended.then(() => hearing).then(resolve, reject).finally(() => {
        clearTimeout(timer);
      });
    });
  }
}

/**
 * It first goes only to the failed shard and keeps its deadline, so it costs no time and no other shard's work if those backups refuse
 * at once, as they do while it is down. If one holds it or would take a later deadline, all parts go with one that outlasts a censor.
 */
function appeal(port: WritePort, ticket: Ticket, contents: Content[], routes: Routes, hearing: Hearing): Promise<void> {
  return new Promise((resolve, reject) => {
    let [open, earnest] = [0, false];
    const end = () => {
      cancel();
      resolve();
    };
    const ask = async (url: string, pleas: Signed[]) => {
      let answers = 0;
      const upload = new Upload(port.signer.encode(pleas, true), () => undefined);
      const rest = await post(port, url, "appeals", upload, 0, (verdicts, openProof) => {
        for (const answer of verdicts.values()) {
          answers++;
          if (answer.outcome !== "refused" || claims(answer)) hearing.taken = true;
          else hearing.refusal = answer;
          if (claims(ticket.weigh(answer, openProof))) end();
          if (answer.reason === "expired") insist();
        }
      });
      hearing.taken ||= answers < pleas.length && rest.outcome !== "refused";
      return rest.mayHaveLeft;
    };
    const bring = async (some: Content[]) => {
      open++;
      const byBackup = new Map<string, Signed[]>();
      for (const plea of signAll(port.signer, some.map((content) => ({ ticket, content })), port.dates.now)) {
        for (const url of routes.backupsOf(plea.statement.key)) byBackup.set(url, [...(byBackup.get(url) ?? []), plea]);
      }
      const reached = (await Promise.all([...byBackup].map(([url, pleas]) => ask(url, pleas)))).includes(true);
      some.forEach(() => {
        ticket.arrive(reached);
      });
      if (--open === 0) end();
    };
    const insist = () => {
      if (earnest || ticket.frozen || ticket.decision) return;
      earnest = true;
      ticket.extend(port.dates.now, MOST_SPANS);
      bring(contents).catch(reject);
    };
    const takeAsHeld = () => {
      // Beside a backup that has no quorum, one that says nothing is down too.
      if (!earnest && hearing.refusal?.reason === "no_quorum") end();
      else insist();
    };
    const cancel = whenLate(HELD_AFTER_MS, takeAsHeld, HELD_AFTER_MS);
    ticket.begin(port.dates.now);
    bring(contents.slice(0, 1)).catch(reject);
  });
}
