package crosscheck_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/crosscheck"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/ledger/ledgertest"
	"github.com/shardroot/shardroot/internal/sys/machine/machinetest"
)

// checker returns one for a sealer whose log has lately made the epochs in recent, and whose chronicle is empty.
func checker(r *ledgertest.Registry, recent map[uint64]*ledger.Head) (*crosscheck.Checker, *machinetest.Env) {
	env := &machinetest.Env{Time: time.Second}
	return crosscheck.New(env, crosscheck.Config{
		Key:    r.NewestKey,
		Recent: func(epoch uint64) *ledger.Head { return recent[epoch] },
		Stored: func(uint64) (wire.LoggedRoot, error) { return wire.LoggedRoot{}, chronicle.ErrMissing },
	}), env
}

func TestOnlyAGoodRootBeyondTheLogStopsALeaderAndNeverAFollower(t *testing.T) {
	r := ledgertest.New(t)
	c, env := checker(r, nil)
	good := r.SignedRoot(t, &r.Seal().Head)
	for i := range good {
		forged := slices.Clone(good)
		forged[i] ^= 1
		c.Take(forged)
		env.Run()
	}
	if c.Beyond(0) {
		t.Fatal("a forged root bars the log")
	}
	c.Take(good)
	if env.Run(); !c.Beyond(0) || c.Beyond(1) || c.Tick(0, false) == nil {
		t.Fatal("a good root does not bar just the log that lacks it, with a warning to the others")
	}
	for _, leading := range []bool{false, true} {
		for range 2 {
			env.Time += time.Minute
			c.Tick(0, leading)
		}
		if errors.Is(env.Failure, crosscheck.ErrHistoryLost) != leading {
			t.Errorf("leading: %v, and it ends with %v", leading, env.Failure)
		}
	}
}

func TestASealerStopsOnceItsLogGivesAShownEpochAnotherRoot(t *testing.T) {
	r, recent := ledgertest.New(t), map[uint64]*ledger.Head{}
	c, env := checker(r, recent)
	head := r.Seal().Head
	c.Take(r.SignedRoot(t, &head))
	env.Run()
	recent[1] = &head
	if c.Tick(1, false); env.Failure != nil {
		t.Fatalf("the same root ends it with %v", env.Failure)
	}
	head.UnixMilli++
	if c.Tick(1, false); !errors.Is(env.Failure, crosscheck.ErrHistoryLost) {
		t.Errorf("another root ends it with %v", env.Failure)
	}
}
