package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// backupReport is what export, verify-export and restore print.
type backupReport struct {
	Epoch                           uint64
	Root                            string
	Shards, Parts, Records, Written int
	Lacking                         []uint32
}

// runBackup runs one of those commands, which must end with code.
func runBackup(t *testing.T, c *Cluster, code int, args ...string) (report backupReport, stderr string) {
	t.Helper()
	out := c.Run(t, "", append(args, "--json")...)
	if out.Code != code {
		t.Fatalf("%q: got %+v, want exit code %d", args, out, code)
	}
	if out.Stdout != "" {
		Check(t, json.Unmarshal([]byte(out.Stdout), &report))
	}
	return report, out.Stderr
}

// contents returns every record of the registry, proven.
func contents(t *testing.T, c *client.Client, when ...client.ReadOption) map[string]string {
	t.Helper()
	all := map[string]string{}
	for segment, err := range c.Range(t.Context(), verify.Question{}, when...) {
		Check(t, err)
		for _, r := range segment.Records {
			all[string(r.Key)] = string(r.Value)
		}
	}
	return all
}

// sealAssorted writes many pages of records, one of them over several segments.
func sealAssorted(t *testing.T, c *client.Client) {
	t.Helper()
	seal(t, c, 0, 4000)
	writes := []client.Write{{Key: []byte("empty")}, {Key: bytes.Repeat([]byte{0xff}, client.MaxKeyBytes), Value: []byte("last")}}
	for i := range 4 {
		value := make([]byte, client.MaxValueBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
		writes = append(writes, client.Write{Key: fmt.Append(nil, "large/", i), Value: value})
	}
	sealAll(t, c, writes)
}

// keepOverwriting changes records on every shard until stop is called.
func keepOverwriting(t *testing.T, c *client.Client) (stop func()) {
	var running sync.WaitGroup
	done := make(chan struct{})
	running.Go(func() {
		for round := 0; ; round++ {
			writes := make([]client.Write, 64)
			for i := range writes {
				writes[i] = client.Write{Key: record(i).Key, Value: fmt.Append(nil, "round ", round)}
			}
			select {
			case <-done:
				return
			default:
				_, _ = c.Write(t.Context(), writes...) // The tests compare proven states, whatever sealed.
			}
		}
	})
	stop = sync.OnceFunc(func() { close(done); running.Wait() })
	t.Cleanup(stop)
	return stop
}

func partFile(dir string, shard uint32) string {
	return filepath.Join(dir, fmt.Sprintf("shard-%05d", shard))
}

func TestExportVerifiesOfflineAndRestoresIntoANewRegistry(t *testing.T) {
	t.Parallel()
	old, dir := Start(t), filepath.Join(t.TempDir(), "export")
	sealAssorted(t, old.Client)
	stop := keepOverwriting(t, old.Client)
	exported, _ := runBackup(t, old, 0, "export", dir)
	want := contents(t, old.Client, client.AtEpoch(exported.Epoch))
	if exported.Records != len(want) || exported.Parts != exported.Shards {
		t.Fatalf("got %+v, want %d records in all the parts", exported, len(want))
	}

	// Three machines divide the same epoch, and their folders add up to an export.
	joined := t.TempDir()
	for i := range 3 {
		own, share := t.TempDir(), fmt.Sprintf("--share=%d/3", i+1)
		runBackup(t, old, 0, "export", own, share, fmt.Sprint("--epoch=", exported.Epoch))
		runBackup(t, old, 0, "verify-export", own, share)
		runBackup(t, old, 1, "verify-export", own)
		files, _ := filepath.Glob(filepath.Join(own, "*"))
		for _, file := range files {
			Check(t, os.Rename(file, filepath.Join(joined, filepath.Base(file))))
		}
	}
	if got, _ := runBackup(t, old, 0, "verify-export", joined, "--root", exported.Root); got.Records != len(want) {
		t.Errorf("the shares have %d records, want %d", got.Records, len(want))
	}

	// Missing and damaged parts are noticed, and a second run fetches only those.
	kept, err := os.Stat(partFile(dir, 0))
	Check(t, err)
	Check(t, os.Remove(partFile(dir, 5)))
	if got, _ := runBackup(t, old, 1, "verify-export", dir); !slices.Equal(got.Lacking, []uint32{5}) {
		t.Errorf("got %+v, want shard 5 lacking", got)
	}
	data, err := os.ReadFile(partFile(dir, 3))
	Check(t, err)
	data[len(data)/2] ^= 1
	Check(t, os.WriteFile(partFile(dir, 3), data, 0o600))
	runBackup(t, old, 5, "verify-export", partFile(dir, 3))
	if got, _ := runBackup(t, old, 5, "verify-export", dir); !slices.Equal(got.Lacking, []uint32{3, 5}) {
		t.Errorf("got %+v, want shards 3 and 5 lacking", got)
	}
	if got, _ := runBackup(t, old, 0, "export", dir); got.Epoch != exported.Epoch || got.Records != len(want) {
		t.Errorf("the second run: got %+v, want %+v", got, exported)
	}
	if now, err := os.Stat(partFile(dir, 0)); err != nil || !os.SameFile(now, kept) {
		t.Errorf("a good part was fetched again (%v)", err)
	}

	// A true part of a later epoch does not belong.
	later := t.TempDir()
	seal(t, old.Client, 5000, 5001)
	runBackup(t, old, 0, "export", later)
	Check(t, os.Rename(partFile(later, 1), partFile(joined, 1)))
	runBackup(t, old, 5, "verify-export", joined)
	runBackup(t, old, 5, "verify-export", partFile(joined, 1), "--root", exported.Root)

	from := "--from=" + filepath.Join(dir, "reader.json")
	if _, stderr := runBackup(t, old, 1, "restore", dir, from); !strings.Contains(stderr, "needs a new registry") {
		t.Errorf("restoring into the exported registry: got %q", stderr)
	}
	stop()
	old.Close()
	runBackup(t, old, 0, "verify-export", dir, "--root", exported.Root)
	runBackup(t, old, 0, "verify-export", partFile(dir, 3), "--root", exported.Root)

	restored := Start(t, func(o *devcluster.Options) { o.Spec.Shards = 3 })
	runBackup(t, restored, 5, "restore", joined, from)
	runBackup(t, restored, 5, "restore", dir, "--from", restored.ConfigPath())
	foreign := client.Write{Key: record(100).Key, Value: []byte("not in the export")}
	sealAll(t, restored.Client, []client.Write{foreign})
	runBackup(t, restored, 1, "restore", dir, from)
	if got := contents(t, restored.Client); len(got) != 1 {
		t.Fatalf("after refused restores the registry has %d records, want 1", len(got))
	}
	seal(t, restored.Client, 100, 200) // As if an earlier run had been cut short.
	done, _ := runBackup(t, restored, 0, "restore", dir, from)
	if got := contents(t, restored.Client, client.MinEpoch(done.Epoch)); !maps.Equal(got, want) || done.Written != len(want)-100 {
		t.Errorf("got %d records after %+v, want the %d that were exported", len(got), done, len(want))
	}
	root, err := restored.Client.Root(t.Context())
	Check(t, err)
	oldKey := old.Client.Verifier().Key()
	if _, err := oldKey.CheckSignedRoot(root.Bytes()); err == nil || oldKey.Origin() == restored.Client.Verifier().Key().Origin() {
		t.Error("the restored registry signs roots of the old one's log")
	}
}

// loseShard empties the disk of each holder of key's shard, and starts them again.
func loseShard(t *testing.T, c *Cluster, key []byte) (shard uint32, holders []*devcluster.Process) {
	t.Helper()
	shard, holders = c.Holders(t, key)
	for _, p := range holders {
		p.Kill()
	}
	for _, p := range holders {
		Check(t, os.RemoveAll(p.DataDir))
		Check(t, p.Start())
	}
	return shard, holders
}

func TestLostShardComesBackFromItsPart(t *testing.T) {
	t.Parallel()
	// With more nodes the large values set off a move, and its copy would survive.
	c, dir := Start(t, func(o *devcluster.Options) { o.Nodes = 3 }), t.TempDir()
	sealAssorted(t, c.Client)
	want := contents(t, c.Client)
	runBackup(t, c, 0, "export", dir)
	key := []byte("large/0")
	_, holders := loseShard(t, c, key)
	if answer, err := c.Client.Get(t.Context(), key); err == nil {
		t.Fatalf("a shard without replicas answered %+v", answer.Basis)
	}

	Check(t, os.CopyFS(holders[1].Folder.Path(registry.RestoreDir), os.DirFS(dir)))
	c.Restart(t)
	if got := contents(t, c.Client); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were sealed", len(got), len(want))
	}
	// This client has followed the log throughout, so it is still the same log.
	sealAll(t, c.Client, []client.Write{{Key: key, Value: []byte("written afterwards")}})
	runBackup(t, c, 0, "audit", "--full")
}

