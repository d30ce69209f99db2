package client

import (
	"errors"
	"maps"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file chooses the one error of a read that many nodes have failed.

// A failed is how one node failed a read.
type failed struct {
	err   error   // the most telling, if it was asked in several rounds
	named []*node // that it referred to
}

// leastTelling is the rank from which a failure says something about the question, and not only about the node.
const leastTelling = 2

// telling ranks failures by how much they tell the caller.
func telling(err error) int {
	switch code := codeOf(err); {
	case errors.Is(err, ErrBadProof):
		return 4
	case errors.Is(err, ErrStale), errors.Is(err, ErrNotWitnessed), code == httpwire.OutsideWindow, code == httpwire.FutureEpoch, code == httpwire.BadInput:
		return 3
	case code == httpwire.NotHeld:
		return 1
	case code != "":
		return leastTelling
	}
	return 0
}

// mayPass reports whether a read failed only because nodes were away, busy or not ready.
func mayPass(err error) bool {
	code := codeOf(err)
	return telling(err) == 0 && !errors.Is(err, ErrClosed) || code == httpwire.Recovering || code == httpwire.Overloaded || code == httpwire.Unavailable
}

// isBehind reports whether a node failed only because it has yet to reach an epoch.
func isBehind(err error) bool {
	code := codeOf(err)
	return code == httpwire.FutureEpoch || code == httpwire.Stale || code == httpwire.Recovering
}

// failure returns the one error of the ask so far. If the caller has a way around what the
// other nodes say, those that are behind have no more say than dead ones: they may stay behind for good.
func (s *asking[T]) failure() error {
	if s.slowerWay != nil || s.ofWatch {
		others := maps.Clone(s.failures)
		maps.DeleteFunc(others, func(_ *node, f failed) bool { return isBehind(f.err) })
		if err := commonFailure(others); s.slowerWay != nil && s.slowerWay(err) || errors.Is(err, ErrOutsideWindow) {
			return err
		}
	}
	return commonFailure(s.failures)
}

// commonFailure returns the failure that most nodes had, or nil. So one liar neither hides the
// true refusal of the others behind a bad proof, nor their bad proofs behind a refusal. Among equals it is
// the most telling, except that a refusal, which may be true, goes before a bad proof.
func commonFailure(failures map[*node]failed) (chosen error) {
	type kind struct {
		rank int
		code httpwire.Code
	}
	counts := map[kind]int{}
	var best kind
	for _, f := range failures {
		k := kind{telling(f.err), codeOf(f.err)}
		if k.rank >= leastTelling {
			if errors.Is(f.err, ErrBadProof) {
				k.rank = leastTelling - 1
			}
			counts[k]++
		}
		if chosen == nil || counts[k] > counts[best] || counts[k] == counts[best] && k.rank > best.rank {
			chosen, best = f.err, k
		}
	}
	return chosen
}
