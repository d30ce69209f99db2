package watchlog

import (
	"crypto/sha256"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// This file says what a reader knows of its copy of one feed. Each "end" is one more than an epoch of the source, or zero for none.

// maxSeals keeps a mark within one sector of a disk.
const maxSeals = 24

// A mark is what a bookmark holds, and what a reader confirms to its watch.
type mark struct {
	run string // that wrote it; it is empty if there is no mark
	end uint64 // the steps before it are in the copy

	// Release 17d23150 wrote none of the rest.
	target targetID
	// changedEnd follows the last step whose changes may have been sent to the copy.
	changedEnd uint64
	// owedEnd, if it is after end, says that the copy may have some later changes too. Only
	// a step to each of those epochs names all their keys: a net difference leaves out one that was changed back.
	owedEnd uint64
	seals   []seal // oldest first, and sparser with age
}

// A seal says that the copy had the steps before end by one of its own epochs.
type seal struct{ end, copyEpoch uint64 }

type targetID [16]byte

func idOf(text string) targetID {
	sum := sha256.Sum256([]byte(text))
	return targetID(sum[:])
}

func (m *mark) Walk(c *codec.C) {
	c.String(&m.run)
	if codec.Uint(c, &m.end); c.Decoding() && c.Left() == 0 {
		return
	}
	c.Fixed(m.target[:])
	codec.Uint(c, &m.changedEnd)
	codec.Uint(c, &m.owedEnd)
	codec.Each(c, &m.seals, func(c *codec.C, s *seal) {
		codec.Uint(c, &s.end)
		codec.Uint(c, &s.copyEpoch)
	})
}

// parseMark returns zero unless data is the encoding of a mark.
func parseMark(data []byte) (m mark) {
	if codec.DecodeCopy(data, &m) != nil || len(m.seals) > maxSeals || len(m.run) > maxRunBytes {
		return mark{}
	}
	return m
}

// copyEpoch returns the epoch of the copy by which it had all that m says.
func (m *mark) copyEpoch() uint64 {
	if len(m.seals) == 0 {
		return 0
	}
	return m.seals[len(m.seals)-1].copyEpoch
}

// moveTo records that the copy has just the steps before end, by one of its epochs. That may be a move back, if steps are repeated.
func (m *mark) moveTo(end, copyEpoch uint64) {
	copyEpoch = max(copyEpoch, m.copyEpoch())
	m.end, m.seals = end, slices.DeleteFunc(slices.Clone(m.seals), func(s seal) bool { return s.end > end || s.copyEpoch == copyEpoch })
	if m.seals = append(m.seals, seal{end, copyEpoch}); len(m.seals) <= maxSeals {
		return
	}
	// The one goes that leaves the smallest hole for its age.
	holeAt := func(i int) float64 {
		return float64(m.seals[i+1].end-m.seals[i-1].end) / float64(end-m.seals[i+1].end+1)
	}
	least := 1
	for i := 2; i < len(m.seals)-1; i++ {
		if holeAt(i) < holeAt(least) {
			least = i
		}
	}
	m.seals = slices.Delete(m.seals, least, least+1)
}

// dropLost goes back to the steps that are known to have outlasted a recovery of the copy. It reports whether that has lost any.
func (m *mark) dropLost(isLost func(copyEpoch uint64) bool) bool {
	kept := slices.IndexFunc(m.seals, func(s seal) bool { return isLost(s.copyEpoch) })
	if kept < 0 {
		return false
	} else if m.end, m.seals = 0, m.seals[:kept]; kept > 0 {
		m.end = m.seals[kept-1].end
	}
	return true
}
