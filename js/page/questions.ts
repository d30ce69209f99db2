// What the boxes that prove something share.

import { type Proven, toHex } from "../src/index.js";
import { byId, element, show } from "./dom.js";
import { ago, clockTime, codePoint, count, messageOf, plural, textParts } from "./format.js";

/** Beyond this many invisible characters, bytes are taken to be binary. */
const MAX_MARKS = 20_000;
/** A row of a table shows no more of a value. */
const MAX_ROW_BYTES = 2000;

export const input = (id: string) => byId(id, HTMLInputElement);

/** Shows UTF-8 as text, with a mark for each invisible character, and other bytes in hex. */
export function bytesField(bytes: Uint8Array, withSize = true): Node[] {
  const parts = textParts(bytes);
  const size = plural(bytes.length, "byte");
  if (!parts || parts.length > 2 * MAX_MARKS) return [element("code", "", toHex(bytes)), element("span", "note", `${size}, in hex`)];
  const marked = element("code", "", ...parts.map((part, i) => (i % 2 === 0 ? part : element("mark", "", codePoint(part)))));
  return withSize || bytes.length === 0 ? [marked, element("span", "note", size)] : [marked];
}

export const field = (name: string, ...contents: (Node | string)[]) => [element("dt", "", name), element("dd", name.toLowerCase(), ...contents)];

/** Makes a table of two columns. */
export function table(className: string, headings: [string, string], rows: [(Node | string)[], (Node | string)[]][]): Node {
  const head = element("thead", "", element("tr", "", ...headings.map((heading) => element("th", "", heading))));
  const body = element("tbody", "", ...rows.map((cells) => element("tr", "", ...cells.map((cell) => element("td", "", ...cell)))));
  return Object.assign(element("div", "rows", element("table", className, head, body)), { hidden: rows.length === 0, tabIndex: 0 });
}

/** Makes a button that looks like a link. */
export const action = (onclick: () => void, ...contents: (Node | string)[]) => Object.assign(element("button", "link", ...contents), { onclick });

/** The element that shows the answer to a box's last question. */
export class Answers {
  private running = new AbortController();
  /** The files that the answer offers, which stay in memory until they are revoked. */
  private readonly offered: string[] = [];

  constructor(private readonly id: string) {}

  /** Shows what comes of a question. A slow answer does not replace that of a later one. */
  ask<T>(prove: (signal: AbortSignal) => Promise<T>, present: (answer: T) => Node[]): void {
    this.running.abort();
    const { signal } = (this.running = new AbortController());
    for (const url of this.offered.splice(0)) URL.revokeObjectURL(url);
    show(this.id, element("p", "badge", "Checking"));
    void (async () => {
      try {
        const answer = await prove(signal);
        if (!signal.aborted) show(this.id, ...present(answer));
      } catch (error) {
        if (!signal.aborted) show(this.id, element("p", "badge bad", "Nothing was proven"), element("p", "problem", messageOf(error)));
      }
    })();
  }

  saveLink(text: string, name: string, bytes: Uint8Array): Node {
    const href = URL.createObjectURL(new Blob([bytes.slice()], { type: "application/octet-stream" }));
    this.offered.push(href);
    return Object.assign(element("a", "", text), { href, download: name });
  }

  valueCell(value: Uint8Array): Node[] {
    return value.length > MAX_ROW_BYTES ? [this.saveLink(`Save its ${plural(value.length, "byte")}`, "value", value)] : bytesField(value, false);
  }

  /** Returns the fields that say what backs an answer. */
  basis(answer: Proven): Node[] {
    const { epoch, root, timeMs } = answer.header;
    return [
      ...field("Epoch", `${count(epoch)}, sealed at ${clockTime(timeMs)}, ${ago(timeMs)} when checked`),
      ...field("Root", element("code", "", toHex(root))),
      ...field("Proof", `${count(answer.proofBytes)} bytes. `, this.saveLink("Save the receipt", `epoch-${epoch}.receipt`, answer.receipt())),
    ];
  }
}

/** Makes a form work, and enables its buttons. */
export function onSubmit(id: string, submit: (button: string | undefined) => void): void {
  const form = byId(id, HTMLFormElement);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    submit(event.submitter?.id);
  });
  form.querySelectorAll("button").forEach((button) => (button.disabled = false));
}
