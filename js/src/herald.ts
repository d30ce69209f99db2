// Shows a hand-over to the nodes of the old cluster, which then stop for good.

import { sendAside } from "./http.js";
import type { Nodes } from "./nodes.js";

/** A client tells a node once in so long, and at most so many nodes in that time. */
const [TELL_GAP_MS, MOST_TOLD] = [60_000, 16];

export class Herald {
  private readonly toldAt = new Map<string, number>();

  constructor(private readonly nodes: Nodes) {}

  /** Returns at once. A node of the present log refuses the request, so a wrong guess does no harm. */
  tell(url: string, registryKey: Uint8Array): void {
    const now = performance.now();
    for (const [other, at] of this.toldAt) if (now - at >= TELL_GAP_MS) this.toldAt.delete(other);
    if (this.toldAt.has(url) || this.toldAt.size >= MOST_TOLD) return;
    this.toldAt.set(url, now);
    sendAside(`${url}/v1/handover`, this.nodes.guardOf(url), registryKey.slice()).catch(() => undefined);
  }
}
