import { toHex } from "../src/index.js";

const MAX_SHOWN_CHARS = 4000;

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

/** Shows bytes as text if that hides nothing, and otherwise as hex. `remark` says which, and whether they were cut. */
export function readable(bytes: Uint8Array): { text: string; remark: string } {
  const decoded = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  // U+FFFD stands for bytes that are not UTF-8. Format characters are invisible, and can reorder their neighbours.
  const inHex = /[\p{Cf}\uFFFD]|[^\P{Cc}\t\n]/u.test(decoded);
  const text = inHex ? toHex(bytes) : decoded;
  const remarks = [plural(bytes.length, "byte"), inHex && "in hex", text.length > MAX_SHOWN_CHARS && "cut short"];
  return { text: text.slice(0, MAX_SHOWN_CHARS), remark: remarks.filter(Boolean).join(", ") };
}
