package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// The program is built with cgo here wherever go install would do that.
func TestEveryThreadHasRelaxedTimers(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Archives = 3, 1, 1 })
	for _, p := range c.Processes() {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID))
		Check(t, err)
		for _, thread := range threads {
			slack, err := os.ReadFile(filepath.Join("/proc", thread.Name(), "timerslack_ns"))
			if errors.Is(err, os.ErrPermission) {
				Lacks(t, "the right to read another process's timer slack", err)
			} else if err == nil && string(slack) != "1000000\n" { // A thread may have ended.
				t.Errorf("thread %s of %s has a slack of %q ns", thread.Name(), p.Name, slack)
			}
		}
	}
}
