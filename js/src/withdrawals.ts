// Makes a refusal true before it is reported. A node that refused a signed write may have kept it, so the publisher
// has the shard seal a withdrawal in its place, and believes the outcome that two members give. It runs in Node.js only.

/// <reference types="node" />
import { randomBytes } from "node:crypto";
import type { Agent } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { decides, post, type Routes, Upload, type Verdict } from "./primaries.js";
import { MAX_GROUP_WRITES, SHORT_BYTES, type Signed, type Signer, sizeOf, type Statement } from "./signing.js";

/** It covers a failover. */
const PATIENCE_MS = 15_000;
/** A publisher that is closed has this long to learn that a shard is down. */
const CLOSING_MS = 1500;
const [FIRST_PAUSE_MS, MAX_PAUSE_MS] = [25, 500];
/** So many groups of claims are under way at once, and a group takes no further claim once it has so many bytes. */
const [INQUIRIES, INQUIRY_BYTES] = [32, 1 << 20];

/** A node's word that a signed write or transaction is refused. */
interface Claim {
  withdrawal: Statement;
  signed?: Signed;
  end: (verdict?: Verdict) => void;
  ended?: boolean;
  /** A member has not denied that the shard could seal the withdrawal. */
  sealable?: boolean;
  /** By the member's URL. */
  decisions: Map<string, Verdict>;
}

const UNPROVEN: Verdict = { outcome: "unknown", detail: "a node refused it, and no second member has borne that out" };

function hear(claim: Claim, url: string, v: Verdict): void {
  claim.sealable ||= v.reason !== "unreachable" && (decides(v) || v.outcome !== "refused" || v.reason === "overloaded");
  if (!decides(v)) return;
  const agreeing = [...claim.decisions.set(url, v).values()].filter((d) => d.outcome === v.outcome && d.reason === v.reason && d.epoch === v.epoch);
  if (agreeing.length > 1) claim.end(v);
}

export class Withdrawals {
  private readonly waiting: Claim[] = [];
  private gathering = false;
  private inquiries = 0;
  private readonly stopped = new AbortController();

  constructor(
    private readonly agent: Agent,
    private readonly signer: Signer,
    private readonly closed: AbortSignal,
    private readonly routes: (anew: boolean) => Promise<Routes | undefined>,
  ) {
    closed.addEventListener("abort", () => {
      setTimeout(() => {
        this.stopped.abort();
        agent.destroy();
      }, CLOSING_MS).unref();
    });
  }

  /**
   * Returns the decision that two members give, or `unknown` if there is none in time. It returns
   * nothing if no backup is in reach and able to seal, since such a shard must still refuse.
   */
  check(withdrawal: Statement): Promise<Verdict | undefined> {
    return new Promise((resolve) => {
      const claim: Claim = {
        withdrawal,
        decisions: new Map(),
        end: (verdict) => {
          claim.ended = true;
          resolve(verdict);
        },
      };
      this.waiting.push(claim);
      void this.gather();
    });
  }

  private async gather(): Promise<void> {
    if (this.gathering || this.inquiries >= INQUIRIES || this.waiting.length === 0) return;
    this.gathering = true;
    await sleep(FIRST_PAUSE_MS);
    let bytes = 0;
    const last = this.waiting.findIndex(({ withdrawal }, i) => (bytes += sizeOf(withdrawal)) >= INQUIRY_BYTES || i + 1 === MAX_GROUP_WRITES);
    const claims = this.waiting.splice(0, last < 0 ? Infinity : last + 1);
    this.gathering = false;
    this.inquiries++;
    void this.gather();
    await this.inquire(claims);
    this.inquiries--;
    void this.gather();
  }

  /** Ends some claims. The backups are asked first, since they answer at once. */
  private async inquire(claims: Claim[]): Promise<void> {
    const signed = this.signer.sign(claims.map(({ withdrawal }) => withdrawal), randomBytes(SHORT_BYTES));
    for (const [i, claim] of claims.entries()) claim.signed = signed[i];
    const until = performance.now() + PATIENCE_MS;
    for (let pause = FIRST_PAUSE_MS; ; pause = Math.min(2 * pause, MAX_PAUSE_MS)) {
      const routes = await this.routes(pause === MAX_PAUSE_MS);
      await this.ask(claims, (key) => routes?.backupsOf(key) ?? []);
      for (const claim of claims) {
        if (!claim.sealable) claim.end();
        else if (performance.now() > until || this.closed.aborted) claim.end(UNPROVEN);
      }
      await this.ask(claims, (key) => [routes?.primaryOf(key) ?? []].flat());
      if (claims.every(({ ended }) => ended)) return;
      await sleep(pause);
    }
  }

  /** Sends the withdrawal of each open claim to some members of its shard. */
  private async ask(claims: Claim[], membersOf: (key: Uint8Array) => string[]): Promise<void> {
    const byURL = new Map<string, Claim[]>();
    for (const claim of claims) {
      for (const url of claim.ended ? [] : membersOf(claim.withdrawal.key)) (byURL.get(url) ?? byURL.set(url, []).get(url))?.push(claim);
    }
    await Promise.all(Array.from(byURL, async ([url, some]) => {
      const [heard, body] = [new Map<number, Verdict>(), this.signer.encode(some.map(({ signed }) => signed as Signed))];
      const rest = await post(this.agent, url, "withdrawals", new Upload(body, () => undefined), 0, this.stopped.signal, (verdicts) => {
        for (const [i, verdict] of verdicts) heard.set(i, verdict);
      });
      for (const [i, claim] of some.entries()) hear(claim, url, heard.get(i) ?? rest);
    }));
  }
}
