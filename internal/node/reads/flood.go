package reads

// One read in slowShare may be a slow one, as ranges and old epochs are in a usual load.
const slowShare = 8

// Pace lets about perSecond reads of shards that are not hot through, or with zero any number.
func (s *Service) Pace(perSecond float64) {
	s.gate.usual.Pace(perSecond)
	s.gate.slow.Pace(perSecond / slowShare)
}

// Queued reports whether such reads have queued for their turns since the last call.
func (s *Service) Queued() bool { return s.gate.usual.Queued() }
