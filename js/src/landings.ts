// Finds where a watcher goes on after epochs that nobody can prove.

import { type Span, toHex } from "./bytes.js";
import { Reply } from "./http.js";
import type { Nodes } from "./nodes.js";

/** It is short, since a watcher must also go on while the sealers are down. */
const STATUS_PATIENCE_MS = 3000;
/** It bounds the tries that a false list of archives can cost. */
const MAX_LANDINGS = 64;
/** The start of a run may have expired since it was reported, so a few epochs ever further into it are tried too. */
const OFFSETS = [0, 1, 3, 7, 15, 31, 63, 127];

/** Returns, in ascending order, the epochs between two others at which archives may take up a span again. */
export async function landings(nodes: Nodes, span: Span, after: number, before: number, signal = new AbortController().signal): Promise<number[]> {
  const [start, end] = [toHex(span.lo), toHex(span.hi)];
  const below = (key: string, bound: string) => bound === "" || key < bound;
  const epochs = await nodes.race(signal, async (node) => {
    const archives = (await node.get("status", {})).list("archives").map((item) => new Reply(item));
    return archives
      .flatMap((archive) => (below(start, archive.text("hi_hex")) && below(archive.text("lo_hex"), end) ? archive.list("epochs") : []))
      .flatMap((item) => {
        const [first, last] = [new Reply(item).integer("first"), new Reply(item).integer("last")];
        return first > after ? OFFSETS.map((offset) => first + offset).filter((epoch) => epoch <= last && epoch < before) : [];
      });
  }, STATUS_PATIENCE_MS).catch(() => []);
  return [...new Set(epochs)].sort((a, b) => a - b).slice(0, MAX_LANDINGS);
}
