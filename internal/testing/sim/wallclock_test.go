package sim_test

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/node/reads"
)

func TestReadsGoOnAfterANodesClockStepsBack(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[0]
	asksASealer := func() (asked bool) {
		c.must(c.ask(p, func(s *reads.Service) error {
			before := s.Counts().SealerRequests
			_, err := s.Status()
			asked = s.Counts().SealerRequests > before
			return err
		}))
		return asked
	}
	asksASealer()
	p.Skew -= time.Hour
	if c.Run(10 * time.Second); !asksASealer() {
		t.Error("the node waits for its clock to come back before it asks a sealer again")
	}
	c.finish()
}
