package wire

import (
	"fmt"
	"hash/crc32"
)

// This file keeps a late amendment from undoing a later one, as when the sealer that had it was paused.
//
// An operator first has an empty amendment committed, as a marker. The change itself then applies only while the
// marker is among the recent amendments, and no other change of the same subject has followed that. Both IDs
// start with the subject's hash. The marker's is odd, like that of any other amendment, and the change's is one less.

const subjectBits = 24

// subject names what a changes, if a later amendment can change that back.
func (a *Amendment) subject() string {
	switch {
	case len(a.Pin) > 0:
		return fmt.Sprint("pin", a.Pin)
	case len(a.Unpin) > 0:
		return fmt.Sprint("pin", a.Unpin)
	case a.Lease != nil:
		return fmt.Sprint("lease", a.Lease.Holder)
	case a.Drain != 0 || a.Undrain != 0:
		return max(a.Drain, a.Undrain).String()
	case len(a.Nodes) > 0:
		return "addresses"
	case a.Invite != nil:
		return fmt.Sprint("invitation", a.Invite.Digest)
	case a.Archive != nil && a.Archive.Retain != nil:
		return "retention"
	case a.Appoint != nil:
		return "recovery keys"
	case a.History != nil:
		return "history " + a.History.Prefix
	}
	return ""
}

// Mark gives a an ID that is made from a random number, and returns the marker to commit before it.
// It returns nil if a needs none.
func (a *Amendment) Mark(random uint64) (marker *Amendment) {
	subject := a.subject()
	if subject == "" {
		return nil
	}
	a.ID = uint64(crc32.ChecksumIEEE([]byte(subject)))<<(64-subjectBits) | random>>subjectBits&^1 | 2
	return &Amendment{ID: a.ID + 1}
}

func isMarked(id uint64) bool { return id != 0 && id%2 == 0 }

// IsMarker reports whether a is one that an operator has sent.
func (a *Amendment) IsMarker() bool { return a.ID%2 == 1 }

// IsLate reports whether a may no longer apply, given the IDs of the last amendments, oldest first.
func (a *Amendment) IsLate(recent []uint64) bool {
	for i := len(recent) - 1; i >= 0 && isMarked(a.ID); i-- {
		if id := recent[i]; id == a.ID+1 {
			return false
		} else if isMarked(id) && (id^a.ID)>>(64-subjectBits) == 0 {
			break
		}
	}
	return isMarked(a.ID)
}
