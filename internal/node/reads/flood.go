package reads

import "github.com/shardroot/shardroot/internal/sys/line"

// One read in slowShare may be a slow one, as ranges and old epochs are in a usual load.
const slowShare = 8

// Pace lets about perSecond reads of shards that are not hot through, or with zero any number.
func (s *Service) Pace(perSecond float64) {
	s.lines.usual.Pace(perSecond)
	s.lines.slow.Pace(perSecond / slowShare)
}

// A read of many records costs as much as one of a key for each recordsPerRead, and for each bytesPerRead.
const recordsPerRead, bytesPerRead = 16, 16 << 10

// charge counts a turn's work beyond one read of a key, so that a pace holds back costly reads as it does many.
func (s *Service) charge(t *line.Permit, records, bytes int) {
	surplus := records/recordsPerRead + bytes/bytesPerRead
	if t.Reads = 1 + surplus; t.Line() == s.lines.slow {
		t.Reads = max(1, t.Reads/slowShare)
	}
	if t.Line() == s.lines.hot {
		s.hotSurplus.Add(uint64(surplus))
	} else {
		s.surplus.Add(uint64(surplus))
	}
}

// TakeSurplus returns how many reads of one key the reads since its last call were worth, beyond
// their number. It gives those of the hot line apart.
func (s *Service) TakeSurplus() (usual, hot uint64) { return s.surplus.Swap(0), s.hotSurplus.Swap(0) }
