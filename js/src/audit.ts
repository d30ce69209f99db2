// Tells a watcher's versions from its other changes, and audits them.

import type { HeldRecord, RangeRecord } from "./answers.js";
import { EMPTY, equal, hash } from "./bytes.js";
import { HistoryError } from "./errors.js";
import { type Kept, keptAt, keyAmong, type Stamp, stampOf } from "./history.js";

/** The new state of one key. It has no value if the watch is keys only. */
export type Change = ({ deleted: false } & RangeRecord) | { deleted: true; key: Uint8Array; value?: undefined };

/** What a key became in one epoch. It has an `era` as a Version does. */
export type KeyVersion = Change & { epoch: number; era?: number };

/** The hash of a key's value, or empty if it has none. */
type KeyState = Uint8Array;

function insist(holds: boolean, key: Uint8Array, problem: string): asserts holds {
  if (!holds) throw new HistoryError(key, problem);
}

/** A kept key's own record or change, if there is one, and those of its versions, newest first. */
interface Family<T> {
  kept: Kept;
  key: Uint8Array;
  own?: T;
  versions: T[];
}

function familiesOf<T extends { key: Uint8Array }>(all: readonly Kept[], records: readonly T[], epoch: number): Family<T>[] {
  const families: Family<T>[] = [];
  for (const record of records) {
    const kept = keptAt(all, record.key, epoch);
    if (!kept) continue;
    const [key, last] = [keyAmong(record.key), families.at(-1)];
    if (!key) families.push({ kept, key: record.key, own: record, versions: [] });
    else if (last && equal(last.key, key)) last.versions.push(record);
    else families.push({ kept, key, versions: [record] });
  }
  return families;
}

/** Returns a version's stamp, if a replica could have made it by an epoch, and what it says of its key. */
function parse({ kept, key }: Family<unknown>, version: HeldRecord, epoch: number): Stamp & { state: KeyState } {
  const stamp = stampOf(version.key);
  insist(stamp !== undefined && (!stamp.deleted || equal(version.valueHash, hash(EMPTY))), key, "has a malformed version");
  insist(stamp.era < kept.era || (stamp.era === kept.era && kept.from < stamp.epoch && stamp.epoch <= epoch), key, "has a misdated version");
  return { ...stamp, state: stamp.deleted ? EMPTY : version.valueHash };
}

/** @internal Requires what one epoch alone can show: that each key is as its newest version says. */
export function checkHeld(all: readonly Kept[], records: readonly HeldRecord[], epoch: number): void {
  for (const family of familiesOf(all, records, epoch)) {
    const [newest] = family.versions.map((version) => parse(family, version, epoch));
    insist(equal(newest?.state ?? EMPTY, family.own?.valueHash ?? EMPTY), family.key, "is not as its newest version says");
  }
}

/** @internal Requires that the changed versions of each key are new, and lead from its old state to its own change, if any. */
export function checkChanges(all: readonly Kept[], changes: readonly Change[], since: number, epoch: number, old: (key: Uint8Array) => KeyState): void {
  for (const family of familiesOf(all, changes, since)) {
    const { key, own } = family;
    let [state, after] = [old(key), since];
    const want = own ? (own.deleted ? EMPTY : own.valueHash) : state;
    for (const change of family.versions.reverse()) {
      insist(!change.deleted, key, "has lost a version");
      const version = parse(family, change, epoch);
      insist(version.era === family.kept.era && version.epoch > after, key, `has a version of epoch ${version.epoch} that was altered or misdated`);
      insist(!equal(version.state, state), key, `has a version of epoch ${version.epoch}, and did not change then`);
      [state, after] = [version.state, version.epoch];
    }
    insist(equal(state, want), key, "is not as its newest version says");
  }
}

/** @internal It is checkChanges from a lost epoch, whose keys go back without a version. Only lost versions may go, and only new ones come. */
export function checkLoss(all: readonly Kept[], changes: readonly Change[], since: number, isLost: (epoch: number) => boolean): void {
  for (const { kept, key, versions } of familiesOf(all, changes, since)) {
    for (const { key: name, deleted } of versions) {
      const stamp = stampOf(name);
      insist(stamp?.era === kept.era && isLost(stamp.epoch) === deleted && (deleted || stamp.epoch > since), key, "has a version from before the hand-over that was removed, altered or added");
    }
  }
}

/** @internal Returns the changes that are no versions, and each key's new versions, newest first. */
export function takeVersions(all: readonly Kept[], changes: readonly Change[], since: number, epoch: number): { changes: Change[]; versions: KeyVersion[] } {
  const versions = familiesOf(all, changes, epoch).flatMap(({ kept, key, versions: changed }) =>
    changed.flatMap((change): KeyVersion[] => {
      const stamp = stampOf(change.key);
      if (!stamp || change.deleted) return [];
      const when = stamp.era === kept.era ? { epoch: stamp.epoch } : { epoch: stamp.epoch, era: stamp.era };
      return [stamp.deleted ? { deleted: true, key, ...when } : { ...change, key, ...when }];
    }),
  );
  // A deleted record was one of the first epoch, at which its prefix may not have been kept yet.
  return { changes: changes.filter(({ key, deleted }) => !(keptAt(all, key, deleted ? since : epoch) && key.includes(0))), versions };
}
