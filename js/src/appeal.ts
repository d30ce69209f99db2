/// <reference types="node" />
import { randomBytes } from "node:crypto";
import type { Agent } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import type { Inquest } from "./inquest.js";
import { decides, post, type Routes, Upload, type Verdict } from "./primaries.js";
import { SHORT_BYTES, type Signed, type Signer, sizeOf, type Statement } from "./signing.js";

/** Backups that have not refused a part after this long are taken to hold it. */
const HELD_AFTER_MS = 1500;
/** A larger appeal lists its keys only once. A smaller one stays as nodes of format 4 take it, which hold less than this. */
const LARGE_BYTES = 6 << 20;

function ownOperations(signed: Signed | undefined): number[] {
  const { first = 0, end = 0 } = signed?.statement.part ?? {};
  return Array.from({ length: end - first }, (_, i) => first + i);
}

/**
 * Brings a write, or all parts of a transaction, to their shards' backups, which make the primaries order it or have
 * them replaced. It returns their first decision, and otherwise `refused` only if all have refused. The statement
 * that has failed goes first, and the others are spared if its backups refuse at once, as they do while its shard is down.
 */
export function appeal(agent: Agent, signer: Signer, routes: Routes, statements: Statement[], failed: number, closed: AbortSignal, inquest?: Inquest): Promise<Verdict> {
  const signed = signer.sign(statements, randomBytes(SHORT_BYTES));
  return new Promise((decide, reject) => {
    let outcome: Verdict["outcome"] = "refused";
    const ask = async ([url, some]: [string, Signed[]]) => {
      const heard = new Map<number, Verdict>();
      for (const operation of some.flatMap(ownOperations)) inquest?.sent(operation);
      const body = signer.encode(some, some.reduce((bytes, { statement }) => bytes + sizeOf(statement), 0) > LARGE_BYTES);
      const rest = await post(agent, url, "appeals", new Upload(body, () => undefined), 0, closed, (verdicts) => {
        for (const [i, verdict] of verdicts) {
          heard.set(i, verdict);
          const decision = inquest ? ownOperations(some[i]).map((operation) => inquest.heard(operation, verdict)).at(-1) : verdict;
          if (decision && decides(decision)) decide(decision);
        }
      });
      if (some.some((_, i) => (heard.get(i) ?? rest).outcome !== "refused")) outcome = "unknown";
    };
    const bring = (wanted: (i: number) => boolean) => {
      const byBackup = new Map<string, Signed[]>();
      for (const [i, { key }] of statements.entries()) {
        for (const url of wanted(i) ? routes.backupsOf(key) : []) byBackup.set(url, [...(byBackup.get(url) ?? []), signed[i] as Signed]);
      }
      return Promise.all([...byBackup].map(ask));
    };
    const first = bring((i) => i === failed);
    Promise.race([first.then(() => false), sleep(HELD_AFTER_MS, true, { ref: false })])
      .then((held) => Promise.all([first, bring((i) => held && i !== failed)]))
      .then(() => ({ outcome }))
      .then(decide, reject);
  });
}
