package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
)

const (
	neverHadARoot = "the operator's word that this registry has never had a root"
	hasHadRoots   = "this registry has had roots"
)

// refusesToStart requires that ready comes to give a reason for which a machine's sealers wait.
func refusesToStart(t *testing.T, folder, reason string) {
	t.Helper()
	Eventually(t, func() error {
		if out := Run(t, "", "ready", folder, "--timeout=1s").want(t, 1, ""); !strings.Contains(out.Stderr, reason) {
			return errors.New(out.Stderr)
		}
		return nil
	})
}

func TestNoStepOfTheManualStartsASecondLog(t *testing.T) {
	t.Parallel()
	const operations, loseEveryDisk = "operations.md", "for host in $hosts; do ssh $host 'systemctl stop shardroot && rm -r /var/lib/shardroot'; done"
	m := newManual(t)
	machine := filepath.Join(m.dir, "127.0.0.1", "shardroot")
	m.follow(operations, "shardroot init")
	m.run("cp -a reg unused")
	m.follow(operations, "systemctl enable")

	// The steps of the first start, from the folders beside which status has run.
	m.run(loseEveryDisk)
	start, _, _ := strings.Cut(shellBlock(t, operations, "systemctl enable"), "for host in $hosts; do ssh $host shardroot ready")
	m.run(start)
	refusesToStart(t, machine, hasHadRoots)
	wantFailure(t, exitRefused, "has had a root", "first-start", machine)

	// The steps for a lost disk, from a copy that was made before the first start.
	m.run(loseEveryDisk + "; rm -r reg; mv unused reg")
	m.sendEveryFolderAgain()
	refusesToStart(t, machine, neverHadARoot)
}

func TestAFirstStartLongAfterInitWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	for _, folder := range s.folders {
		rights, err := filepath.Glob(filepath.Join(folder, "sealer-*", registry.FirstStartFile))
		Check(t, err)
		Check(t, os.WriteFile(rights[0], []byte(time.Now().Add(-time.Minute).Format(time.RFC3339)), 0o644))
		Spawn(t, "serve", folder)
	}
	refusesToStart(t, s.folders[0], neverHadARoot)
	for _, folder := range s.folders[:2] {
		Run(t, "", "first-start", folder).want(t, 0, "may start")
	}
	awaitMachines(t, s.folders...)
	wantFailure(t, exitRefused, "has had a root", "first-start", s.folders[2])
}

func TestDevSaysThatItWaitsBesideAnEmptiedNodeAndTakesTheWord(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, processes := startDev(t, dir, "--port=0", "--shards=4", "--slots=16", "--nodes=3", "--epoch-interval="+EpochInterval.String())
	stop := func() {
		Check(t, dev.Process.Signal(syscall.SIGTERM))
		Check(t, dev.Wait())
	}
	stop()
	Check(t, os.RemoveAll(processes[0].DataDir))
	dev, output := background(t, "sh", "-c", `exec "$0" dev --dir "$1" 2>&1`, Binary(t), dir)
	if line, err := output.ReadString('\n'); !strings.Contains(line, "the marks of node-1 are gone") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	stop()
	startDev(t, dir, "--lost=node-1")
}
