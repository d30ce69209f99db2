package keeping_test

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/keeping"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

// A quietEnv has only what Open needs.
type quietEnv struct{ machine.Env }

func (quietEnv) Log() *slog.Logger { return slog.New(slog.DiscardHandler) }

// The last process was killed between the file's rename and the sync of its folder.
func TestAStatementThatANodeShowsAfterARestartOutlastsAPowerCut(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(disk vfs.FS) *statements.Holder {
		s, err := keeping.Open(quietEnv{}, disk, "data")
		check(err)
		check(s.Close())
		return s.Statements()
	}
	other, annex := vfs.NewMem(), new(verify.Annex).Bytes()
	statement := verify.Statement{Epoch: 7, Time: time.UnixMilli(1), Checkpoint: verify.Checkpoint{Size: 8}, Annex: sha256.Sum256(annex)}
	holder := open(other)
	held, err := holder.Join(&wire.Stated{Statement: (&verify.SignedStatement{Statement: statement}).Bytes(), Annex: annex})
	check(err)
	check(holder.Store(held))
	path := other.PathJoin("data", statements.FileName)
	data, err := durable.ReadFile(other, path)
	check(err)

	disk := vfs.NewCrashableMem()
	open(disk)
	check(durable.Replace(disk, path, data))
	for _, when := range []string{"the restart", "the power cut"} {
		if open(disk).Annexed() == nil {
			t.Errorf("after %s it has no statement", when)
		}
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
	}
}
