// What a publisher's certificate allows. Nodes enforce it, and the publisher knows it so as to refuse a write before it is sent.

/// <reference types="node" />
import { X509Certificate } from "node:crypto";
import { fromHex } from "./bytes.js";
import { covers, faultOfKept, type Kept, keptAt } from "./history.js";
import type { Content } from "./signing.js";
import type { Verdict } from "./verdict.js";

/** The limits of one credential. */
export class Rights {
  /** The most that each node takes from it. */
  readonly writesPerSecond: number;
  private readonly name: string;
  /** With none it may write every key. */
  private readonly prefixes: Uint8Array[];
  private readonly createsOnly: boolean;
  private readonly expires: Date;

  /** Takes the certificate in PEM, and the prefixes whose history is kept. */
  constructor(certificate: string, private readonly kept: readonly Kept[]) {
    const { subjectAltName = "", validTo } = new X509Certificate(certificate);
    const [, name = "this credential", query] = /shardroot:\/\/v1\/publisher\/([^?,"\s]+)\??([^,"\s]*)/.exec(subjectAltName) ?? [];
    const limits = new URLSearchParams(query);
    this.name = name;
    this.prefixes = limits.getAll("prefix").map(fromHex);
    this.createsOnly = limits.has("only");
    this.writesPerSecond = Number(limits.get("rate") ?? Infinity);
    this.expires = new Date(validTo);
  }

  /** Returns why no node would take a write or a transaction, if the publisher can tell. Anyone may check any key. */
  refusal(content: Content): Verdict | undefined {
    const operations = content.part?.operations ?? [content];
    for (const { key } of operations) {
      const detail = keptAt(this.kept, key) && faultOfKept(key);
      if (detail) return { outcome: "refused", reason: "bad_input", detail };
    }
    const detail = this.expiry() ?? (operations.every((o) => ("kind" in o && o.kind === "check") || this.allows(o)) ? undefined : this.spell());
    return detail === undefined ? undefined : { outcome: "refused", reason: "forbidden", detail };
  }

  /** Returns a key if the credential's prefixes cover it, and otherwise one that they do. */
  coveredKey(key: Uint8Array): Uint8Array {
    return this.prefixes.some((prefix) => covers(prefix, key)) ? key : this.prefixes[0] ?? key;
  }

  /** Says why nodes may have forbidden a write that the certificate allows. */
  whyForbidden(): string {
    return this.expiry() ?? `the certificate of ${this.name} allows this, so it has probably been revoked`;
  }

  private allows({ key, value, condition }: Content): boolean {
    if (this.createsOnly && (!value || condition !== "absent")) return false;
    return this.prefixes.length === 0 || this.prefixes.some((prefix) => covers(prefix, key));
  }

  private expiry(): string | undefined {
    return Date.now() > this.expires.getTime() ? `the certificate of ${this.name} expired on ${this.expires.toISOString()}, and an operator can issue another` : undefined;
  }

  private spell(): string {
    const prefixes = this.prefixes.map((prefix) => JSON.stringify(new TextDecoder().decode(prefix))).join(", ");
    return `${this.name} may ${this.createsOnly ? "create, and not change or delete," : "write"} ${prefixes ? `only keys that start with ${prefixes}` : "any key"}`;
  }
}
