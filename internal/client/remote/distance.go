package remote

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/http1"
)

// This file measures how far away each node is. A distance is a round trip without the node's own work or
// load. It starts as the time of a handshake, and any quicker reply lowers it. Slow replies only prompt a
// survey, and a distance rises only if all of a survey's empty requests are as slow as each other (journal/nearest-copy.md).

const (
	// NearSlack is the difference below which two short distances count as equal.
	NearSlack = 3 * time.Millisecond
	// A round trip that takes farMargin longer than expected shows more than a busy machine.
	farMargin = 15 * time.Millisecond
	// Where nothing says which strangers are near, up to maxRivals are tried strangerGap apart.
	strangerGap = time.Millisecond
	maxRivals   = 6

	// slowReplies in a row prompt a survey. One does if nothing has borne out the handshake, which a proxy may have made.
	slowReplies = 8
	// A survey sends up to surveyRequests, surveyPause apart. A client runs maxSurveys at once.
	surveyRequests = 3
	surveyPause    = 20 * time.Millisecond
	maxSurveys     = 4
	// A longer way adds the same to each, and a busy node does not. So they must agree to one part in steadyPart of the rise.
	steadyPart = 4
	// The gaps between the surveys of a node or a site double from minSurveyGap to maxSurveyGap.
	minSurveyGap = 250 * time.Millisecond
	maxSurveyGap = 8 * time.Second
	// recheckGap is the least time between a client's surveys of nodes that it is not using.
	recheckGap = 100 * time.Millisecond
)

// A distance is what is known of the way to one node. Racing updates may be lost, which does no harm.
type distance struct {
	roundTrip atomic.Int64 // zero for a stranger
	certain   atomic.Bool  // more than a quick handshake speaks for it
	soughtAt  atomic.Int64 // when the node was first asked for anything
	slowRun   atomic.Int32
	surveys   schedule
	site      atomic.Pointer[site] // nil until a map has named the node
}

// A schedule spaces surveys ever more widely.
type schedule struct{ dueAt, gap atomic.Int64 }

func (s *schedule) due(at time.Duration) bool { return int64(at) >= s.dueAt.Load() }

func (s *schedule) advance(at time.Duration) {
	gap := min(max(2*s.gap.Load(), int64(minSurveyGap)), int64(maxSurveyGap))
	s.gap.Store(gap)
	s.dueAt.Store(int64(at) + gap)
}

// Stranger reports whether no round trip to the node has been completed.
func (n *Node) Stranger() bool { return n.way.roundTrip.Load() == 0 }

// Distance returns the bounds of the node's round trip. They differ only if nothing is known of it or its site.
func (n *Node) Distance(at time.Duration) (least, most time.Duration) {
	own := time.Duration(n.way.roundTrip.Load())
	if n.way.certain.Load() {
		return own, own
	}
	if own == 0 {
		own = unanswered(n.way.soughtAt.Load(), at)
	}
	least, most = n.way.site.Load().guess(at)
	return max(least, own), max(most, own)
}

// unanswered returns the distance that is shown by a handshake which began at some time, or never, and has not ended.
func unanswered(began int64, at time.Duration) time.Duration {
	if waited := at - time.Duration(began); began != 0 && waited > farMargin {
		return min(waited, DialTimeout)
	}
	return 0
}

// RoundTrip returns the least that a request to the node is expected to take.
func (n *Node) RoundTrip() time.Duration { return time.Duration(n.way.roundTrip.Load()) }

// HandshakePatience returns how long a stranger's handshake is awaited before a node that may be nearer is tried.
func (n *Node) HandshakePatience() time.Duration {
	s := n.way.site.Load()
	switch {
	case s == nil:
		return strangerGap
	case s.scattered.Load():
		return time.Duration(s.nearest.Load()) + strangerGap
	}
	return time.Duration(s.nearest.Load()) + farMargin
}

// seek notes that the node is being asked for something.
func (n *Node) seek() {
	if n.Stranger() && n.way.soughtAt.CompareAndSwap(0, int64(Now())) {
		n.way.site.Load().note(n)
	}
}

// Connected implements http1.Observer.
func (n *Node) Connected(took time.Duration) {
	if n.Stranger() {
		n.way.roundTrip.Store(int64(max(took, 1)))
		n.way.certain.Store(took > farMargin)
		n.way.site.Load().note(n)
	}
}

