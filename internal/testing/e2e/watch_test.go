package e2e

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

const watched = "pkg/"

// churn puts and deletes keys under the watched prefix and on both sides of it,
// and returns an epoch by which all of that is sealed.
func churn(t *testing.T, c *client.Client, random *rand.Rand, keys int) (epoch uint64) {
	t.Helper()
	var writes []client.Write
	for _, n := range random.Perm(600)[:keys] {
		w := client.Write{Key: fmt.Appendf(nil, "%s%03d", []string{"pkg.", watched, watched, "pkg0"}[n%4], n), Delete: random.IntN(4) == 0}
		if !w.Delete {
			w.Value = fmt.Append(nil, "version ", random.IntN(3))
		}
		writes = append(writes, w)
	}
	results, err := c.Write(t.Context(), writes...)
	Check(t, err)
	for _, r := range results {
		epoch = max(epoch, r.Epoch)
	}
	return epoch
}

func watchedAt(t *testing.T, c *client.Client, epoch uint64) map[string]string {
	t.Helper()
	all := contents(t, c, client.AtEpoch(epoch))
	maps.DeleteFunc(all, func(key, _ string) bool { return !strings.HasPrefix(key, watched) })
	return all
}

// replay applies a watch's output to mirror, and calls sealed after each epoch's.
func replay(t *testing.T, mirror map[string]string, lines []object, sealed func(line object, epoch uint64)) {
	t.Helper()
	for _, line := range lines {
		old, had := mirror[line.text("key")]
		switch event := line.text("event"); {
		case event == "put" && old != line.text("value"):
			mirror[line.text("key")] = line.text("value")
		case event == "delete" && had:
			delete(mirror, line.text("key"))
		case event == "epoch":
			var epoch uint64
			_, err := fmt.Sscan(line.text("epoch"), &epoch)
			Check(t, err)
			sealed(line, epoch)
		case event != "start":
			t.Errorf("%v is no change", line)
		}
	}
}

func TestWatchStreamsEveryEpochsChangesThroughSplits(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords = 2, 16, 4 })
	sh, random, state := shell{config: c.ConfigPath()}, rand.New(rand.NewPCG(1, 2)), filepath.Join(t.TempDir(), "state")
	first := churn(t, c.Client, random, 20)

	// One monitor runs beside the writes, and another goes over the same epochs afterwards.
	live, output := background(t, Binary(t), "--config", c.ConfigPath(), "watch", "--prefix", watched, "--since", fmt.Sprint(first), "--state", state)
	var last uint64
	for range 14 {
		last = churn(t, c.Client, random, 60)
	}
	var streamed []string
	for line := ""; !strings.Contains(line, fmt.Sprintf("all at epoch %d ", last)); {
		var err error
		line, err = output.ReadString('\n')
		Check(t, err)
		if strings.HasPrefix(line, "put\t") || strings.HasPrefix(line, "delete\t") {
			streamed = append(streamed, strings.Fields(line)[1])
		}
	}
	Check(t, live.Process.Signal(syscall.SIGINT))
	Check(t, live.Wait())

	mirror, previous := watchedAt(t, c.Client, first), first
	lines := sh.lines(t, 0, "watch", "--prefix", watched, "--since", fmt.Sprint(first), "--until", fmt.Sprint(last))
	lines[0].want(t, "event", "start", "epoch", first, "records", len(mirror))
	replay(t, mirror, lines, func(line object, epoch uint64) {
		line.want(t, "since", previous, "epoch", previous+1, "skipped", 0)
		if previous = epoch; !maps.Equal(mirror, watchedAt(t, c.Client, epoch)) {
			t.Fatalf("at epoch %d the changes add up to %v, want %v", epoch, mirror, watchedAt(t, c.Client, epoch))
		}
	})
	var keys []string
	for _, line := range lines {
		if line["key"] != nil {
			keys = append(keys, line.text("key"))
		}
	}
	if previous != last || len(keys) == 0 || !slices.Equal(keys, streamed) {
		t.Errorf("got %d changes up to epoch %d, and %d live; want the same ones up to epoch %d", len(keys), previous, len(streamed), last)
	}
	if layout, err := c.Client.Layout(t.Context()); err != nil || len(layout.Shards) == 2 {
		t.Errorf("no shard split (%v)", err)
	}
	sh.text(t, 2, "watch", "--prefix", "other/", "--state", state)
	sh.text(t, 1, "watch", "--prefix", watched, "--state", flipByte(t, state, 0.9))
	sh.last(t, 0, "watch", "--since=0", "--until=3").want(t, "event", "epoch", "epoch", 3, "changes", 0)
}

