// The box that proves the records under a prefix, a few at a time.

import { element } from "./dom.js";
import { count, parseHex, plural } from "./format.js";
import type { Keeping } from "./keeping.js";
import { lookUp } from "./lookup.js";
import { action, Answers, bytesField, input, onSubmit, table } from "./questions.js";

const PAGE_RECORDS = 25;

const answers = new Answers("listed");

/** Where a listing goes on. All its pages are of one epoch. */
interface Place {
  prefix: Uint8Array | string;
  start?: Uint8Array;
  epoch?: number;
  before: number;
}

function list(keeping: Keeping, place: () => Place): void {
  answers.ask(
    async (signal) => {
      const { before, ...range } = place();
      return { before, prefix: range.prefix, ...(await keeping.range({ ...range, limit: PAGE_RECORDS, signal })) };
    },
    (answer) => {
      const { before, prefix, records, next, header } = answer;
      const last = before + records.length;
      const more = () => {
        list(keeping, () => ({ prefix, start: next, epoch: header.epoch, before: last }));
      };
      const rows = records.map(({ key, value = new Uint8Array() }): [Node[], Node[]] => {
        const open = () => {
          lookUp(key);
        };
        return [[action(open, ...bytesField(key, false))], answers.valueCell(value)];
      });
      return [
        element("p", "badge good", next ? `Records ${count(before + 1)} to ${count(last)} proven` : `${plural(last, "record")} proven to be all`),
        table("records", ["Key", "Value"], rows),
        ...(next ? [element("p", "note", action(more, "Show the next"))] : []),
        element("dl", "", ...answers.basis(answer)),
      ];
    },
  );
}

/** Makes the listing form work. */
export function enableListing(keeping: Keeping): void {
  onSubmit("listing", () => {
    const { value } = input("prefix");
    list(keeping, () => ({ prefix: input("prefix-hex").checked ? parseHex(value) : value, before: 0 }));
  });
}
