package archivist

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file chooses whom to ask.

const (
	// A peer that has not answered in callPatience is left for the next. When it is asked last, it gets longer.
	callPatience = 2 * time.Second
	// avoidFor is how long a peer that failed is asked last.
	avoidFor = 30 * time.Second
)

var (
	// errBadReply means that a peer's reply failed its check.
	errBadReply = errors.New("the reply does not fit the root")
	errSilent   = fmt.Errorf("no answer within %v", callPatience)
)

type peers struct {
	// silent has those failures that say nothing of what the peer has.
	failed, silent lastTimes
	// slow has those of the silent ones that took all of callPatience.
	slow lastTimes
}

// lastTimes has when something last happened to each peer.
type lastTimes struct {
	mu sync.Mutex
	at map[wire.Peer]time.Time
}

func (l *lastTimes) note(peer wire.Peer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.at == nil {
		l.at = map[wire.Peer]time.Time{}
	}
	l.at[peer] = time.Now()
}

// since returns the peer's time, or zero if that is before then.
func (l *lastTimes) since(peer wire.Peer, then time.Time) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at := l.at[peer]; !at.Before(then) {
		return at
	}
	return time.Time{}
}

func (p *peers) avoided(peer wire.Peer) (since time.Time) {
	return p.failed.since(peer, time.Now().Add(-avoidFor))
}

// inTurn returns all in the order in which to ask them: those that have failed lately come last, as they failed.
func (p *peers) inTurn(all []wire.Peer) []wire.Peer {
	since := make(map[wire.Peer]time.Time, len(all))
	for _, peer := range all {
		since[peer] = p.avoided(peer)
	}
	return slices.SortedStableFunc(slices.Values(all), func(a, b wire.Peer) int { return since[a].Compare(since[b]) })
}

// ask puts a request to a peer, or to this archive itself.
func ask[T wire.Message](a *Archive, to wire.Peer, request wire.Message) (T, error) {
	if to == a.cfg.Self {
		return wire.As[T](a.Answer(request))
	}
	return askWithin[T](a, to, request, a.peers.avoided(to).IsZero())
}

func askWithin[T wire.Message](a *Archive, to wire.Peer, request wire.Message, impatient bool) (none T, _ error) {
	var reply T
	var err error
	call := func() { reply, err = wire.As[T](a.cfg.Call(to, request)) }
	if !impatient {
		call()
	} else if !wait.Within(callPatience, call) {
		a.peers.silent.note(to)
		a.peers.slow.note(to)
		return none, errSilent
	}
	if failure, refused := errors.AsType[*wire.Failure](err); err != nil && (!refused || failure.Code == wire.Waiting) {
		a.peers.silent.note(to)
	}
	return reply, err
}

// An unsupplied says why each peer failed.
type unsupplied []error

func (u unsupplied) Error() string {
	if len(u) == 0 {
		return "nobody is known to have it"
	}
	return fmt.Sprint([]error(u))
}

// firstOf calls try for one peer after another until it succeeds. If none does, the error is an unsupplied.
// A peer that refuses is only behind or without the thing, and is not avoided for that.
func (a *Archive) firstOf(all []wire.Peer, try func(wire.Peer) error) error {
	var failures unsupplied
	for _, peer := range a.peers.inTurn(all) {
		err := try(peer)
		if own, ok := errors.AsType[ownError](err); ok || err == nil {
			return own.orNil()
		}
		if errors.Is(err, errBadReply) {
			a.badReplies.Add(1)
		}
		if _, refused := errors.AsType[*wire.Failure](err); !refused {
			a.peers.failed.note(peer)
		}
		failures = append(failures, fmt.Errorf("%v: %w", peer, err))
	}
	return failures
}

// An ownError is one that no other peer would spare this archive.
type ownError struct{ error }

func (e ownError) Unwrap() error { return e.error }

func (e ownError) orNil() error {
	if e.error == nil {
		return nil
	}
	return e
}

// own marks err, which may be nil, as an ownError.
func own(err error) error { return ownError{err}.orNil() }

// refusals returns how many peers refused with a code, and how many failed in all, if err is an unsupplied.
func refusals(err error, code wire.FailureCode) (with, all int) {
	failures, _ := errors.AsType[unsupplied](err)
	for _, e := range failures {
		if failure, ok := errors.AsType[*wire.Failure](e); ok && failure.Code == code {
			with++
		}
	}
	return with, len(failures)
}

// noneHolds reports whether every peer that was asked said that it lacks the thing.
func noneHolds(err error) bool {
	with, all := refusals(err, wire.NotHeld)
	return all > 0 && with == all
}

func someSaid(err error, code wire.FailureCode) bool {
	with, _ := refusals(err, code)
	return with > 0
}

// someAreDamaged reports whether some peer has the thing, and has not given it whole.
func someAreDamaged(err error) bool {
	return someSaid(err, wire.Unavailable) || someSaid(err, wire.Waiting) || someLied(err)
}

// someLied reports whether some peer's reply failed its check.
func someLied(err error) bool {
	failures, _ := errors.AsType[unsupplied](err)
	return errors.Is(errors.Join(failures...), errBadReply)
}

// askSealers returns the first reply that passes accept. Archives start with different sealers. One that says that
// an epoch is too old is believed, since the window never moves back.
func askSealers[T wire.Message](a *Archive, request wire.Message, accept func(T) error) error {
	var all []wire.Peer
	for _, seat := range a.cfg.Sealers() {
		all = append(all, seat.ID)
	}
	first := a.cfg.Self.Number() % len(all)
	var final error
	err := a.firstOf(slices.Concat(all[first:], all[:first]), func(sealer wire.Peer) error {
		reply, err := ask[T](a, sealer, request)
		if failure, ok := errors.AsType[*wire.Failure](err); ok && (failure.Code == wire.TooOld || failure.Code == wire.TooNew && a.mayBeUnsealed(request)) {
			final = unsupplied{err}
			return nil
		} else if err != nil {
			return err
		}
		return accept(reply)
	})
	if err == nil {
		return final
	}
	return err
}

// mayBeUnsealed reports whether the request is the follower's poll for the next epoch, which would otherwise wait for every
// sealer that is down. A sealer that stays behind is found out by the reports, which go to each in turn.
func (a *Archive) mayBeUnsealed(request wire.Message) bool {
	r, ok := request.(*wire.CutsRequest)
	return ok && r.Epoch > a.directory.Load().Epoch
}
