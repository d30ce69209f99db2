package client

import (
	"context"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// Consistency returns the proof that the root log of newSize extends that of oldSize,
// for someone else to check. It has been checked against the log that the client follows.
func (c *Client) Consistency(ctx context.Context, oldSize, newSize uint64) (proof []tlog.Hash, err error) {
	if oldSize == 0 || oldSize > newSize {
		return nil, fmt.Errorf("no proof leads from a root log of size %d to one of size %d", oldSize, newSize)
	}
	var ends [2]verify.Checkpoint
	var patience asking.Patience
	for i, size := range []uint64{oldSize, newSize} {
		r := read{client: c, epoch: httpwire.Some(size - 1), patience: &patience}
		s, err := r.signedRoot(ctx)
		if err != nil {
			return nil, err
		}
		ends[i] = endingWith(s)
	}
	err = asking.Ask[httpwire.Consistency]{
		Pace: c.asker.RootPace, Sealed: true, Patience: &patience,
		Nodes: func(int) []*remote.Node { return c.router.AnyNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*httpwire.Consistency, error) {
			return remote.FetchBinary[httpwire.Consistency](ctx, n, httpwire.PathConsistency, httpwire.Query{OldSize: oldSize, NewSize: newSize}, nil)
		},
		Accept: func(_ context.Context, n *remote.Node, reply *httpwire.Consistency) error {
			if err := verify.CheckConsistency(ends[0], ends[1], reply.Proof); err != nil {
				return remote.BadProof(n, err)
			}
			proof = reply.Proof
			return nil
		},
	}.Run(ctx, c.asker)
	return proof, err
}

// endingWith returns the checkpoint of the log that ends with the header of s, which has been
// checked. The siblings to the left of a leaf's path cover all the leaves before it.
func endingWith(s *verify.SignedRoot) verify.Checkpoint {
	hash, at, last := tlog.RecordHash(s.Leaf()), s.Epoch, s.Checkpoint.Size-1
	for _, sibling := range s.Inclusion {
		for at == last && at%2 == 0 && at > 0 { // The last node of a level may have no sibling.
			at, last = at/2, last/2
		}
		if at%2 == 1 {
			hash = tlog.NodeHash(sibling, hash)
		}
		at, last = at/2, last/2
	}
	return verify.Checkpoint{Size: s.Epoch + 1, Hash: hash}
}
