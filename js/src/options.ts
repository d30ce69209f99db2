// Checks of the options that callers pass. JavaScript has no compiler to catch a misspelt one.

type Kind = "boolean" | "number" | "string" | "function" | "object" | "bytes";

/** The kind of value that each option of T takes. */
export type Kinds<T> = Record<keyof T, Kind>;

const fits = (value: unknown, kind: Kind) =>
  kind === "bytes" ? typeof value === "string" || value instanceof Uint8Array : typeof value === kind;

/**
 * Throws a RangeError unless options holds only what kinds lists. An option that
 * was ignored would give a proven answer to another question than the caller's.
 */
export function checkOptions<T extends object>(options: T, kinds: Kinds<T>): void {
  if (Object.prototype.toString.call(options) !== "[object Object]") throw new RangeError("the options must be an object");
  for (const [name, value] of Object.entries(options)) {
    if (value === undefined) continue;
    if (!Object.hasOwn(kinds, name)) throw new RangeError(`there is no option ${name}; there are ${Object.keys(kinds).join(", ")}`);
    const kind = kinds[name as keyof T];
    // A null from storage or from a form stands for no value, as undefined does.
    if (value === null && kind !== "number") continue;
    if (!fits(value, kind)) throw new RangeError(`the option ${name} takes ${kind === "bytes" ? "bytes or text" : `a value of type ${kind}`}`);
  }
}
