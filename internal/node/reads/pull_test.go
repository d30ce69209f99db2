package reads_test

import (
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// An archive gives up a cut that every holder denies, so a member whose store is merely behind must not deny one.
func TestAMemberDoesNotDenyACutThatItsStoreHasYetToReach(t *testing.T) {
	c := readstest.New(t, readstest.Options{Shape: committest.Small()})
	c.Seal(readstest.Put("a", "1"))
	member, stranger := c.Nodes[0], c.Nodes[3]
	storedSeq, _ := member.Store.StoredSeq(0)
	check := func(what string, n *readstest.Node, seq uint64, want wire.FailureCode) {
		_, err := n.Reads.Pull(&wire.PagesRequest{Pull: wire.Pull{Cut: wire.Mark{Seq: seq, Epoch: 0}}})
		if failure, ok := errors.AsType[*wire.Failure](err); !ok || failure.Code != want {
			t.Errorf("%s: got %v, want the code %v", what, err, want)
		}
	}
	check("a later batch than it has stored", member, storedSeq+1, wire.TooNew)
	check("a node that does not hold the shard", stranger, storedSeq, wire.NotHeld)
	c.Seal(readstest.Put("a", "2"))
	member.Store.Prune(0, 2, nil)
	check("a batch that it has passed and lacks", member, storedSeq, wire.NotHeld)
	if err := member.Store.Drop(0); err != nil {
		t.Fatal(err)
	}
	check("a shard that is still in its WAL", member, storedSeq, wire.TooNew)
}
