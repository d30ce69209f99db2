package reads_test

import (
	"testing"

	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

func TestSlotsThatWereOpenedAheadServeTheSealedState(t *testing.T) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	c.Seal(put("a", "1"))
	n := c.Nodes[0]
	heatUp(t, n, "a")
	n.Deaf = true
	epoch := c.Seal(put("a", "2"), put("z", "2"))
	notice, versions := c.Notice(n)
	n.Reads.OpenAhead(versions[0], notice.Shards[0].Data)()
	if err := n.Reads.Publish(notice, versions); err != nil {
		t.Fatal(err)
	}
	before := n.Reads.Counts().OpeningMisses
	if wantRead(t, c, n, epoch, "a", "2"); n.Reads.Counts().OpeningMisses > before {
		t.Error("the reader opened the slot again")
	}
}
