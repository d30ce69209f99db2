package e2e

import (
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/testing/known"
)

var runKnown = flag.Bool("known", false, "run the slow tests of known bugs, which need root and an otherwise quiet machine")

func onlyIfAsked(t *testing.T) {
	if !*runKnown {
		t.Skip("runs only with -known")
	}
	t.Parallel()
}

func usualEpochs(o *devcluster.Options) { o.Spec.EpochInterval = registry.DefaultSpec().EpochInterval }

func TestKnownAHotShardIsSteadyOverEpochs(t *testing.T) {
	onlyIfAsked(t)
	c := Start(t, usualEpochs, func(o *devcluster.Options) {
		o.Nodes, o.Cores, o.MemoryBytes = 3, 1, 1<<30
		o.Spec.Shards, o.Spec.Scaling.MaxShards, o.Spec.Slots = 1, 1, 1024
	})
	sh, load := shell{config: c.ConfigPath()}, []string{"bench", "--load=hot-shard", "--records=60000", "--seed=7"}
	sh.text(t, 0, append(load, "--duration=0")...)
	report := sh.last(t, 0, append(load, "--round=1", "--rate=25000", "--write-rate=6000", "--verify=0.01", "--duration=26s", "--epochs=10")...)
	p99, err := strconv.ParseFloat(report.text("worst_2s_read_p99_ms"), 64)
	Check(t, err)
	var shown error
	if p99 > 25 {
		shown = fmt.Errorf("the worst two seconds had a p99 of %v ms, and the limit is 25", p99)
	}
	known.BugAtTimes(t, "hot-shard-unsteady-over-epochs", shown)
}

// splitOften leaves a stopped registry of the first release in dir. It has 700 MB under one prefix, a pin, and then many splits.
func splitOften(t *testing.T, dir string) {
	old := Release(t, FirstRelease)
	dev, stdout := background(t, old, "dev", "--dir", dir, "--port=0", "--shards=16", "--slots=1024", "--page-records=16",
		"--split-writes=60", "--nodes=3", "--memory=1GiB")
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	run := func(stdin io.Reader, args ...string) (out struct {
		Epoch   json.Number
		Under   int `json:"shards_under_replicated"`
		Without int `json:"shards_without_primary"`
	},
	) {
		cmd := exec.CommandContext(t.Context(), old, append(args, "--json", "--config", filepath.Join(dir, "client.json"))...)
		cmd.Stdin, cmd.Stderr = stdin, t.Output()
		text, err := cmd.Output()
		Check(t, err)
		Check(t, json.Unmarshal(text, &out))
		return out
	}
	load := func(rounds, records, valueBytes int, pause time.Duration) {
		r, w := io.Pipe()
		defer r.Close()
		go func() {
			defer w.Close()
			for value := make([]byte, valueBytes/2); rounds > 0; rounds-- {
				for range records {
					rand.Read(value)
					fmt.Fprintf(w, `{"key":"pkg/%s","value":"%x"}`+"\n", rand.Text(), value)
				}
				time.Sleep(pause)
			}
		}()
		run(r, "import", "-")
	}
	load(1, 1400, 500_000, 0)
	run(nil, "pin", run(nil, "root").Epoch.String())
	load(450, 500, 2, 100*time.Millisecond)
	Eventually(t, func() error {
		if s := run(nil, "status"); s.Under+s.Without > 0 {
			return fmt.Errorf("%d shards are not whole", s.Under+s.Without)
		}
		return nil
	})
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())
}

// How far the splits spread depends on the machine's speed, and with few of them the conversion fits.
func TestKnownAnUpgradeAfterSplitsNeedsLittleRoom(t *testing.T) {
	onlyIfAsked(t)
	dir := t.TempDir()
	splitOften(t, dir)
	nodes, err := filepath.Glob(filepath.Join(dir, "registry/machines/*/node-1"))
	Check(t, err)
	data, saved := filepath.Join(nodes[0], "data"), filepath.Join(dir, "saved")
	Check(t, os.Rename(data, saved))
	var usedBytes int64
	Check(t, filepath.Walk(saved, func(path string, info fs.FileInfo, err error) error {
		if strings.HasSuffix(path, ".sst.trash") { // The old program was about to delete it.
			return os.Remove(path)
		} else if err == nil {
			usedBytes += info.Size()
		}
		return err
	}))
	Check(t, os.Mkdir(data, 0o700))
	Check(t, syscall.Mount("tmpfs", data, "tmpfs", 0, fmt.Sprint("size=", usedBytes+usedBytes/5+1<<30)))
	t.Cleanup(func() { Check(t, syscall.Unmount(data, syscall.MNT_DETACH)) })
	Check(t, os.CopyFS(data, os.DirFS(saved)))

	Spawn(t, "dev", "--dir", dir, "--memory=1GiB")
	node, err := registry.ReadProcess(nodes[0])
	Check(t, err)
	lacksRoom := regexp.MustCompile(`converting the store.*(disk is full|no space left).*`)
	var shown error
	Eventually(t, func() error {
		log, _ := os.ReadFile(filepath.Join(dir, "logs", "node-1.log")) // It may not be there yet.
		if line := lacksRoom.Find(log); line != nil {
			shown = fmt.Errorf("with a fifth of %d bytes and 1 GiB free: %s", usedBytes, line)
			return nil
		}
		_, err := daemon.Probe(t.Context(), node.Self.URL+"/metrics")
		return err
	})
	known.BugAtTimes(t, "upgrade-after-splits-needs-more-room", shown)
}
