package reads_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

// forgetful returns a node that needs a sealer for all but the last of a log's 12 epochs.
func forgetful(t *testing.T) (*readstest.Cluster, *readstest.Node, []verify.Checkpoint) {
	c := readstest.New(t, readstest.Options{Nodes: 1})
	n := c.Nodes[0]
	n.Deaf = true
	log := sealLog(c, n, sealLog(c, n, nil, 0), 10)
	n.Deaf = false
	restart(c, n)
	notice, _ := c.Notice(n)
	return c, n, append(log, must(verify.ParseSignedRoot(notice.SignedRoot)).Checkpoint)
}

func changing[T wire.Message](change func(T)) func(_, reply wire.Message) (wire.Message, error) {
	return func(_, reply wire.Message) (wire.Message, error) {
		if r, ok := reply.(T); ok {
			change(r)
		}
		return reply, nil
	}
}

func changingRoots(change func(*verify.SignedRoot)) func(_, reply wire.Message) (wire.Message, error) {
	changed := func(data []byte) []byte {
		signed := must(verify.ParseSignedRoot(data))
		change(signed)
		return signed.Bytes()
	}
	return func(_, reply wire.Message) (wire.Message, error) {
		switch r := reply.(type) {
		case *wire.RootReply:
			r.SignedRoot = changed(r.SignedRoot)
		case *wire.EpochReply:
			r.SignedRoot = changed(r.SignedRoot)
		}
		return reply, nil
	}
}

func TestNothingFalseFromASealerIsPassedOnOrKept(t *testing.T) {
	type question func(*testing.T, *readstest.Cluster, *readstest.Node, []verify.Checkpoint) (answered bool)
	root := func(t *testing.T, c *readstest.Cluster, n *readstest.Node, _ []verify.Checkpoint) bool {
		return servesRoot(t, c, n, 3)
	}
	key := func(t *testing.T, c *readstest.Cluster, n *readstest.Node, _ []verify.Checkpoint) bool {
		err := refusal(c, n, 3, "a")
		if _, refused := errors.AsType[*httpwire.Error](err); err != nil && !refused {
			t.Errorf("got %v, want a good proof or a refusal", err)
		}
		return err == nil && servesRoot(t, c, n, 3)
	}
	consistency := func(t *testing.T, _ *readstest.Cluster, n *readstest.Node, log []verify.Checkpoint) bool {
		return consistent(t, n, log[2], log[11])
	}
	tile := func(level int) question {
		return func(t *testing.T, c *readstest.Cluster, n *readstest.Node, _ []verify.Checkpoint) bool {
			return servesTile(t, c, n, tileAt(level, 0, 5))
		}
	}
	commitments := func(_ *testing.T, _ *readstest.Cluster, n *readstest.Node, _ []verify.Checkpoint) bool {
		_, err := n.Reads.Commitments(3)
		return err == nil
	}
	cuts := func(_ *testing.T, _ *readstest.Cluster, n *readstest.Node, _ []verify.Checkpoint) bool {
		_, err := n.Reads.Cuts(3, []uint32{0, 1})
		return err == nil
	}
	opening := changing(func(r *wire.EpochReply) { r.Shards[0].TopB.Neg(&r.Shards[0].TopB) })
	signature := changingRoots(func(s *verify.SignedRoot) { s.Signatures[0].Bytes[0] ^= 1 })
	entries := func(change func([]byte) []byte) func(_, _ wire.Message) (wire.Message, error) {
		return func(request, reply wire.Message) (wire.Message, error) {
			if r, ok := request.(*wire.TileRequest); ok && r.L < 0 {
				return &wire.TileReply{Data: change(reply.(*wire.TileReply).Data)}, nil
			}
			return reply, nil
		}
	}
	for name, test := range map[string]struct {
		lie func(_, _ wire.Message) (wire.Message, error)
		ask question
	}{
		"signature":               {signature, root},
		"time":                    {changingRoots(func(s *verify.SignedRoot) { s.Time = s.Time.AddDate(1, 0, 0) }), root},
		"signature with a cut":    {signature, key},
		"opening of a cut":        {opening, key},
		"opening of a missed cut": {opening, cuts},
		"consistency":             {changing(func(r *wire.RootReply) { slices.Reverse(r.Consistency) }), consistency},
		"hash":                    {changing(func(r *wire.TileReply) { r.Data[0] ^= 1 }), tile(0)},
		"entry":                   {entries(func(data []byte) []byte { data[len(data)-1] ^= 1; return data }), tile(-1)},
		"entries cut short":       {entries(func(data []byte) []byte { return data[:len(data)-1] }), tile(-1)},
		"no entries":              {entries(func([]byte) []byte { return nil }), tile(-1)},
		"commitment":              {changing(func(r *wire.EpochReply) { r.Shards[0].Data = r.Shards[1].Data }), commitments},
		"commitment is missing":   {changing(func(r *wire.EpochReply) { r.Shards = r.Shards[1:] }), commitments},
	} {
		t.Run(name, func(t *testing.T) {
			c, n, log := forgetful(t)
			if c.TamperReply = test.lie; test.ask(t, c, n, log) {
				t.Error("the node answered")
			}
			if c.TamperReply = nil; !test.ask(t, c, n, log) {
				t.Error("the node does not answer once the sealer is honest")
			}
		})
	}
}

func TestATrueRootThatWasNotAskedForIsRefused(t *testing.T) {
	for name, sent := range map[string]struct{ epoch, last uint64 }{"another epoch": {4, 4}, "a later checkpoint": {3, 9}} {
		t.Run(name, func(t *testing.T) {
			c, n, _ := forgetful(t)
			c.TamperReply = changingRoots(func(s *verify.SignedRoot) { *s = *c.RootUnder(sent.epoch, sent.last) })
			if servesRoot(t, c, n, 3) {
				t.Error("the node answered")
			}
			if c.TamperReply = nil; !servesRoot(t, c, n, 3) {
				t.Error("the node does not answer once the sealer is honest")
			}
		})
	}
}

func TestASealersCosignaturesAreNotPassedOn(t *testing.T) {
	c, n, _ := forgetful(t)
	c.TamperReply = changingRoots(func(s *verify.SignedRoot) { s.Cosignatures = make([]verify.Cosignature, 1) })
	if !servesRoot(t, c, n, 3) {
		t.Error("the node refuses a root that is well signed")
	}
}

func TestAFalseNewestRootDoesNotMakeANodeStale(t *testing.T) {
	c, n, _ := forgetful(t)
	c.TamperReply = changingRoots(func(s *verify.SignedRoot) { s.Epoch, s.Checkpoint.Size = 1<<40, 1<<40+1 })
	n.Reads.Refresh()
	if _, err := n.Reads.Await(t.Context(), nil, httpwire.Optional{}, 0); err != nil {
		t.Error(err)
	}
}

func TestConsistencyFromAnEpochWhoseRootNoSealerHas(t *testing.T) {
	c, n, log := forgetful(t)
	c.TamperReply = func(request, reply wire.Message) (wire.Message, error) {
		if r, ok := request.(*wire.RootRequest); ok && r.Epoch == 2 {
			return nil, wire.Failf(wire.Unavailable, "its signatures are lost")
		}
		return reply, nil
	}
	if !consistent(t, n, log[2], log[11]) {
		t.Error("got no proof")
	}
}
