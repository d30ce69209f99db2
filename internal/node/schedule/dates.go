package schedule

import "time"

// This file forecasts which epoch a batch will make, for the dated batches that have to name it (H1).

const (
	// An attestation needs one part in transitPart of a gap to reach a seal, and so does a notice to be overdue.
	transitPart = 12
	// A date allows for marginPercent of the time that the shard's last batches took.
	marginPercent = 150
)

// A rhythm is what the last notice has shown of the seals.
type rhythm struct {
	// offbeats says that the last offbeat was sealed, and afterOffbeat that no beat has followed it.
	offbeats, afterOffbeat bool
	noticeTime             time.Duration
	// closedAt, unless zero, is when this node closed its first batch since then.
	closedAt time.Duration
}

func (r *rhythm) sealed(interim bool, age time.Duration) {
	*r = rhythm{offbeats: interim || r.afterOffbeat, afterOffbeat: interim, noticeTime: age}
}

// Date returns the first epoch that is likely to have a batch which is closed now, given how long the shard's last two took.
//
// A date that is too far holds up all the shard's writes until it comes. So one slow batch, or a guess at the work ahead, adds one gap at most.
func (sc *Schedule) Date(took [2]time.Duration) uint64 {
	shorter, longer := min(took[0], took[1])*marginPercent/100, max(took[0], took[1])*marginPercent/100
	return sc.epochAfter(min(max(longer, sc.rounds.DatedBacklog()), shorter+sc.session.Settings().SealGap()))
}

// epochAfter returns the first epoch that can have a cut which is attested after a wait.
//
// An offbeat is sealed only if some cut waits for it, so one counts only if the last did, or this node has a cut for it.
// A seal whose notice is overdue has not been made, whether it was left out or the sealers are away.
func (sc *Schedule) epochAfter(wait time.Duration) uint64 {
	r, now, gap := &sc.rhythm, sc.env.Now(), sc.session.Settings().SealGap()
	epoch, transit := sc.session.Epoch()+1, gap/transitPart+r.noticeTime/2
	first := max(0, now-sc.sealedAt-2*r.noticeTime-gap/transitPart)/gap + 1
	for n := first; sc.sealedAt+n*gap < now+wait+transit; n++ {
		isBeat := gap == sc.session.Interval() || r.afterOffbeat == (n%2 == 1)
		if isBeat || r.offbeats || r.closedAt != 0 && r.closedAt+transit < sc.sealedAt+n*gap {
			epoch++
		}
	}
	return epoch
}
