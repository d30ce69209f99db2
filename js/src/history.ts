// The versions of the keys under a prefix whose history is kept. Each is a record, whose key is
//
//     key ‖ 0x00 ‖ ~u8(era) ‖ ~u64(epoch) ‖ kind

import type { RangeAnswer, RangeQuestion, RangeRecord } from "./answers.js";
import { below, compare, concat, EMPTY, equal, MAX_KEY_BYTES, shared, toBytes, uint } from "./bytes.js";
import { must } from "./errors.js";
import { parseList, parseOptions } from "./options.js";

export const MAX_KEPT_PREFIXES = 64;
const SUFFIX_BYTES = 11;
export const MAX_KEPT_KEY_BYTES = MAX_KEY_BYTES - SUFFIX_BYTES;

/** A prefix whose history is kept, as the `history` of a client config lists it. */
export interface KeptPrefix {
  prefix: string;
  from_epoch: number;
  /** The number of restores that its records have been through. Each counts epochs from 0. */
  era?: number;
}

/** What a key became in one epoch. It has an `era` only if that epoch is of an earlier registry, from which this one was restored. */
export type Version = { epoch: number; era?: number } & ({ deleted: false; value: Uint8Array } | { deleted: true; value?: undefined });

/** What a receipt shows of one key's versions: those since an epoch, newest first, or the one as of an epoch. */
export interface History {
  key: Uint8Array;
  since?: number;
  asOf?: number;
  versions: Version[];
}

/** @internal */
export interface Kept {
  prefix: Uint8Array;
  from: number;
  era: number;
}

/** @internal What a version adds to its key. */
export interface Stamp {
  era: number;
  epoch: number;
  deleted: boolean;
}

export const covers = (prefix: Uint8Array, key: Uint8Array): boolean => shared(prefix, key) === prefix.length;

/** Reports whether prefix covers some key in [start, end). */
export const meets = (prefix: Uint8Array, start: Uint8Array, end: Uint8Array): boolean =>
  covers(prefix, start) || (compare(start, prefix) < 0 && below(prefix, end));

/** Returns why a key under a kept prefix cannot be written, if it cannot. */
export function faultOfKept(key: Uint8Array): string | undefined {
  return key.includes(0) || key.length > MAX_KEPT_KEY_BYTES ? "a key whose history is kept has at most 1,013 bytes, and no zero byte" : undefined;
}

export function checkEpoch(epoch: number): number {
  if (!Number.isSafeInteger(epoch) || epoch < 0) throw new RangeError("an epoch is a whole number from 0 up");
  return epoch;
}

/** @internal */
export function parseKept(prefixes: readonly KeptPrefix[] = []): Kept[] {
  const all = parseList("the kept prefixes", prefixes).map((given) => {
    const { prefix: text, from_epoch: from, era = 0 } = parseOptions(given, { prefix: "string", from_epoch: "number", era: "number" });
    const prefix = toBytes(text);
    if (prefix.length === 0 || faultOfKept(prefix) || !(from > 0) || era !== (era & 0xff)) throw new RangeError(`${JSON.stringify(given)} is no kept prefix`);
    return { prefix, from: checkEpoch(from), era };
  });
  if (all.length > MAX_KEPT_PREFIXES || all.some((a) => all.some((b) => a !== b && covers(a.prefix, b.prefix)))) {
    throw new RangeError("a registry has at most 64 kept prefixes, and none starts with another");
  }
  return all;
}

/** @internal Returns the prefix under which a record's key has versions at an epoch. */
export const keptAt = (all: readonly Kept[], key: Uint8Array, epoch = Infinity): Kept | undefined =>
  all.find(({ prefix, from }) => from <= epoch && covers(prefix, key));

/** Returns the key among whose versions a record or a bound lies, or undefined if it is a key itself. */
export function keyAmong(bound: Uint8Array): Uint8Array | undefined {
  const zero = bound.indexOf(0);
  return zero < 0 ? undefined : bound.slice(0, zero);
}

