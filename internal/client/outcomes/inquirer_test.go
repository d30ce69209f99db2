package outcomes

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

// A round of inquiries that no node can answer takes up to 24 s.
func TestKnownACaseEndsOnTimeThoughItIsBeingAskedFor(t *testing.T) {
	c := &Case[int]{
		Request: verify.Request{Deadline: 1}, Keys: [][]byte{{1}}, Conditional: []bool{false}, Verdicts: make([]verify.Verdict, 1),
		busy: 1, provableAt: remote.Now() - 2*provingTime,
	}
	q := &Inquirer[int]{cases: []*Case[int]{c}, Abandoned: func(int) bool { return false }}
	var shown error
	if _, ended, _, _ := q.look(Date{Fresh: true}); len(ended) == 0 {
		shown = errors.New("a case goes on after twice its time")
	}
	known.Bug(t, "retry-outlasts-the-bound", shown)
}