func TestLostShardThatChangedNeedsANewRegistry(t *testing.T) {
	t.Parallel()
	c, older, rest := Start(t), t.TempDir(), t.TempDir()
	seal(t, c.Client, 0, 500)
	before := contents(t, c.Client)
	runBackup(t, c, 0, "export", older)
	seal(t, c.Client, 500, 1000)
	want := contents(t, c.Client)
	layout, err := c.Client.Layout(t.Context())
	Check(t, err)
	shard, holders := loseShard(t, c, record(0).Key)

	// The old part is refused, since it would take back acknowledged writes.
	Check(t, os.CopyFS(holders[0].Folder.Path(registry.RestoreDir), os.DirFS(older)))
	Eventually(t, func() error {
		log, err := os.ReadFile(holders[0].Log)
		if err == nil && !bytes.Contains(log, fmt.Appendf(nil, `as it was last sealed" process=%s shard=%d `, holders[0].Name, shard)) {
			err = fmt.Errorf("%s has not tried the part", holders[0].Name)
		}
		return err
	})
	got, _ := runBackup(t, c, 4, "export", rest)
	if !slices.Contains(got.Lacking, shard) || got.Parts == 0 {
		t.Fatalf("got %+v, want shard %d lacking and others saved", got, shard)
	}
	c.Close()
	for _, s := range layout.Shards {
		maps.DeleteFunc(want, func(key, _ string) bool {
			return slices.Contains(got.Lacking, s.Number) && key >= string(s.Lo) && (len(s.Hi) == 0 || key < string(s.Hi)) && before[key] == ""
		})
	}

	restored, from := Start(t), "--from="+c.ConfigPath()
	runBackup(t, restored, 1, "restore", rest, from)
	done, _ := runBackup(t, restored, 0, "restore", rest, from, "--fill-from", older)
	if got := contents(t, restored.Client, client.MinEpoch(done.Epoch)); !maps.Equal(got, want) {
		t.Errorf("got %d records, want %d: all but the lost shards' since the older export", len(got), len(want))
	}
}

