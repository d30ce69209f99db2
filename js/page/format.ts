import { fromHex } from "../src/index.js";

export const count = (n: number) => n.toLocaleString("en");
export const shortCount = (n: number) => n.toLocaleString("en", { notation: "compact" });
export const clockTime = (timeMs: number) => new Date(timeMs).toLocaleTimeString("en-GB");
export const messageOf = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** Writes a number of things, such as "1 shard" or "2 shards". */
export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Writes a size in decimal units. */
export function size(bytes: number): string {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power && 1)} ${units[power] ?? ""}`;
}

/** Writes how long ago a time was, by this device's clock. */
export function ago(timeMs: number): string {
  const seconds = Math.max(0, Date.now() - timeMs) / 1000;
  if (seconds < 120) return `${seconds.toFixed(0)} s ago`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min ago` : `${(seconds / 3600).toFixed(0)} h ago`;
}

/** Characters that show as nothing or as a plain space, or that can reorder their neighbours. */
const INVISIBLE = /((?![\t\n ])[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800\uFFFC])/u;

/** Splits UTF-8 into visible text, at even indexes, and single invisible characters. Other bytes give undefined. */
export function textParts(bytes: Uint8Array): string[] | undefined {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes).split(INVISIBLE);
  } catch {
    return undefined;
  }
}

/** Names a character, as in "U+200D". */
export const codePoint = (character: string) => `U+${(character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0")}`;

/** Reads a whole number as `count` writes it, or without separators. */
export function parseCount(text: string): number {
  if (!/^(\d+|\d{1,3}([, ]\d{3})+)$/.test(text)) throw new RangeError(`"${text}" is not an epoch, such as 1003 or 1,003`);
  return Number(text.replace(/\D/g, ""));
}

/** Reads hex in either case, with or without 0x and spaces. */
export const parseHex = (text: string) => fromHex(text.replace(/\s/g, "").toLowerCase().replace(/^0x/, ""));
