package client

import "time"

// A node's first write leaves at once, and later ones wait for company. The wait
// grows with the number of nodes written to, which bounds the requests a second.
// A whole epoch's requests are answered at one seal, and reads wait behind those answers.
const (
	lingerPerNode = time.Millisecond
	minLinger     = 25 * time.Millisecond
	// Beyond freeLinger, it takes only the time that flights leave of answerGoal.
	freeLinger = 100 * time.Millisecond
	maxLinger  = 400 * time.Millisecond
	answerGoal = 2850 * time.Millisecond
	// The spare time grows by spareStep with each flight that leaves more, and shrinks
	// by spareOdds steps with each that leaves less. It settles where one in a hundred does.
	spareStep = 100 * time.Microsecond
	spareOdds = 99

	// A node that has refused a write as overloaded gets a request every fullLinger,
	// for fullMemory. Many small requests can take the core that it needs to recover.
	fullLinger = 200 * time.Millisecond
	fullMemory = 4 * time.Second
)

// A linger decides how long writes wait for company.
type linger struct{ spare time.Duration }

// observe takes note of how long a flight took to have all its results.
func (l *linger) observe(took time.Duration) {
	if answerGoal-took > l.spare {
		l.spare = min(l.spare+spareStep, maxLinger)
	} else {
		l.spare = max(l.spare-spareOdds*spareStep, 0)
	}
}

func (l *linger) among(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*lingerPerNode, minLinger), max(freeLinger, l.spare))
}

// lingers reports whether the queue's writes are to wait longer, if usual is the wait for any node.
func (q *writeQueue) lingers(usual, at time.Duration) bool {
	if at < q.fullUntil {
		usual = max(usual, fullLinger)
	}
	return at-q.sentAt < usual && len(q.writes) < maxFlightWrites
}
