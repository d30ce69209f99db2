// Package committest makes small opening keys in memory, for tests.
package committest

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
)

// Small returns a shape of 12 shard numbers with 64 slots each.
func Small() scheme.Shape { return scheme.Shape{Top: []int{3, 4}, Lower: []int{4, 4, 4}} }

// A Setup is a whole opening key. Tests share it, and must not change it.
type Setup struct {
	Params       scheme.Params
	VerifyingKey scheme.VerifyingKey
	Manifest     *setup.Manifest
	Folder       *setup.Folder
	Checker      *commitment.Checker
}

var setups sync.Map // of func() (*Setup, error), by shape

// New returns a Setup of the given shape, which it makes once in each process.
// Its registry id is fixed, so roots repeat from run to run. Openings do not.
func New(tb testing.TB, shape scheme.Shape) *Setup {
	tb.Helper()
	once, _ := setups.LoadOrStore(fmt.Sprint(shape), sync.OnceValues(func() (*Setup, error) {
		fs, params := vfs.NewMem(), scheme.Params{ID: sha256.Sum256([]byte("committest")), Shape: shape}
		m, err := setup.Generate(context.Background(), fs, "key", params, nil)
		if err != nil {
			return nil, err
		}
		folder := setup.NewFolder(fs, "key", m, nil)
		return &Setup{params, m.VerifyingKey, m, folder, folder.Checker()}, nil
	}))
	s, err := once.(func() (*Setup, error))()
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

// Slice returns a new Slice of a shard.
func (s *Setup) Slice(tb testing.TB, shard uint32) *commitment.Slice {
	tb.Helper()
	slice, err := s.Folder.Slice(shard)
	if err != nil {
		tb.Fatal(err)
	}
	return slice
}

// Prover returns a new Prover of a shard, with memory to spare.
func (s *Setup) Prover(tb testing.TB, shard uint32) *commitment.Prover {
	tb.Helper()
	return commitment.NewProver(s.Slice(tb, shard), commitment.NewBudget(1<<30))
}

// Top returns the top sums of a registry with no shards.
func (s *Setup) Top() *commitment.Top { return commitment.NewTop(s.Params, s.Manifest.DeedKeys) }
