package sealer

// reliefCycleEpochs is how often backups that relieve others can have an epoch of interim seals.
const reliefCycleEpochs = 10

// hearRelief asks for interim seals, since a backup that stood by has had to take over the attesting (R20). The
// node that failed may have led no shard. One node's word is enough, so they take nothing from the share that failovers have.
func (s *Sealer) hearRelief() {
	now, interval := s.env.Now(), s.interval()
	if now >= s.reliefRestsUntil && interval >= minHurriedEpoch {
		s.hurryUntil, s.reliefRestsUntil = max(s.hurryUntil, now+interval), now+reliefCycleEpochs*interval
	}
}