func TestExportOutlastsTheWindowAndSplits(t *testing.T) {
	t.Parallel()
	c, dir := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs, o.Spec.PageRecords = 8, 8 }), t.TempDir()
	seal(t, c.Client, 0, 1000)
	keepOverwriting(t, c.Client)
	outage, _ := behindProxies(t, c, func(_ string, r *http.Request, reply []byte) []byte {
		if r.URL.Path == httpwire.PathRange && r.URL.Query().Get("start_hex") != "" {
			return nil
		}
		return reply
	})
	begun := outage.last(t, 4, "export", dir, "--operator", filepath.Join(c.Dir, registry.OperatorFile))
	begun.want(t, "parts", 1)
	epoch, err := strconv.ParseUint(begun.text("epoch"), 10, 64)
	Check(t, err)
	seal(t, c.Client, 1000, 5000)
	Eventually(t, func() error {
		layout, err := c.Client.Layout(t.Context())
		if err == nil && len(layout.Shards) < 2*c.Spec.Shards {
			err = fmt.Errorf("only %d shards", len(layout.Shards))
		}
		return err
	})
	split, err := c.Client.Root(t.Context())
	Check(t, err)
	awaitForgotten(t, c, split.Epoch+8)

	sh := shell{config: c.ConfigPath()}
	sh.last(t, 0, "export", dir).want(t, "epoch", epoch, "records", 1000)
	sh.last(t, 0, "verify-export", dir).want(t, "root", begun.text("root"))

	// An export that ends in one run leaves no pin behind.
	whole, _ := runBackup(t, c, 0, "export", t.TempDir())
	awaitForgotten(t, c, whole.Epoch)
}

func TestLostShardComesBackOnOneNodeAndIsCopiedAnew(t *testing.T) {
	t.Parallel()
	c, dir := Start(t, func(o *devcluster.Options) { o.Spec.Scaling.ReplaceAfter = EpochInterval }), t.TempDir()
	writes := seal(t, c.Client, 0, 500)
	runBackup(t, c, 0, "export", dir)
	_, holders := c.Holders(t, writes[0].Key)
	for _, p := range holders {
		p.Kill()
	}
	Check(t, os.RemoveAll(holders[0].DataDir))
	Check(t, os.Symlink(dir, holders[0].Folder.Path(registry.RestoreDir)))
	Check(t, holders[0].Start())
	// Status cannot tell when this is done: it counts the dead as up for three epochs.
	Eventually(t, func() error {
		layout, err := c.Client.Layout(t.Context())
		if err != nil {
			return err
		}
		for _, s := range layout.Shards {
			if slices.Contains(s.Holders, holders[1].URL) || slices.Contains(s.Holders, holders[2].URL) {
				return fmt.Errorf("shard %d is still on %v", s.Number, s.Holders)
			}
		}
		return nil
	})
	for _, w := range writes {
		_, now := c.Holders(t, w.Key)
		if len(now) < 3 {
			t.Fatalf("key %x has %d holders, want 3", w.Key, len(now))
		}
		for _, p := range now {
			Eventually(t, func() error { return prove(t, c.Client, w, client.FromNode(p.URL)) })
		}
	}
	Eventually(t, func() error {
		status, err := holders[0].Status(t.Context())
		if err == nil && status.ShardsUnderReplicated+status.ShardsWithoutPrimary > 0 {
			err = fmt.Errorf("got %+v, want every shard whole", status)
		}
		return err
	})
	seal(t, c.Client, 500, 600)
	shell{config: c.ConfigPath()}.last(t, 0, "audit", "--full").want(t, "records", 600)
}

func TestExportGoesOnAfterAnInterruptedStart(t *testing.T) {
	c, dir := Start(t), t.TempDir()
	for _, name := range []string{backup.ReaderFile, "manifest"} {
		Check(t, os.WriteFile(filepath.Join(dir, name+durable.TempSuffix), []byte("cut short"), 0o600))
	}
	for _, command := range []string{"export", "verify-export"} {
		if out := c.Run(t, "", command, dir); out.Code != 0 {
			t.Fatalf("%s: %+v", command, out)
		}
	}
}
