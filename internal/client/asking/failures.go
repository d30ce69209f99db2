package asking

import (
	"errors"
	"maps"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// This file chooses the one error of a read that many nodes have failed.

// leastTelling is the rank from which a failure says something about the question, and not only about the node.
const leastTelling = 2

// telling ranks failures by how much they tell the caller.
func telling(err error) int {
	switch code := remote.CodeOf(err); {
	case errors.Is(err, remote.ErrBadProof):
		return 4
	case errors.Is(err, remote.ErrStale), errors.Is(err, remote.ErrNotWitnessed), code == httpwire.OutsideWindow, code == httpwire.FutureEpoch, code == httpwire.BadInput, code == httpwire.WrongRegistry:
		return 3
	case code == httpwire.NotHeld:
		return 1
	case code != "":
		return leastTelling
	}
	return 0
}

// MayPass reports whether a read failed only because nodes were away, busy or not ready.
func MayPass(err error) bool {
	code := remote.CodeOf(err)
	return telling(err) == 0 && !errors.Is(err, remote.ErrClosed) || code == httpwire.Recovering || code == httpwire.Overloaded || code == httpwire.Unavailable
}

// LacksEpoch reports whether err says that an epoch is not to be had.
func LacksEpoch(err error) bool {
	code := remote.CodeOf(err)
	return code == httpwire.OutsideWindow || code == httpwire.NotHeld
}

// isBehind reports whether a node failed only because it has yet to reach an epoch.
func isBehind(err error) bool {
	code := remote.CodeOf(err)
	return code == httpwire.FutureEpoch || code == httpwire.Stale || code == httpwire.Recovering
}

// failure returns the one error of the ask so far. If the caller has a way around what the
// other nodes say, those that are behind have no more say than dead ones: they may stay behind for good.
func (s *asking[T]) failure() error {
	if s.SlowerWay != nil || s.OfWatch {
		others := maps.Clone(s.failures)
		maps.DeleteFunc(others, func(_ *remote.Node, err error) bool { return isBehind(err) })
		if err := CommonFailure(others); s.SlowerWay != nil && s.SlowerWay(err) || errors.Is(err, remote.ErrOutsideWindow) {
			return err
		}
	}
	return CommonFailure(s.failures)
}

// CommonFailure returns the failure that most nodes had, or nil. So one liar neither hides the
// true refusal of the others behind a bad proof, nor their bad proofs behind a refusal. Among equals it is
// the most telling, except that a refusal, which may be true, goes before a bad proof.
func CommonFailure(failures map[*remote.Node]error) (chosen error) {
	type kind struct {
		rank int
		code httpwire.Code
	}
	counts := map[kind]int{}
	var best kind
	for _, err := range failures {
		k := kind{telling(err), remote.CodeOf(err)}
		if k.rank >= leastTelling {
			if errors.Is(err, remote.ErrBadProof) {
				k.rank = leastTelling - 1
			}
			counts[k]++
		}
		if chosen == nil || counts[k] > counts[best] || counts[k] == counts[best] && k.rank > best.rank {
			chosen, best = err, k
		}
	}
	return chosen
}
