package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const archiveTestWindow = 4

func withArchives(count int) func(*devcluster.Options) {
	return func(o *devcluster.Options) {
		o.Nodes, o.Sealers, o.Archives = 4, 1, count
		o.Spec.WindowEpochs, o.Spec.EpochInterval = archiveTestWindow, 200*time.Millisecond
	}
}

// awaitArchives waits until the archives' reports pass a check.
func awaitArchives(t *testing.T, c *Cluster, holds func(epoch uint64, archives []client.Archive) bool) {
	t.Helper()
	Eventually(t, func() error {
		status, err := c.Client.Status(t.Context())
		if err == nil && !holds(status.Epoch, status.Archives) {
			err = fmt.Errorf("at epoch %d the archives are %+v", status.Epoch, status.Archives)
		}
		return err
	})
}

// awaitArchived waits until every archive has an epoch and no gap, and no node has that epoch.
func awaitArchived(t *testing.T, c *Cluster, epoch uint64) {
	t.Helper()
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		return !slices.ContainsFunc(archives, func(a client.Archive) bool {
			return len(a.Epochs) != 1 || a.Epochs[0].First > epoch || a.Epochs[0].Last < epoch+3*archiveTestWindow
		})
	})
}

func sealOne(t *testing.T, c *Cluster, w client.Write) uint64 {
	t.Helper()
	results, err := c.Client.Write(t.Context(), w)
	if Check(t, err); results[0].Outcome != client.Sealed {
		t.Fatalf("got %+v", results[0])
	}
	return results[0].Epoch
}

func TestAReleasedProgramReadsThePastFromArchivesThatDivideTheKeys(t *testing.T) {
	t.Parallel()
	released := Release(t, ThirdRelease)
	c := Start(t, withArchives(0), func(o *devcluster.Options) { o.Spec.Slots, o.Spec.PageRecords, o.Spec.Shards = 16, 4, 12 })
	for _, bound := range []string{"--end", "--start"} {
		port := strconv.Itoa(devcluster.FreePorts(2))
		invitation := c.Run(t, "", "invite", "127.0.0.1", "--archive", "--port", port, bound, "k5")
		Spawn(t, "join", t.TempDir(), strings.TrimSpace(invitation.Stdout))
	}
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		return len(archives) == 2 && len(archives[0].Epochs) > 0 && len(archives[1].Epochs) > 0
	})
	before, err := c.Client.Layout(t.Context())
	Check(t, err)
	first := sealOne(t, c, client.Write{Key: []byte("gone"), Value: []byte("once")})
	var writes []client.Write
	var keys strings.Builder
	for i := range 100 {
		writes = append(writes, client.Write{Key: fmt.Appendf(nil, "k%d", i), Value: []byte("old")})
		fmt.Fprintf(&keys, "k%d\n", i)
	}
	sealAll(t, c.Client, writes)
	then, err := c.Client.Root(t.Context())
	Check(t, err)
	Eventually(t, func() error {
		if after, err := c.Client.Layout(t.Context()); err != nil || len(after.Shards) == len(before.Shards) {
			return errors.Join(err, errors.New("no shard has split"))
		}
		return nil
	})
	sealOne(t, c, client.Write{Key: []byte("k7"), Value: []byte("new")})
	last := sealOne(t, c, client.Write{Key: []byte("gone"), Delete: true})
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		return min(archives[0].Epochs[0].Last, archives[1].Epochs[0].Last) > last+3*archiveTestWindow
	})

	epoch, export := fmt.Sprint(then.Epoch), filepath.Join(t.TempDir(), "export")
	for want, args := range map[string][]string{
		"once\n":                   {"get", "gone", "--epoch", epoch},
		"old\n":                    {"get", "k7", "--epoch", epoch, "--root", then.Root.String()},
		"100 keys proven, 100 pre": {"get", "--keys-from", "-", "--epoch", epoch},
		"k99\told\n":               {"range", "--prefix", "k", "--epoch", epoch},
		"ok: 101 records in":       {"audit", "--full", "--epoch", epoch},
		"ok: 101 records":          {"export", export, "--epoch", epoch},
		`"key":"k7","value":"new"`: {"watch", "--prefix", "", "--json", "--since", fmt.Sprint(first), "--until", fmt.Sprint(last)},
	} {
		cmd := exec.CommandContext(t.Context(), released, append([]string{"--config", c.ConfigPath()}, args...)...)
		cmd.Stdin = strings.NewReader(keys.String())
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("%q: got %v and\n%s\nwant %q", args, err, out, want)
		}
	}
	for _, query := range []string{"", "&forward=1"} {
		reply, err := http.Get(c.Nodes[0].URL + "/v1/key?key=k7&epoch=" + epoch + query)
		Check(t, err)
		body, err := io.ReadAll(reply.Body)
		if Check(t, errors.Join(err, reply.Body.Close())); !strings.Contains(string(body), `"value":"old"`) {
			t.Errorf("%q: got %s", query, body)
		}
	}
	var reading sync.WaitGroup
	for _, w := range writes {
		reading.Add(1)
		c.Client.StartGet(t.Context(), w.Key, func(answer *client.Answer, err error) {
			defer reading.Done()
			if err != nil || string(answer.Value) != "old" {
				t.Errorf("%s: got %+v, %v", w.Key, answer, err)
			}
		}, client.AtEpoch(then.Epoch))
	}
	reading.Wait()

	var got struct{ Epoch uint64 }
	_, printed, _ := strings.Cut(c.Run(t, "", "get", "k7", fmt.Sprint("--epoch=", then.Epoch)).Stdout, fmt.Sprintf("epoch %d (", then.Epoch))
	printed, _, _ = strings.Cut(printed, ")")
	Check(t, json.Unmarshal([]byte(c.Run(t, "", "get", "k7", "--json", "--at", printed).Stdout), &got))
	if got.Epoch != then.Epoch {
		t.Errorf("--at chose epoch %d, want %d", got.Epoch, then.Epoch)
	}
	for _, at := range []string{"2001-01-01", "2999-01-01"} {
		if out := c.Run(t, "", "get", "k7", "--at", at); out.Code != 4 {
			t.Errorf("--at %s: got %+v, want a refusal", at, out)
		}
	}
	searchByTimeFromAnArchive(t, c, then.Epoch)
}