// awaitForgotten waits until no node proves epoch.
func awaitForgotten(t *testing.T, c *Cluster, epoch uint64) {
	t.Helper()
	for _, node := range c.Nodes {
		Eventually(t, func() error {
			reply, err := http.Get(fmt.Sprint(node.URL, "/v1/key?key=any&local=1&epoch=", epoch))
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			if body, _ := io.ReadAll(reply.Body); !strings.Contains(string(body), string(httpwire.OutsideWindow)) {
				return fmt.Errorf("epoch %d: got %s, want it outside the window", epoch, body)
			}
			return nil
		})
	}
}

func TestWatchCatchesUpFromBeyondTheWindow(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10 })
	sh, random, state := shell{config: c.ConfigPath()}, rand.New(rand.NewPCG(3, 4)), filepath.Join(t.TempDir(), "state")
	left := churn(t, c.Client, random, 400)
	mirror := watchedAt(t, c.Client, left)
	sh.text(t, 0, "watch", "--prefix", watched, "--state", state, "--since", fmt.Sprint(left), "--until", fmt.Sprint(left))
	churn(t, c.Client, random, 200)
	last := churn(t, c.Client, random, 200)
	want := watchedAt(t, c.Client, last)
	awaitForgotten(t, c, last)

	lines := sh.lines(t, 0, "watch", "--prefix", watched, "--state", state, "--until", fmt.Sprint(pinnedWrite(t, c, "other", "1")))
	lines[0].want(t, "event", "start", "epoch", left)
	replay(t, mirror, lines, func(object, uint64) {})
	// An epoch that repeats the root before it needs no proof, and so is never skipped.
	first := lines[slices.IndexFunc(lines, func(line object) bool { return line["event"] == "epoch" && line.text("changes") != "0" })]
	if first.text("skipped") == "0" || !maps.Equal(mirror, want) {
		t.Errorf("the first step is %v, and the changes add up to %v; want epochs skipped, and %v", first, mirror, want)
	}
}

// A fork is a second root log, signed with the keys of a test cluster's sealers.
type fork struct {
	key     *verify.RegistryKey
	signers []ed25519.PrivateKey
	headers []verify.Header
	log     rootlogtest.Memory
}

// newFork copies the log up to last, but gives epoch 1 another time.
func newFork(t *testing.T, c *Cluster, last uint64) *fork {
	t.Helper()
	f := &fork{key: c.Client.Verifier().Key()}
	for _, p := range c.Sealers {
		signer, err := p.Folder.Signer()
		Check(t, err)
		f.signers = append(f.signers, signer)
	}
	for epoch := range last + 1 {
		s, err := c.Client.Root(t.Context(), client.AtEpoch(epoch))
		Check(t, err)
		h := s.Header
		if epoch == 1 {
			h.Time = h.Time.Add(EpochInterval / 10)
		}
		f.headers = append(f.headers, h)
		Check(t, f.log.Add(h))
	}
	return f
}

// lie shows the fork's signed roots and consistency proofs, and calls its last epoch the latest.
func (f *fork) lie(_ string, r *http.Request, body []byte) []byte {
	var q httpwire.Query
	if q.Parse(r.URL.RawQuery) != nil {
		return nil
	}
	switch r.URL.Path {
	case httpwire.PathConsistency:
		proof, _ := rootlog.ProveConsistency(q.OldSize, min(q.NewSize, uint64(len(f.headers))), f.log)
		return codec.Append(nil, &httpwire.Consistency{Proof: proof})
	case httpwire.PathRoot:
		h := f.headers[len(f.headers)-1]
		if q.Epoch.Set {
			h = f.headers[q.Epoch.N]
		}
		return codec.Append(nil, &httpwire.Answer{Head: f.head(h)})
	case httpwire.PathWatch:
		var reply httpwire.Survey
		if codec.Decode(body, &reply) != nil || reply.Epoch >= uint64(len(f.headers)) {
			return noSuchPath
		}
		reply.Head = f.head(f.headers[reply.Epoch])
		return codec.Append(nil, &reply)
	}
	return body
}