// Replied implements http1.Observer.
func (n *Node) Replied(took time.Duration) {
	w, known := &n.way, cmp.Or(n.RoundTrip(), took)
	if took > known+farMargin {
		if w.slowRun.Add(1) >= slowReplies || !w.certain.Load() {
			n.startSurvey(&w.surveys, Now())
		}
		return
	}
	if w.slowRun.Load() != 0 {
		w.slowRun.Store(0)
	}
	if took < known || !w.certain.Load() {
		n.settle(min(took, known))
	}
}

func (n *Node) settle(roundTrip time.Duration) {
	n.way.roundTrip.Store(int64(max(roundTrip, 1)))
	n.way.certain.Store(true)
	n.way.site.Load().note(n)
}

// Recheck now and then measures a node that reads pass over, since they would never show that it has come nearer.
func (n *Node) Recheck(at time.Duration) {
	surveys := &n.way.surveys
	if s := n.way.site.Load(); s != nil && n.way.soughtAt.Load() == 0 {
		surveys = &s.surveys // It stands for all the strangers there.
	}
	if d := n.directory; d != nil && int64(at) >= d.recheckAt.Load() && n.startSurvey(surveys, at) {
		d.recheckAt.Store(int64(at + recheckGap))
	}
}

// startSurvey reports whether one was due, and the client had room for it.
func (n *Node) startSurvey(surveys *schedule, at time.Duration) bool {
	d := n.directory
	if n.IsFront() || !surveys.due(at) || d.surveys.Load() >= maxSurveys {
		return false
	}
	surveys.advance(at)
	d.surveys.Add(1)
	go func() {
		defer d.surveys.Add(-1)
		n.survey()
	}()
	return true
}

func (n *Node) survey() {
	least, most := DialTimeout, time.Duration(0)
	for i := range surveyRequests {
		if i > 0 {
			time.Sleep(surveyPause)
		}
		began := time.Now()
		request := http1.Request{Target: []byte(httpwire.PathLive), Deadline: began.Add(DialTimeout)}
		_, err := n.host.Do(context.Background(), &request)
		took := time.Since(began)
		if least, most = min(least, took), max(most, took); err != nil || least <= n.RoundTrip()+farMargin {
			return // Replied has seen to a quick one.
		}
	}
	if steadyPart*(most-least) > least-n.RoundTrip() {
		return
	}
	n.settle(least)
	// It may have been a stall after all, so the next survey comes soon.
	n.way.surveys.gap.Store(0)
	n.way.surveys.advance(Now())
}

// SortByDistance puts the nearest nodes first, in the order that they had, and returns how many those are.
// The others follow by distance. Nodes that are shunned or not ready do not decide what counts as near.
func SortByDistance(nodes []*Node, at time.Duration) (near int) {
	return SortHoldersByDistance(nodes, at, (*Node).Copying)
}

// SortHoldersByDistance is SortByDistance for a caller who knows better which are not ready.
func SortHoldersByDistance(nodes []*Node, at time.Duration, copying func(*Node) bool) (near int) {
	limit := DialTimeout
	for _, n := range nodes {
		if _, most := n.Distance(at); most < limit && !n.shunnedAt(at) && !copying(n) {
			limit = most
		}
	}
	limit += max(NearSlack, limit/8)
	excess := func(n *Node) time.Duration {
		least, _ := n.Distance(at)
		return max(0, least-limit)
	}
	for _, n := range nodes {
		if excess(n) == 0 {
			near++
		}
	}
	if near < len(nodes) {
		slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(excess(a), excess(b)) })
	}
	return near
}

// FirstToConnect returns whichever of the first few nodes accepts a connection first, or nil if none does.
func FirstToConnect(ctx context.Context, nodes []*Node) *Node {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes = nodes[:min(len(nodes), maxRivals)]
	ended := make(chan *Node, len(nodes))
	for i, n := range nodes {
		defer time.AfterFunc(time.Duration(i)*strangerGap, func() {
			if n.seek(); n.host.Connect(ctx) != nil {
				n = nil
			}
			ended <- n
		}).Stop()
	}
	for range nodes {
		if n := <-ended; n != nil {
			return n
		}
	}
	return nil
}