func searchByTimeFromAnArchive(t *testing.T, c *Cluster, epoch uint64) {
	var archive string
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		archive = archives[0].URL
		return true
	})
	for url, want := range map[string]int{
		c.Nodes[0].URL + "/v1/tile/entries/000.p/2": http.StatusOK,
		archive + "/v1/steps-back":                  http.StatusOK,
		archive + "/tile/entries/000.p/2":           http.StatusNotFound,
	} {
		Eventually(t, func() error {
			reply, err := http.Get(url)
			if err != nil {
				return err
			} else if reply.StatusCode != want {
				err = fmt.Errorf("%s: got status %d, want %d", url, reply.StatusCode, want)
			}
			return errors.Join(err, reply.Body.Close())
		})
	}
	want, err := c.Client.Root(t.Context(), client.AtEpoch(epoch))
	Check(t, err)
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Seeds = []string{archive}
	reader, err := client.New(config, client.Options{})
	Check(t, err)
	defer reader.Close()
	Eventually(t, func() error {
		got, err := reader.RootAt(t.Context(), want.Time)
		if err == nil && got.Epoch != epoch {
			t.Errorf("got epoch %d, want %d", got.Epoch, epoch)
		}
		return err
	})
}

func TestAnArchivesOutageLeavesAGapOnlyBeyondTheHold(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1))
	archive, key := c.Archives[0], []byte("key")
	put := func(value string) uint64 { return sealOne(t, c, client.Write{Key: key, Value: []byte(value)}) }
	proves := func(epoch uint64, value string) {
		t.Helper()
		if answer, err := c.Client.Get(t.Context(), key, client.AtEpoch(epoch)); err != nil || string(answer.Value) != value {
			t.Fatalf("epoch %d: got %+v, %v, want %q", epoch, answer, err, value)
		}
	}
	outlast := func(epoch uint64) {
		awaitArchives(t, c, func(now uint64, _ []client.Archive) bool { return now > epoch+4*archiveTestWindow })
	}
	archive.Kill()
	held := put("held")
	outlast(held)
	proves(held, "held")
	c.Restart(t, archive)
	awaitArchived(t, c, held)
	proves(held, "held")

	if out := c.Run(t, "", "retain", "forever", "--hold", "1s"); out.Stdout != "retention forever, hold 1s, disk budget none\n" {
		t.Fatalf("got %+v", out)
	}
	archive.Kill()
	lost := put("lost")
	outlast(lost)
	c.Restart(t, archive)
	after := put("after")
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		a := archives[0]
		return len(a.Gaps) > 0 && a.Gaps[0].First <= lost && lost <= a.Gaps[0].Last && a.Epochs[len(a.Epochs)-1].Last > after+3*archiveTestWindow
	})
	proves(held, "held")
	proves(after, "after")
	if _, err := c.Client.Get(t.Context(), key, client.AtEpoch(lost)); !errors.Is(err, client.ErrOutsideWindow) {
		t.Errorf("got %v in the gap", err)
	}
	var watched []string
	until := fmt.Sprint(put("last"))
	for _, line := range (shell{config: c.ConfigPath()}).lines(t, 0, "watch", "--prefix", "key", "--since", fmt.Sprint(held), "--until", until) {
		if line["event"] == "put" {
			watched = append(watched, line.text("value"))
		}
	}
	if !slices.Contains(watched, "after") {
		t.Errorf("across the gap, a watch saw only %q", watched)
	}
	if out := c.Run(t, "", "archives"); !strings.Contains(out.Stdout, "GAPS") {
		t.Errorf("got %+v", out)
	}

	// A second archive copies what the first has, which can then go.
	if out := c.Run(t, "", "remove", archive.Name); out.Code != 4 || !strings.Contains(out.Stderr, "only archive-1 has") {
		t.Fatalf("got %+v, want the last copy to stay", out)
	}
	_, err := c.AddArchive(t.Context(), devcluster.FreePorts(2), wire.KeyRange{})
	Check(t, err)
	Eventually(t, func() error {
		if out := c.Run(t, "", "remove", archive.Name); out.Code != 0 || archive.Running() {
			return fmt.Errorf("got %+v, and the archive runs: %v", out, archive.Running())
		}
		return nil
	})
	Check(t, os.RemoveAll(archive.DataDir))
	proves(held, "held")

	// Nodes that start while no sealer is up must not say that nobody has an epoch. They may name an archive from the list that they last stored.
	c.Sealers[0].Kill()
	for _, node := range c.Nodes {
		node.Kill()
	}
	for _, node := range c.Nodes {
		Check(t, node.Start())
	}
	Eventually(t, func() error {
		_, err := c.Client.Get(t.Context(), key)
		return err
	})
	reply, err := http.Get(fmt.Sprint(c.Nodes[0].URL, "/v1/key?key=key&epoch=", held))
	Check(t, err)
	body, err := io.ReadAll(reply.Body)
	Check(t, errors.Join(err, reply.Body.Close()))
	isNamed := func(a *devcluster.Process) bool { return strings.Contains(string(body), a.URL) }
	referred := reply.StatusCode == http.StatusMisdirectedRequest && slices.ContainsFunc(c.Archives, isNamed)
	if !referred && reply.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s without a sealer: %s", reply.Status, body)
	}
	Check(t, c.Sealers[0].Start())
	put("sealed again")

	c.Run(t, "", "retain", "2s")
	Eventually(t, func() error {
		if _, err := c.Client.Get(t.Context(), key, client.AtEpoch(after)); !errors.Is(err, client.ErrOutsideWindow) {
			return fmt.Errorf("got %w for an epoch that should expire", err)
		}
		return nil
	})
}