// head signs one of the fork's headers.
func (f *fork) head(h verify.Header) httpwire.Head {
	head, _ := rootlog.Head(h.Epoch+1, f.log)
	var signatures []verify.Signature
	for _, signer := range f.signers {
		signature, _ := rootlog.Sign(f.key, signer, head)
		signatures = append(signatures, signature)
	}
	s, _ := rootlog.Assemble(f.key, h, head, signatures, f.log)
	return httpwire.Head{Epoch: h.Epoch, SignedRoot: s.Bytes()}
}

// showingOldPages answers a question for a diff as if nothing had changed.
var showingOldPages = editing(httpwire.PathDiff, func(node string, r *http.Request, reply *httpwire.Answer) {
	query, old := r.URL.Query(), httpwire.Answer{}
	query.Set("epoch", query.Get("since"))
	if _, body := forward(r, node+r.URL.Path+"?"+query.Encode()); codec.Decode(body, &old) == nil {
		reply.Proof = old.Proof
	}
})

// droppingARecord leaves a record out of a diff's pages. The watcher holds those of older.
func droppingARecord(shape scheme.Shape, older map[string]string) lie {
	return editing(httpwire.PathDiff, func(_ string, r *http.Request, reply *httpwire.Answer) {
		var asked httpwire.Spans
		body, _ := io.ReadAll(r.Body)
		_ = codec.Decode(body, &asked) // The node has taken it.
		held := slices.DeleteFunc(slices.Sorted(maps.Keys(older)), func(key string) bool {
			return !slices.ContainsFunc(asked.Spans, func(s verify.Span) bool { return page.Within([]byte(key), s.Start, s.End) })
		})
		runs, err := proof.ParseDiff(reply.Proof, shape, len(held), func(i int) page.Record { return page.Record{Key: []byte(held[i])} })
		if err != nil {
			return // The truth then fails the test.
		}
		// The diff stays well formed, so that only the check against the root can tell.
		for i := range runs {
			run := &runs[i]
			if c := run.Cells; len(c) > 2 && len(run.Path) == 0 && c[1].Held && c[2].Held {
				c[2].Skipped += c[1].Skipped + 1
				run.Cells, run.PageCells = slices.Delete(c, 1, 2), run.PageCells-1
				break
			}
		}
		reply.Proof = proof.AppendDiff(nil, runs)
	})
}

