package commitment

import (
	"cmp"
	"slices"
)

// An entry lists a version. It repeats what each change to the list looks at,
// so that a change does not miss the processor's cache once for every epoch.
type entry struct {
	seq                       uint64
	upperBytes, replacedBytes int32
	isLive                    bool
	shrunk                    uint8 // how many of smallerForms the version is known to lack
	version                   *version
	replaced                  *replacedTerms // of a thin version, while the budget lasts
}

func entryOf(v *version) entry {
	return entry{seq: v.seq, upperBytes: int32(v.upperBytes()), isLive: v.live != nil, version: v}
}

// search returns where seq is or would be among all. It looks at the last few first, which
// most callers want, since each step of a binary search would wait for memory.
func search(all []entry, seq uint64) (int, bool) {
	for i := len(all) - 1; i >= max(0, len(all)-4); i-- {
		if all[i].seq == seq {
			return i, true
		}
	}
	return slices.BinarySearchFunc(all, seq, func(e entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
}

// A draft is a Prover's next list of versions. Most changes add one to a long window or take the oldest
// off. So it shares its memory with the lists that readers hold, until it must write where they look.
type draft struct {
	all   []entry
	owned bool
}

// spareEntries can be added to a list before it is copied again.
const spareEntries = 8

// own returns the entries for writing.
func (d *draft) own() []entry {
	if !d.owned {
		d.all, d.owned = append(make([]entry, 0, len(d.all)+spareEntries), d.all...), true
	}
	return d.all
}

// remove takes out the entries from lo up to hi, if there are any.
func (d *draft) remove(lo, hi int) {
	switch {
	case lo >= hi:
	case lo == 0 && hi == 1 && !d.owned && len(d.all) > spareEntries: // It stays in memory until the next copy.
		d.all = d.all[1:]
	default:
		d.all = slices.Delete(d.own(), lo, hi)
	}
}

// put adds v, in the place of any other version of its seq.
func (d *draft) put(v *version) {
	switch i, found := search(d.all, v.seq); {
	case found:
		d.own()[i] = entryOf(v)
	case i == len(d.all) && i < cap(d.all):
		d.all = append(d.all, entryOf(v))
	default:
		d.all = slices.Insert(d.own(), i, entryOf(v))
	}
}

// offer is put, unless there is another version of that seq. It reports whether it added v.
func (d *draft) offer(v *version) bool {
	_, found := search(d.all, v.seq)
	if !found {
		d.put(v)
	}
	return !found
}

// after returns where the entries beyond seq start.
func (d *draft) after(seq uint64) int {
	i, found := search(d.all, seq)
	if found {
		i++
	}
	return i
}

func (d *draft) clear() { d.all = nil }
