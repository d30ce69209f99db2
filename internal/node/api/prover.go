package api

import (
	"context"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/verify"
)

// A Prover is what the routes that serve proofs and roots rest on. reads.Service documents the methods.
type Prover interface {
	RegistryKey() *verify.RegistryKey
	Newest() reads.Newest
	Address(p wire.Peer) (httpwire.Node, bool)

	Await(ctx context.Context, key []byte, named httpwire.Optional, minEpoch uint64) (uint64, error)
	Root(epoch uint64) (*reads.Root, error)
	Consistency(oldSize, newSize uint64) ([]tlog.Hash, error)
	Statements() *statements.Holder
	StepsBack() (*wire.StepsBack, error)

	AtHand(epoch uint64, key []byte) bool
	Key(dst []byte, epoch uint64, key []byte) (proving.Found, error)
	Keys(dst []byte, lookups []proving.Lookup, admit func(bytes int) error) []byte
	Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error)
	Diff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error)

	Commitments(epoch uint64) ([]httpwire.ShardCommitment, error)
	Shard(dst []byte, epoch uint64, shard uint32) ([]byte, error)
	Changes(dst []byte, since, epoch uint64, shard uint32) ([]byte, error)
	Pages(epoch uint64, shard uint32, start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, err error)
}