func TestWatchCatchesLiesAcrossASplit(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords = 1, 16, 4 })
	first, err := c.Client.Root(t.Context())
	Check(t, err)
	churn(t, c.Client, rand.New(rand.NewPCG(5, 6)), 400)

	// Nodes cannot say which pages changed in the epoch of a split, so a watcher asks for them all.
	older := first.Header
	Eventually(t, func() error {
		for {
			newer, err := c.Client.Root(t.Context(), client.AtEpoch(older.Epoch+1))
			if err != nil {
				return err
			}
			_, err = c.Client.ChangedSlots(t.Context(), verify.Shard{}, older, newer.Header)
			if err != nil && strings.Contains(err.Error(), "split") {
				return nil
			} else if err != nil {
				return err
			}
			older = newer.Header
		}
	})
	honest, state := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "state")
	before, until := fmt.Sprint(older.Epoch), fmt.Sprint("--until=", older.Epoch+1)
	honest.text(t, 0, "watch", "--prefix", watched, "--state", state, "--since", before, "--until", before)

	dropping := droppingARecord(c.Client.Verifier().Key().Params().Shape, watchedAt(t, c.Client, older.Epoch))
	for name, change := range map[string]lie{
		"the pages are shown as they were": showingOldPages,
		"a record is left out":             dropping,
		"no page is shown": editing(httpwire.PathDiff, func(_ string, _ *http.Request, reply *httpwire.Answer) {
			reply.Proof = proof.AppendDiff(nil, nil)
		}),
	} {
		fooled, _ := behindProxies(t, c, shardByShard(change))
		if out := fooled.text(t, 5, "watch", "--prefix", watched, "--state", state, until); strings.Count(out.Stdout, "\n") != 1 {
			t.Errorf("%s: got %q, want nothing after the start", name, out.Stdout)
		}
	}
	// wantTruth checks a watch's output against the records of each epoch, up to that of the split.
	wantTruth := func(lines []object, reached uint64) (changed bool) {
		mirror := watchedAt(t, c.Client, reached)
		replay(t, mirror, lines, func(line object, epoch uint64) {
			line.want(t, "since", reached, "epoch", reached+1)
			if want := watchedAt(t, c.Client, epoch); !maps.Equal(mirror, want) {
				t.Errorf("at epoch %d the changes add up to %v, want %v", epoch, mirror, want)
			}
			reached, changed = epoch, changed || line.text("changes") != "0"
		})
		if reached != older.Epoch+1 {
			t.Errorf("the watch ended at epoch %d, want %d", reached, older.Epoch+1)
		}
		return changed
	}
	wantTruth(honest.lines(t, 0, "watch", "--prefix", watched, "--state", state, until), older.Epoch)

	// One liar among honest nodes is named, and hides nothing. It is the first to be asked across
	// the split, and each other fails once, so that no hedge overtakes the lie.
	var mu sync.Mutex
	var asked []string
	fooled, proxies := behindProxies(t, c, shardByShard(func(node string, r *http.Request, reply []byte) []byte {
		if r.URL.Path != httpwire.PathDiff || r.URL.Query().Get("epoch") != fmt.Sprint(older.Epoch+1) {
			return reply
		}
		mu.Lock()
		defer mu.Unlock()
		again := slices.Contains(asked, node)
		if asked = append(asked, node); node == asked[0] {
			return dropping(node, r, reply)
		} else if !again {
			return nil
		}
		return reply
	}))
	out := fooled.text(t, 0, "watch", "--json", "--prefix", watched, fmt.Sprint("--since=", first.Epoch), until)
	mu.Lock()
	defer mu.Unlock()
	if !wantTruth(objectsIn(t, out.Stdout), first.Epoch) || len(asked) == 0 || !strings.Contains(out.Stderr, proxies[asked[0]]) {
		t.Errorf("got %+v, want the changes and the liar", out)
	}
}

