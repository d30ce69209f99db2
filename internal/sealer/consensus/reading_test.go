package consensus

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

func TestAShortageEndsTheStartAndABadSectorMakesALearner(t *testing.T) {
	mem := vfs.NewMem()
	if err := durable.WriteFile(mem, "log", []byte("any")); err != nil {
		t.Fatal(err)
	}
	for cause, fatal := range map[error]bool{syscall.EIO: false, syscall.EMFILE: true} {
		g := new(Group)
		g.path, g.disk = "log", errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead {
				return cause
			}
			return nil
		}))
		if r, err := g.read(); errors.Is(err, cause) != fatal || !fatal && (err != nil || !r.facts.Learner || !errors.Is(r.flaw, cause)) {
			t.Errorf("%v: got %+v, %v", cause, r, err)
		}
	}
}
