package client

import (
	"slices"
	"testing"
	"testing/synctest"
)

// A stream that waited for its turn stopped reading, was ended as silent, and held its lane's writes until the turn came.
func TestNoStreamWaitsWhileAnothersAnswersAreSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const streams = 3 * manyAnswers
		var groups []int
		stalled := make(chan struct{})
		s := &settler{free: 1, settle: func(answers []answer) {
			<-stalled
			groups = append(groups, len(answers))
		}}
		one := answer{writes: []*pending{nil}}
		go s.add(one)
		synctest.Wait()
		for range streams {
			s.add(one)
		}
		close(stalled)
		synctest.Wait()
		if want := []int{1, manyAnswers, manyAnswers, manyAnswers}; !slices.Equal(groups, want) {
			t.Errorf("they were settled in groups of %v, want %v", groups, want)
		}
		if s.add(one); len(groups) != 5 {
			t.Error("with no backlog, an answer was not settled at once")
		}
	})
}
