// The box that proves a key's record or absence.

import { type Client, fromHex, type KeyAnswer, type Proven, toHex } from "../src/index.js";
import { byId, element, show } from "./dom.js";
import { ago, clockTime, count, messageOf, readable } from "./format.js";

function bytesField(bytes: Uint8Array): Node[] {
  const { text, remark } = readable(bytes);
  return [element("code", "", text), element("span", "note", remark)];
}

function present(answer: KeyAnswer & Proven, receiptURL: string): Node[] {
  const { epoch, root, timeMs } = answer.header;
  const save = Object.assign(element("a", "", "Save the receipt"), { href: receiptURL, download: `epoch-${epoch}.receipt` });
  const field = (name: string, ...contents: (Node | string)[]) => [element("dt", "", name), element("dd", name.toLowerCase(), ...contents)];
  return [
    element("p", "badge good", answer.present ? "Record proven" : "Absence proven"),
    element(
      "dl",
      "",
      ...field("Key", ...bytesField(answer.key)),
      ...(answer.present ? field("Value", ...bytesField(answer.value)) : []),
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
  let receiptURL = "";

  const lookUp = async (signal: AbortSignal) => {
    show("result", element("p", "badge", "Checking"));
    try {
      const [key, epoch] = [input("key").value, input("at-epoch").value];
      const answer = await client.get(input("hex").checked ? fromHex(key) : key, { epoch: epoch ? Number(epoch) : undefined, signal });
      signal.throwIfAborted();
      URL.revokeObjectURL(receiptURL);
      receiptURL = URL.createObjectURL(new Blob([answer.receipt().slice()], { type: "application/octet-stream" }));
      show("result", ...present(answer, receiptURL));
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
