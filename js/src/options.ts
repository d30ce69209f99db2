// Parses the objects that callers pass. JavaScript has no compiler to catch a misspelt or mistyped option.

import { isBytes } from "./bytes.js";

const isPlain = (value: unknown) => Object.prototype.toString.call(value) === "[object Object]";

/** Each kind of value, in words, with its test. */
const KINDS = {
  boolean: ["true or false", (value) => typeof value === "boolean"],
  number: ["a number", (value) => typeof value === "number" && !Number.isNaN(value)],
  string: ["text", (value) => typeof value === "string"],
  strings: ["an array of text", (value) => Array.isArray(value) && Array.from(value).every((item) => typeof item === "string")],
  array: ["an array", Array.isArray],
  bytes: ["bytes or text", (value) => typeof value === "string" || isBytes(value)],
  function: ["a function", (value) => typeof value === "function"],
  object: ["an object", isPlain],
  signal: ["an AbortSignal", (value) => typeof (value as Partial<AbortSignal> | null)?.throwIfAborted === "function"],
} satisfies Record<string, [string, (value: unknown) => boolean]>;

type Kind = keyof typeof KINDS;

/**
 * The kind of value that each option of T takes. An option that is undefined counts as left out. With `?`, so does
 * a null, as from storage or a form. With `!` neither does, since a condition that has lost its value must not lapse.
 */
export type Kinds<T> = Record<keyof T, Kind | `${Kind}?` | `${Kind}!`>;

/**
 * Returns a plain copy of options, or throws a RangeError unless they hold only what kinds lists. An
 * option that was ignored would give a proven answer to another question than the caller's.
 */
export function parseOptions<T extends object>(options: T, kinds: Kinds<T>): T {
  if (!isPlain(options)) throw new RangeError("the options must be an object");
  for (const name in options) {
    if (!Object.hasOwn(kinds, name) && options[name] !== undefined) {
      throw new RangeError(`there is no option ${name}; there are ${Object.keys(kinds).join(", ")}`);
    }
  }
  const parsed: Partial<T> = {};
  for (const name of Object.keys(kinds) as (keyof T & string)[]) {
    const [value, kind]: [unknown, string] = [options[name], kinds[name]];
    if (kind.endsWith("!") ? !(name in options) : value === undefined || (value === null && kind.endsWith("?"))) continue;
    const [words, fits] = KINDS[kind.replace(/[?!]$/, "") as Kind];
    if (!fits(value)) throw new RangeError(`the option ${name} takes ${words}`);
    parsed[name] = value as T[typeof name];
  }
  return parsed as T;
}

/** Returns a list that a caller passed, with no holes, or throws a RangeError that names `what`. */
export function parseList<T>(what: string, items: Iterable<T>): T[] {
  const iterable = typeof items === "object" && Symbol.iterator in Object(items) && !isBytes(items);
  if (!iterable) throw new RangeError(`give ${what} as an array`);
  return Array.from(items);
}