export const versionsStart = (key: Uint8Array): Uint8Array => concat([key, Uint8Array.of(0)]);
export const versionsEnd = (key: Uint8Array): Uint8Array => concat([key, Uint8Array.of(1)]);

/** Reports whether [start, end) lies wholly among one key's versions. */
export function onlyVersions(start: Uint8Array, end: Uint8Array): boolean {
  const key = keyAmong(start);
  return key !== undefined && end.length > 0 && compare(end, versionsEnd(key)) <= 0;
}

/** Returns where the versions of an epoch and before it start, and the later ones end. */
const upTo = (key: Uint8Array, era: number, epoch: number) => concat([key, Uint8Array.of(0, ~era), uint(8, epoch).map((byte) => ~byte)]);

/** @internal */
export function stampOf(version: Uint8Array): Stamp | undefined {
  const [at, kind] = [version.length - SUFFIX_BYTES, version.at(-1)];
  if (at < 0 || version.indexOf(0) !== at || (kind !== 0 && kind !== 1)) return undefined;
  const inverted = (i: number) => 0xff - (version[at + i] ?? 0);
  let epoch = 0;
  for (let i = 2; i < SUFFIX_BYTES - 1; i++) epoch = epoch * 256 + inverted(i);
  return { era: inverted(1), epoch, deleted: kind === 1 };
}

/** @internal */
export function versionOf(kept: Kept, { key, value = EMPTY }: RangeRecord): Version {
  const stamp = stampOf(key);
  must(stamp !== undefined && !(stamp.deleted && value.length > 0), "a record lies among a key's versions, and is none");
  const version: Version = stamp.deleted ? { epoch: stamp.epoch, deleted: true } : { epoch: stamp.epoch, deleted: false, value };
  return stamp.era === kept.era ? version : { ...version, era: stamp.era };
}

/** @internal */
export const versionsSince = ({ era }: Kept, key: Uint8Array, since: number, limit: number): RangeQuestion => ({
  start: versionsStart(key), end: since === 0 ? versionsEnd(key) : upTo(key, era, since - 1), limit, keysOnly: false,
});

/** @internal */
export const versionAsOf = ({ era }: Kept, key: Uint8Array, epoch: number): RangeQuestion => ({
  start: upTo(key, era, epoch), end: versionsEnd(key), limit: 1, keysOnly: false,
});

/** @internal Returns what an answer under the root of an epoch shows of a key's versions, if it is about those. */
export function historyOf(all: readonly Kept[], { question, records }: RangeAnswer, epoch: number, precedes: (earlier: number, later: number) => boolean): History | undefined {
  const key = keyAmong(question.start);
  const kept = key && keptAt(all, key, epoch);
  if (!kept || !precedes(kept.from, epoch) || question.keysOnly || question.descending || question.hideVersions) return undefined;
  const asks = ({ start, end }: RangeQuestion) => equal(start, question.start) && equal(end, question.end);
  const epochAt = (bound: Uint8Array) => stampOf(versionsStart(bound))?.epoch ?? -1;
  const [asOf, since, versions] = [epochAt(question.start), epochAt(question.end) + 1, () => records.map((record) => versionOf(kept, record))];
  if (since <= epoch && asks(versionsSince(kept, key, since, 0))) return { key, since, versions: versions() };
  if (kept.from <= asOf && precedes(asOf, epoch) && question.limit === 1 && asks(versionAsOf(kept, key, asOf))) return { key, asOf, versions: versions() };
  return undefined;
}

/** @internal Returns the prefixes whose versions a listing leaves out. One that asks for nothing else gets them. */
export function hiddenBy(all: readonly Kept[], { start, end }: RangeQuestion, epoch = Infinity): Kept[] {
  if (onlyVersions(start, end)) return [];
  return all.filter(({ prefix, from }) => from <= epoch && meets(prefix, start, end));
}
