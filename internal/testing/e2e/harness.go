// Package e2e tests the shardroot program as real processes. Its helpers serve
// the end-to-end tests of other packages too, whose TestMain must call Main.
package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
)

const (
	// Patience bounds every wait. It only turns a hang into a failure.
	Patience = 2 * time.Minute
	// EpochInterval is shorter than a real registry's, so that tests wait less.
	EpochInterval = 500 * time.Millisecond

	pollInterval = 50 * time.Millisecond
)

var binaryDir string

// Main runs a package's tests, and then deletes the program that they built.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "shardroot-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	if binaryDir == "" {
		return "", errors.New("TestMain must call e2e.Main")
	}
	path := filepath.Join(binaryDir, "shardroot")
	if out, err := exec.Command("go", "build", "-o", path, "github.com/shardroot/shardroot/cmd/shardroot").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return path, nil
})

// Binary returns the path of the shardroot program, built from this checkout.
// It skips the test under -short.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	path, err := build()
	Check(t, err)
	return path
}

// Check ends the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Lacks skips a test that needs something which this machine does not have. In CI it fails the test.
func Lacks(t testing.TB, what string, why any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf("this test needs %s: %v", what, why)
	}
	t.Skipf("this test needs %s: %v", what, why)
}

// Eventually waits until try succeeds.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(pollInterval) {
		err := try()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("still, after %v: %v", Patience, err)
		}
	}
}

// Output is what a command printed, and how it ended.
type Output struct {
	Stdout, Stderr string
	Code           int
}

// Run runs the program to its end with the given standard input.
func Run(t testing.TB, stdin string, args ...string) Output {
	t.Helper()
	return RunProgram(t, Binary(t), stdin, args...)
}

// RunProgram is Run for any release.
func RunProgram(t testing.TB, binary, stdin string, args ...string) Output {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil || !cmd.ProcessState.Exited() {
		t.Fatalf("shardroot %q: %v\n%s", args, err, &stderr)
	}
	return Output{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

// Spawn runs the program in the background, until stop is called or the test
// ends. If the test fails, it shows the end of what was printed.
func Spawn(t testing.TB, args ...string) (stop func()) {
	t.Helper()
	const maxShownBytes = 3000
	var output bytes.Buffer
	ctx, cancel := context.WithCancel(context.Background())
	cmd := daemon.Child(ctx, append([]string{Binary(t)}, args...), &output)
	stop = sync.OnceFunc(func() {
		cancel()
		_ = cmd.Wait() // It was told to end.
	})
	Check(t, cmd.Start())
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Logf("shardroot %q:\n%s", args, output.Bytes()[max(0, output.Len()-maxShownBytes):])
		}
	})
	return stop
}

// A Cluster is a local cluster that ends with its test.
type Cluster struct {
	*devcluster.Cluster
	Client *client.Client
}

// Start starts a small cluster on free ports, after any changes to its options.
// If the test fails, it shows the end of each process's log.
func Start(t testing.TB, changes ...func(*devcluster.Options)) *Cluster {
	t.Helper()
	options := devcluster.Options{
		Binary: Binary(t), Dir: t.TempDir(), Spec: registry.DefaultSpec(),
		Nodes: devcluster.DefaultNodes, Sealers: devcluster.DefaultSealers,
	}
	options.Spec.Shards, options.Spec.Slots, options.Spec.EpochInterval = 8, 64, EpochInterval
	for _, change := range changes {
		change(&options)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	Check(t, err)
	t.Cleanup(func() {
		if cluster.Close(); t.Failed() {
			for _, p := range cluster.Processes() {
				t.Logf("%s:\n%s", p.Name, p.LogTail())
			}
		}
	})
	return &Cluster{cluster, Open(t, cluster.ConfigPath())}
}

// Open returns a client that is closed when the test ends.
func Open(t testing.TB, configPath string) *client.Client {
	t.Helper()
	c, err := client.Open(configPath)
	Check(t, err)
	t.Cleanup(c.Close)
	return c
}

// Run runs a client command against the cluster.
func (c *Cluster) Run(t testing.TB, stdin string, args ...string) Output {
	t.Helper()
	return Run(t, stdin, append([]string{"--config", c.ConfigPath()}, args...)...)
}

// Operator returns the cluster's first operator.
func (c *Cluster) Operator(t testing.TB) *operator.Operator {
	t.Helper()
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	credential, err := os.ReadFile(filepath.Join(c.Dir, registry.OperatorFile))
	Check(t, err)
	op, err := operator.Open(t.Context(), config, credential)
	Check(t, err)
	return op
}

// Restart starts processes that have ended, and waits until the cluster is whole.
func (c *Cluster) Restart(t testing.TB, processes ...*devcluster.Process) {
	t.Helper()
	for _, p := range processes {
		Check(t, p.Start())
	}
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	Check(t, c.WaitReady(ctx))
}

// Holders returns the shard that owns key, and its nodes with the primary first.
func (c *Cluster) Holders(t testing.TB, key []byte) (shard uint32, holders []*devcluster.Process) {
	t.Helper()
	layout, err := c.Client.Layout(t.Context())
	Check(t, err)
	var owner client.Placement
	for _, s := range layout.Shards {
		if bytes.Compare(s.Lo, key) <= 0 {
			owner = s
		}
	}
	for _, url := range owner.Holders {
		for _, p := range c.Nodes {
			if p.URL == url {
				holders = append(holders, p)
			}
		}
	}
	return owner.Number, holders
}
