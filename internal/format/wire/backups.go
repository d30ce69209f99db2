package wire

import "slices"

// This file says what the archives' reports come to for a recovery, which reads one place.

// BackingUp returns the archives whose objects a recovery would read: those with buckets, or all if none has one.
func (d *Archives) BackingUp() []ArchiveInfo {
	if some := slices.DeleteFunc(slices.Clone(d.All), func(a ArchiveInfo) bool { return !a.Backup.InBucket }); len(some) > 0 {
		return some
	}
	return d.All
}

// NotBackedUp returns the keys that none of those archives follows, leaving out the ones that do not count.
func (d *Archives) NotBackedUp(counts func(*ArchiveInfo) bool) (bare []KeyRange) {
	some := Archives{All: slices.DeleteFunc(slices.Clone(d.BackingUp()), func(a ArchiveInfo) bool { return !counts(&a) })}
	return slices.DeleteFunc(some.Pieces(KeyRange{}), func(piece KeyRange) bool {
		return slices.ContainsFunc(some.All, func(a ArchiveInfo) bool { return a.Keys.Has(piece.Lo) })
	})
}

// HaveBackedUp reports whether a recovery would find a whole epoch of every key, and the charter with a hash.
// Reports do not say which bucket an archive has, so each that is up must have that charter.
func (d *Archives) HaveBackedUp(charter Hash) bool {
	up := slices.DeleteFunc(slices.Clone(d.BackingUp()), func(a ArchiveInfo) bool { return !d.Up(&a) })
	return len(up) > 0 && !slices.ContainsFunc(up, func(a ArchiveInfo) bool { return a.Backup.Charter != charter }) &&
		slices.ContainsFunc(up, func(a ArchiveInfo) bool { return a.Backup.End > 0 }) &&
		len(d.NotBackedUp(func(a *ArchiveInfo) bool { return a.Backup.End > 0 })) == 0
}

// AreBackingUp reports whether that may be only a matter of time, as during a first copy.
func (d *Archives) AreBackingUp() bool {
	return len(d.NotBackedUp(d.Up)) == 0 &&
		!slices.ContainsFunc(d.BackingUp(), func(a ArchiveInfo) bool { return d.Up(&a) && a.Backup.Trouble > BackupUnfinished })
}
