// Package viewtest shows epochs, for tests of the parts that are given them.
package viewtest

import (
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// signedRoot is that of an epoch without a statement.
type signedRoot []byte

func (s signedRoot) SignedRoot(uint64) []byte                   { return s }
func (s signedRoot) Statement(uint64) (signing.Statement, bool) { return signing.Statement{}, true }

// Seal applies an empty seal, and returns its epoch as a sealer shows it.
func Seal(tb testing.TB, r *ledgertest.Registry) *view.Epoch {
	tb.Helper()
	env, state := new(machinetest.Env), r.Seal()
	b := view.NewBuilder(env, r.Setup.Params, r.Setup.Manifest.DeedKeys)
	b.Sealed(state, false)
	b.Build(func(*ledger.State) []uint32 { return nil }, func(*ledger.State) {})
	if env.Run(); env.Failure != nil {
		tb.Fatal(env.Failure)
	}
	return b.Show(signedRoot(r.SignedRoot(tb, &state.Head)))
}
