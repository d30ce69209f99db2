// The box that proves a key's record or absence, or its history.

import { type Client, type KeyAnswer, type Proven, toHex, type Version } from "../src/index.js";
import { byId, element } from "./dom.js";
import { count, parseCount, parseHex, plural, textParts } from "./format.js";
import type { Keeping } from "./keeping.js";
import { action, Answers, bytesField, field, input, onSubmit, table } from "./questions.js";

/** A history shows so many versions at first, and ten times as many with each click, up to the most that a table bears. */
const [FIRST_VERSIONS, MOST_VERSIONS] = [50, 5000];

const answers = new Answers("result");

function presentRecord(answer: KeyAnswer & Proven): Node[] {
  const value = answer.present ? field("Value", ...bytesField(answer.value), " ", answers.saveLink("Save the value", "value", answer.value)) : [];
  return [
    element("p", "badge good", answer.present ? "Record proven" : "Absence proven"),
    element("dl", "", ...field("Key", ...bytesField(answer.key)), ...value, ...answers.basis(answer)),
  ];
}

function rowOf({ epoch, era, value }: Version): [(Node | string)[], Node[]] {
  const when = era === undefined ? [count(epoch)] : [count(epoch), element("div", "note", "before a restore")];
  return [when, value ? answers.valueCell(value) : [element("em", "", "deleted")]];
}

function question() {
  const [key, epoch] = [input("key").value, input("at-epoch").value.trim()];
  return { key: input("hex").checked ? parseHex(key) : new TextEncoder().encode(key), epoch: epoch ? parseCount(epoch) : undefined };
}

function showHistory(keeping: Keeping, limit: number, asked?: ReturnType<typeof question>): void {
  answers.ask(
    async (signal) => {
      const { key, epoch } = asked ?? question();
      return { key, ...(await (await keeping.clientFor(key)).history(key, { epoch, limit, signal })) };
    },
    (answer) => {
      const { key, versions, complete, header } = answer;
      const more = () => {
        showHistory(keeping, 10 * limit, { key, epoch: header.epoch });
      };
      const rest = limit < MOST_VERSIONS ? action(more, "Show older versions") : "The command shardroot history proves them all.";
      return [
        element("p", "badge good", `${complete ? "Whole history" : "Newest history"} proven: ${plural(versions.length, "version")}`),
        table("versions", ["Epoch", "Value"], versions.map(rowOf)),
        ...(complete ? [] : [element("p", "note", rest)]),
        element("dl", "", ...field("Key", ...bytesField(key)), ...answers.basis(answer)),
      ];
    },
  );
}

/** Puts a key in the form, and proves it. */
export function lookUp(key: Uint8Array): void {
  const [text = "\n", ...unseen] = textParts(key) ?? [];
  const inHex = (input("hex").checked = unseen.length > 0 || text.includes("\n"));
  [input("key").value, input("at-epoch").value] = [inHex ? toHex(key) : text, ""];
  input("key").focus();
  byId("lookup", HTMLFormElement).requestSubmit();
}

/** Makes the lookup form work. onKey hears of each key that is proven. */
export function enableLookup(client: Client, keeping: Keeping, onKey: (key: Uint8Array) => void): void {
  onSubmit("lookup", (button) => {
    if (button === "history") {
      showHistory(keeping, FIRST_VERSIONS);
      return;
    }
    answers.ask(
      (signal) => client.get(question().key, { epoch: question().epoch, signal }),
      (answer) => {
        onKey(answer.key);
        return presentRecord(answer);
      },
    );
  });
}
