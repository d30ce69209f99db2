// The box that proves a key's record or absence.

import { type Client, type KeyAnswer, type Proven, toHex } from "../src/index.js";
import { byId, element, show } from "./dom.js";
import { ago, clockTime, codePoint, count, messageOf, parseCount, parseHex, plural, textParts } from "./format.js";

/** Beyond this many invisible characters, bytes are taken to be binary. */
const MAX_MARKS = 20_000;

/** Shows UTF-8 as text, with a mark for each invisible character, and other bytes in hex. */
function bytesField(bytes: Uint8Array): Node[] {
  const parts = textParts(bytes);
  const size = plural(bytes.length, "byte");
  if (!parts || parts.length > 2 * MAX_MARKS) return [element("code", "", toHex(bytes)), element("span", "note", `${size}, in hex`)];
  const marked = parts.map((part, i) => (i % 2 === 0 ? part : element("mark", "", codePoint(part))));
  return [element("code", "", ...marked), element("span", "note", size)];
}

/** The files that the last answer offers, which stay in memory until they are revoked. */
const offered: string[] = [];

function saveLink(text: string, name: string, bytes: Uint8Array): Node {
  const href = URL.createObjectURL(new Blob([bytes.slice()], { type: "application/octet-stream" }));
  offered.push(href);
  return Object.assign(element("a", "", text), { href, download: name });
}

function present(answer: KeyAnswer & Proven): Node[] {
  for (const url of offered.splice(0)) URL.revokeObjectURL(url);
  const { epoch, root, timeMs } = answer.header;
  const save = saveLink("Save the receipt", `epoch-${epoch}.receipt`, answer.receipt());
  const field = (name: string, ...contents: (Node | string)[]) => [element("dt", "", name), element("dd", name.toLowerCase(), ...contents)];
  return [
    element("p", "badge good", answer.present ? "Record proven" : "Absence proven"),
    element(
      "dl",
      "",
      ...field("Key", ...bytesField(answer.key)),
      ...(answer.present ? field("Value", ...bytesField(answer.value), " ", saveLink("Save the value", "value", answer.value)) : []),
      ...field("Epoch", `${count(epoch)}, sealed at ${clockTime(timeMs)}, ${ago(timeMs)} when checked`),
      ...field("Root", element("code", "", toHex(root))),
      ...field("Proof", `${count(answer.proofBytes)} bytes. `, save),
    ),
  ];
}

/** Makes the lookup form work. onKey hears of each key that is proven. */
export function enableLookup(client: Client, onKey: (key: Uint8Array) => void): void {
  const input = (id: string) => byId(id, HTMLInputElement);
  let running = new AbortController();

  const lookUp = async (signal: AbortSignal) => {
    show("result", element("p", "badge", "Checking"));
    try {
      const [key, epoch] = [input("key").value, input("at-epoch").value.trim()];
      const answer = await client.get(input("hex").checked ? parseHex(key) : key, { epoch: epoch ? parseCount(epoch) : undefined, signal });
      signal.throwIfAborted();
      show("result", ...present(answer));
      onKey(answer.key);
    } catch (error) {
      if (!signal.aborted) show("result", element("p", "badge bad", "Nothing was proven"), element("p", "problem", messageOf(error)));
    }
  };

  byId("lookup", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    // A slow answer must not replace that of a later question.
    running.abort();
    running = new AbortController();
    void lookUp(running.signal);
  });
  byId("prove", HTMLButtonElement).disabled = false;
}