func TestWatchCatchesLies(t *testing.T) {
	t.Parallel()
	// Across a split no node can say which pages changed, and so none could lie about it.
	// With more shards, empty ones would merge to free a number for a split.
	c := Start(t, func(o *devcluster.Options) { o.Spec.PageRecords, o.Spec.Shards, o.Spec.Scaling.MaxShards = 16, 1, 1 })
	honest, saved := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "state")
	churn(t, c.Client, rand.New(rand.NewPCG(5, 6)), 400)
	key := []byte(watched + "300x")
	result, err := c.Client.Put(t.Context(), key, []byte("malware"))
	Check(t, err)
	before, until := fmt.Sprint(result.Epoch-1), fmt.Sprint("--until=", result.Epoch)
	honest.text(t, 0, "watch", "--prefix", watched, "--state", saved, "--since", before, "--until", before)
	watch := func(t *testing.T, sh shell, code int) Output {
		data, err := os.ReadFile(saved)
		Check(t, err)
		state := filepath.Join(t.TempDir(), "state")
		Check(t, os.WriteFile(state, data, 0o600))
		return sh.text(t, code, "watch", "--prefix", watched, "--state", state, until)
	}

	shape := c.Client.Verifier().Key().Params().Shape
	var held [][]byte // the keys of the page that changes, as they were
	for segment, err := range c.Client.Range(t.Context(), verify.Prefix([]byte(watched)), client.AtEpoch(result.Epoch-1)) {
		Check(t, err)
		for _, p := range segment.Pages {
			for _, r := range segment.Records {
				if page.Within(key, p.Lo, p.Hi) && page.Within(r.Key, p.Lo, p.Hi) {
					held = append(held, r.Key)
				}
			}
		}
	}
	hideThePage := editing(httpwire.PathChanges, func(_ string, _ *http.Request, reply *httpwire.Answer) {
		changes, _ := proof.ParseChanges(reply.Proof, shape)
		changes.Moves = nil
		reply.Proof = changes.Append(nil)
	})
	for name, change := range map[string]lie{
		"no page changed": hideThePage,
		"the record is left out of its page": editing(httpwire.PathDiff, func(_ string, _ *http.Request, reply *httpwire.Answer) {
			runs, _ := proof.ParseDiff(reply.Proof, shape, len(held), func(i int) page.Record { return page.Record{Key: held[i]} })
			for i := range runs {
				if run := &runs[i]; len(run.Cells) > 1 {
					run.Cells = slices.DeleteFunc(run.Cells, func(c proof.Cell) bool { return string(c.Key) == string(key) })
					run.PageCells = uint32(len(run.Cells))
				}
			}
			reply.Proof = proof.AppendDiff(nil, runs)
		}),
		"the page is shown as it was": showingOldPages,
		"the log is rewritten":        newFork(t, c, result.Epoch).lie,
	} {
		t.Run(name, func(t *testing.T) {
			fooled, _ := behindProxies(t, c, shardByShard(change))
			if out := watch(t, fooled, 5); strings.Count(out.Stdout, "\n") != 1 {
				t.Errorf("got %q, want nothing after the start", out.Stdout)
			}
		})
	}

	// One liar among honest nodes is named, and hides nothing.
	_, holders := c.Holders(t, key)
	fooled, proxies := behindProxies(t, c, shardByShard(func(node string, r *http.Request, reply []byte) []byte {
		if node == holders[0].URL {
			return hideThePage(node, r, reply)
		}
		return reply
	}))
	if out := watch(t, fooled, 0); !strings.Contains(out.Stdout, "put\tpkg/300x\tmalware\n") || !strings.Contains(out.Stderr, proxies[holders[0].URL]) {
		t.Errorf("got %+v, want the change and the liar", out)
	}
}

func TestResumedWatchChecksItsLog(t *testing.T) {
	t.Parallel()
	c := Start(t)
	first := churn(t, c.Client, rand.New(rand.NewPCG(7, 8)), 50)
	w, err := c.Client.Watch(t.Context(), client.WatchOptions{Prefix: []byte(watched)})
	Check(t, err)
	saved, err := client.ParseWatchState(w.State().Bytes())
	Check(t, err)
	if saved.Signed.Epoch < first || saved.Records() != len(watchedAt(t, c.Client, first)) {
		t.Fatalf("the watch starts at epoch %d with %d records, and misses its client's writes", saved.Signed.Epoch, saved.Records())
	}
	// These values take several diffs, which end inside their page.
	var writes []client.Write
	for i := range 5 {
		writes = append(writes, client.Write{Key: fmt.Appendf(nil, "%slarge%d", watched, i), Value: slices.Repeat([]byte{byte(i)}, 600<<10)})
	}
	_, err = c.Client.Write(t.Context(), writes...)
	Check(t, err)
	var changes []client.Change
	for w = Open(t, c.ConfigPath()).ResumeWatch(saved, false); len(changes) < len(writes); {
		update, err := w.Next(t.Context())
		Check(t, err)
		changes = append(changes, update.Changes...)
	}
	slices.SortFunc(changes, func(a, b client.Change) int { return bytes.Compare(a.Key, b.Key) })
	if !slices.EqualFunc(changes, writes, func(c client.Change, w client.Write) bool { return bytes.Equal(c.Value, w.Value) }) {
		t.Errorf("the %d changes are not the writes", len(changes))
	}

	fooled, _ := behindProxies(t, c, newFork(t, c, w.State().Signed.Epoch).lie)
	for _, move := range []func(*client.Watcher, context.Context) (*client.Update, error){(*client.Watcher).Next, (*client.Watcher).CatchUp} {
		if _, err := move(Open(t, fooled.config).ResumeWatch(saved, false), t.Context()); !errors.Is(err, client.ErrBadProof) {
			t.Errorf("with a rewritten log: got %v", err)
		}
	}
}
