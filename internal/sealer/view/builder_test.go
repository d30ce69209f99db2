package view_test

import (
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sealer/view"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// signedUpTo has the signatures of the epochs up to one.
type signedUpTo uint64

func (s signedUpTo) SignedRoot(uint64) []byte { return []byte("signed") }
func (s signedUpTo) Statement(epoch uint64) (signing.Statement, bool) {
	return signing.Statement{}, epoch <= uint64(s)
}

func first(*ledger.State) []uint32 { return []uint32{0} }

func TestAnEpochIsShownOnceAndOnlyWhenBuiltAndSigned(t *testing.T) {
	r, env := ledgertest.New(t), new(machinetest.Env)
	b := view.NewBuilder(env, r.Setup.Params, r.Setup.Manifest.DeedKeys)
	b.Sealed(r.Seal(), false)
	b.Build(first, func(*ledger.State) {})
	b.Sealed(r.Seal(), false)
	b.Sealed(r.Seal(), true)
	if env.Run(); b.Show(signedUpTo(3)) != nil {
		t.Fatal("a start shows an epoch that is not its newest")
	}
	b.Build(first, func(*ledger.State) {})
	if env.Run(); b.Show(signedUpTo(2)) != nil {
		t.Fatal("it shows an epoch that is not signed")
	}
	e := b.Show(signedUpTo(3))
	if e == nil || e.State.Epoch != 3 || !e.Interim || b.Show(signedUpTo(3)) != nil || b.Shown() != e {
		t.Fatalf("it shows %+v, want the interim epoch 3, once", e)
	}
	if got, want := e.Open(env, []uint32{1, 0})[:2], e.Top.Open([]uint32{0, 1}); !reflect.DeepEqual(got, want) {
		t.Error("the openings made ahead and those made later are not the top's own")
	}
}

func TestShardsThatDoNotAddUpToTheRootEndTheSealer(t *testing.T) {
	r, env := ledgertest.New(t), new(machinetest.Env)
	b, state := view.NewBuilder(env, r.Setup.Params, r.Setup.Manifest.DeedKeys), r.Seal()
	state.Sum = r.Commitments[0].Data
	b.Sealed(state, false)
	b.Build(first, func(*ledger.State) { t.Error("the epoch counts as built") })
	if env.Run(); env.Failure == nil {
		t.Error("the sealer goes on")
	}
}

func TestAForeseenEpochIsBuiltAtOnceAndShownOnlyIfItIsTheOneSealed(t *testing.T) {
	r, env := ledgertest.New(t), new(machinetest.Env)
	b := view.NewBuilder(env, r.Setup.Params, r.Setup.Manifest.DeedKeys)
	build := func() {
		b.Build(first, func(*ledger.State) {})
		env.Run()
	}
	b.Sealed(r.Seal(), false)
	build()
	b.Show(signedUpTo(9))

	foreseen := r.Seal()
	b.Foresee(foreseen, true)
	if build(); b.Show(signedUpTo(9)) != nil {
		t.Fatal("it shows an epoch that is not committed")
	}
	b.Sealed(foreseen, true)
	if e := b.Show(signedUpTo(9)); e == nil || e.State != foreseen || !e.Interim {
		t.Fatalf("it shows %+v, want the foreseen epoch without another job", e)
	}

	sealed := r.Seal()
	b.Foresee(new(*sealed), false)
	b.Build(first, func(*ledger.State) {})
	b.Sealed(sealed, false)
	if env.Run(); b.Show(signedUpTo(9)) != nil {
		t.Fatal("it shows the state of an entry that was replaced")
	}
	if build(); b.Show(signedUpTo(9)).State != sealed {
		t.Error("it does not show the sealed epoch")
	}
}
