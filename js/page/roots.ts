// The table of live roots.

import { type Client, ForkError, type Header, NoAnswerError, RefusedError, toHex } from "../src/index.js";
import { byId, element, pause, show } from "./dom.js";
import { ago, clockTime, count, messageOf } from "./format.js";
import { type Opinion, secondOpinion } from "./others.js";

const ROOTS_SHOWN = 7;
const POLL_MS = 250;
const RETRY_MS = 2000;

function row({ epoch, root, timeMs }: Header): HTMLElement {
  const cells = [count(epoch), element("code", "", toHex(root)), clockTime(timeMs)];
  return element("tr", "", ...cells.map((cell) => element("td", "", cell)));
}

/** Reports whether the nodes only said that the next epoch has not come, which the root's age shows already. */
function notSealedYet(error: unknown): boolean {
  return error instanceof NoAnswerError && error.failures.every((f) => f.error instanceof RefusedError && f.error.code === "future_epoch");
}

/** While the node answers that it has no later root: when its newest was sealed, and what others say. */
let stuck: { atMs: number; others: Opinion } | undefined;

/** Returns the age of the newest root and the others' opinion, if the node is up and has no later one. */
export const stuckRoot = () => stuck && { ageMs: Date.now() - stuck.atMs, others: stuck.others };

/** Shows each new root once it is checked. It returns only if the log forks. */
export async function followRoots(client: Client): Promise<void> {
  const problem = byId("roots-problem", HTMLElement);
  let headers: Header[] = [];
  const showAge = () => {
    if (headers[0]) show("root-age", `sealed ${ago(headers[0].timeMs)}`);
  };
  setInterval(showAge, POLL_MS);
  for (;;) {
    try {
      const header = await client.root({ minEpoch: (headers[0]?.epoch ?? -1) + 1 });
      headers = [header, ...headers].slice(0, ROOTS_SHOWN);
      show("epoch", count(header.epoch));
      show("roots", ...headers.map(row));
      showAge();
      problem.hidden = true;
      stuck = undefined;
      await pause(POLL_MS);
    } catch (error) {
      problem.textContent = messageOf(error);
      problem.hidden = notSealedYet(error);
      const refused = error instanceof NoAnswerError && error.failures.every((f) => f.error instanceof RefusedError);
      const [newest] = headers;
      stuck = refused && newest ? { atMs: newest.timeMs, others: await secondOpinion(client.verifier.registryKey, newest.epoch) } : undefined;
      if (error instanceof ForkError) return;
      await pause(RETRY_MS);
    }
  }
}
