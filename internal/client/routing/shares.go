package routing

import (
	"time"

	"github.com/shardroot/shardroot/internal/client/remote"
)

const (
	// A hot shard's keys are cut in memberStrips of equal load. The primary keeps at least keptStrips.
	memberStrips = 48
	keptStrips   = 6
	// A member lags if its readers wait for lagMargin more than twice as long as another's.
	lagMargin = 5 * time.Millisecond
	// A primary for which floodReads wait sheds floodStrips at a time.
	floodReads, floodStrips = 1024, 4
	// A primary sheds nothing until it has lagged for so many rosters in a row. It gets over a new epoch, or
	// a shard that has just turned hot, sooner than a backup could fetch those pages.
	patientRosters = 15
)

// shares has how many strips each backup of a hot shard has taken from the primary: the first from the
// lowest keys on, and the second from the highest. A backup has no page ready until it is asked for
// it, so it takes a strip at a time, and only while it keeps up and the primary does not. One on the primary's
// machine takes none. It would add no core, and its openings and pages would keep all three short of time for good.
type shares [2]int

// follow moves a strip to or from each backup. The first of members is the primary, or stands in for it.
// lagged counts the calls in a row at which that has lagged, and follow returns the new count.
func (s *shares) follow(members []*remote.Node, at time.Duration, lagged int) (nowLagged int) {
	lags := func(a, b *remote.Node) bool {
		return a.Refusing(at) || a.Lags(b, 2) || slower(a, b, at)
	}
	shed := 1
	if lagged < patientRosters && !members[0].Refusing(at) {
		shed = 0
	} else if members[0].LatestBacklog() > floodReads {
		shed = floodStrips
	}
	for i := range s {
		switch {
		case i+1 >= len(members), members[i+1].SharesHostWith(members[0]):
			s[i] = 0
		case lags(members[i+1], members[0]):
			s[i] = max(s[i]-1, 0)
		case lags(members[0], members[i+1]):
			s[i] += min(shed, memberStrips-keptStrips-s[0]-s[1])
			nowLagged = lagged + 1
		}
	}
	return nowLagged
}

// slower reports whether a is keeping its readers waiting much longer than b is.
func slower(a, b *remote.Node, at time.Duration) bool {
	load := a.Load(at)
	return load > lagMargin && load > lagMargin+2*b.Load(at)
}

// home returns which member gets a strip.
func (s *shares) home(strip int) int {
	switch {
	case strip < s[0]:
		return 1
	case strip >= memberStrips-s[1]:
		return 2
	}
	return 0
}
