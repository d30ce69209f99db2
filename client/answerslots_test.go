package client

import (
	"testing"
	"time"
)

func TestAnswersAreSpreadOnlyOverManyStreams(t *testing.T) {
	var s slots
	var releases []func()
	streams := map[time.Duration]int{}
	for range 3000 {
		delay, release := s.take()
		streams[delay]++
		releases = append(releases, release)
	}
	for delay, got := range streams {
		if got > 50 || delay >= maxAnswerDelay {
			t.Errorf("%d streams are answered after %v", got, delay)
		}
	}
	for _, release := range releases[:2000] {
		release()
	}
	if got, _ := s.take(); got != 0 {
		t.Errorf("a stream got a delay of %v while the first slots were free", got)
	}
}
