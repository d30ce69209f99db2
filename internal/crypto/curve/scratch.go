package curve

import (
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A call with longTerms or more makes its workspace grow to about 10 MB. Shorter ones, which
// are all that most reads make, have workspaces of their own, so that those stay small.
const longTerms = 512

var (
	workspaces     = spare.List[workspace]{New: newFastWorkspace, Uses: 512}
	longWorkspaces = spare.List[workspace]{New: newFastWorkspace}
	longTurns      atomic.Pointer[chan struct{}]
)

func newFastWorkspace() *workspace { return newWorkspace(fastestKernel()) }

// LimitLongSums has the process make at most so many calls with many terms at once, which bounds
// their scratch memory. Others wait their turn. Zero, as at first, means no limit.
func LimitLongSums(calls int) {
	if turns := make(chan struct{}, calls); calls > 0 {
		longTurns.Store(&turns)
	} else {
		longTurns.Store(nil)
	}
}

// withWorkspace lends f a workspace for a call with so many terms in all.
func withWorkspace(terms int, f func(*workspace)) {
	list := &workspaces
	if terms >= longTerms {
		list = &longWorkspaces
		if turns := longTurns.Load(); turns != nil {
			*turns <- struct{}{}
			defer func() { <-*turns }()
		}
	}
	w := list.Get()
	f(w)
	list.Put(w)
}

// termsOf adds up the terms of some sums.
func termsOf[S any](sums []S, count func(*S) int) (terms int) {
	for i := range sums {
		terms += count(&sums[i])
	}
	return terms
}
