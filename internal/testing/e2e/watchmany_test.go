package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// A countingFront passes requests to a node, and counts them by path. It may answer those for surveys itself.
type countingFront struct {
	*httptest.Server
	mu       sync.Mutex
	requests map[string]int
	bytes    int
}

func newCountingFront(t *testing.T, node string, survey func(r *http.Request, nth int) (int, []byte)) *countingFront {
	f := &countingFront{requests: map[string]int{}}
	f.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.mu.Lock()
		nth := f.requests[r.URL.Path]
		f.requests[r.URL.Path]++
		f.mu.Unlock()
		var status int
		var body []byte
		if survey != nil && r.URL.Path == httpwire.PathWatch {
			status, body = survey(r, nth)
		} else {
			status, body = forward(r, node+r.URL.RequestURI())
		}
		f.mu.Lock()
		f.bytes += len(body)
		f.mu.Unlock()
		w.WriteHeader(status)
		_, _ = w.Write(body)
	}))
	t.Cleanup(f.Close)
	return f
}

// take returns the counts since it was last called.
func (f *countingFront) take() (requests map[string]int, bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	requests, bytes, f.requests, f.bytes = f.requests, f.bytes, map[string]int{}, 0
	return requests, bytes
}

func (f *countingFront) client(t *testing.T, c *Cluster, options client.Options) *client.Client {
	t.Helper()
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Front, config.Seeds = f.URL, nil
	reader, err := client.New(config, options)
	Check(t, err)
	t.Cleanup(reader.Close)
	return reader
}

func putText(t *testing.T, c *Cluster, key, value string) uint64 {
	t.Helper()
	result, err := c.Client.Put(t.Context(), []byte(key), []byte(value))
	Check(t, err)
	return result.Epoch
}

func describeUpdate(u *client.Update) (text string) {
	for _, c := range u.Changes {
		text += fmt.Sprintf("%s=%s ", c.Key, c.Value)
	}
	for _, v := range u.Versions {
		text += fmt.Sprintf("%s:%s ", v.Key, v.Value)
	}
	return strings.TrimSpace(text)
}

func names(texts ...string) (all [][]byte) {
	for _, text := range texts {
		all = append(all, []byte(text))
	}
	return all
}

// startKeeping starts a cluster with that window, which keeps the history of k/.
func startKeeping(t *testing.T, window uint64) *Cluster {
	t.Helper()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs, o.Spec.Slots = window, 256 })
	shell{config: c.ConfigPath()}.last(t, 0, "keep-history", "k/")
	c.Client = Open(t, c.ConfigPath())
	return c
}

// lieOfSurvey returns the reply of that name, which testdata/faults/README.md explains, to a watcher at an epoch.
func lieOfSurvey(name, node string, r *http.Request, own uint64) (int, []byte) {
	at := func(epoch uint64) (reply httpwire.Survey) {
		query := r.URL.Query()
		query.Del("min_epoch")
		query.Set("epoch", fmt.Sprint(epoch))
		query.Set("signed", "1")
		_, body := forward(r, node+r.URL.Path+"?"+query.Encode())
		_ = codec.Decode(body, &reply) // The case fails otherwise.
		return reply
	}
	var reply httpwire.Survey
	status, body := forward(r, node+r.URL.RequestURI())
	if codec.Decode(body, &reply) != nil {
		return status, body
	}
	inOrder := func(parts []verify.Part) []verify.Part {
		slices.SortFunc(parts, func(a, b verify.Part) int { return a.Indexes[0] - b.Indexes[0] })
		return parts
	}
	switch parts := inOrder(reply.Parts.Parts); name {
	case "honest":
	case "as it was":
		reply.Parts.Parts = at(own).Parts.Parts
	case "first span as it was":
		parts[0] = inOrder(at(own).Parts.Parts)[0]
	case "own epoch":
		reply = at(own)
	case "later epoch":
		reply = at(own + 2)
	case "span left out":
		reply.Parts.Parts = parts[:len(parts)-1]
	case "span twice":
		parts[len(parts)-1] = parts[0]
	case "spans swapped":
		parts[0].Proof, parts[1].Proof = parts[1].Proof, parts[0].Proof
	case "forged value":
		return status, bytes.ReplaceAll(body, []byte("genuine"), []byte("forgery"))
	case "forged root":
		reply.SignedRoot[len(reply.SignedRoot)-8] ^= 1
	case "far ahead":
		reply.Newest += 1e6
	default:
		return httpwire.Code(name).HTTPStatus(), fmt.Appendf(nil, `{"error":%q,"message":"no","epoch":%d}`, name, own)
	}
	return status, codec.Append(nil, &reply)
}

func TestTheWatchFaultCasesOfBothClients(t *testing.T) {
	t.Parallel()
	var cases []struct {
		Name, Call             string
		Script                 []string
		Requests               int
		Lies, SlowerWay, Fails bool
	}
	data, err := os.ReadFile("../../../testdata/faults/watches.json")
	Check(t, err)
	Check(t, json.Unmarshal(data, &cases))
	c := startKeeping(t, 10_000)
	putText(t, c, "k/a", "first")
	left := putText(t, c, "w/a", "first")
	putText(t, c, "k/a", "evil")
	putText(t, c, "k/a", "first")
	putText(t, c, "w/a", "passing")
	changed := putText(t, c, "w/a", "genuine")
	last := putText(t, c, "w/other", "")
	for _, n := range c.Nodes {
		_, err = c.Client.Root(t.Context(), client.FromNode(n.URL), client.MinEpoch(last))
		Check(t, err)
	}
	for _, test := range cases {
		t.Run(test.Name, func(t *testing.T) {
			t.Parallel()
			from, move, want := changed-1, (*client.Watcher).Next, "w/a=genuine"
			if test.Call == "catchUp" {
				from, move, want = left, (*client.Watcher).CatchUp, "w/a=genuine k/a:first k/a:evil"
			}
			w, err := c.Client.Watch(t.Context(), client.WatchOptions{Keys: names("w/a", "k/a", "w/none"), Prefixes: names("w/p/")}, client.AtEpoch(from))
			Check(t, err)
			front := newCountingFront(t, c.Nodes[0].URL, func(r *http.Request, nth int) (int, []byte) {
				return lieOfSurvey(test.Script[min(nth, len(test.Script)-1)], c.Nodes[0].URL, r, from)
			})
			var lies atomic.Int64
			w = front.client(t, c, client.Options{OnBadAnswer: func(string, error) { lies.Add(1) }}).ResumeWatch(w.State(), false)
			update, err := move(w, t.Context())
			if test.Fails != (err != nil) || err != nil && w.State().Signed.Epoch != from {
				t.Fatalf("got %v, at epoch %d", err, w.State().Signed.Epoch)
			} else if err == nil && (describeUpdate(update) != want || update.Since != from || update.NetOnly != (test.Call == "catchUp")) {
				t.Errorf("got %q in %+v, want %q", describeUpdate(update), update, want)
			}
			asked, _ := front.take()
			slower := asked[httpwire.PathChanges]+asked[httpwire.PathDiff]+asked[httpwire.PathRange]+asked[httpwire.PathKeys] > 0
			if test.Requests > 0 && asked[httpwire.PathWatch] != test.Requests || slower != test.SlowerWay || lies.Load() > 0 && !test.Lies {
				t.Errorf("it made the requests %v, and reported %d lies", asked, lies.Load())
			}
		})
	}
}

func TestOneWatchFollowsManyNamesThroughSplits(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) {
		o.Spec.Shards, o.Spec.Slots, o.Spec.PageRecords, o.Spec.WindowEpochs = 2, 16, 4, 10_000
	})
	random, options, flags := rand.New(rand.NewPCG(9, 10)), client.WatchOptions{Prefixes: names("pkg/10", "pkg/50")}, []string{"watch"}
	for n := 1; n < 600; n += 28 {
		options.Keys = append(options.Keys, fmt.Appendf(nil, "pkg/%03d", n))
	}
	options.Keys = append(options.Keys, []byte("pkg/101"), []byte("pkg/2")) // One is under a prefix, and one is only the start of others.
	for _, prefix := range options.Prefixes {
		flags = append(flags, "--prefix", string(prefix))
	}
	for _, key := range options.Keys {
		flags = append(flags, "--key", string(key))
	}
	recordsAt := func(epoch uint64) map[string]string {
		all := watchedAt(t, c.Client, epoch)
		maps.DeleteFunc(all, func(key, _ string) bool {
			return !strings.HasPrefix(key, "pkg/10") && !strings.HasPrefix(key, "pkg/50") && !slices.Contains(flags, key)
		})
		return all
	}
	first, last := churn(t, c.Client, random, 20), uint64(0)
	for range 8 {
		last = churn(t, c.Client, random, 200)
	}
	sh, state, mirror := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "state"), recordsAt(first)
	lines := sh.lines(t, 0, append(flags, "--state", state, fmt.Sprint("--since=", first), fmt.Sprint("--until=", last))...)
	replay(t, mirror, lines, func(line object, epoch uint64) {
		if line.want(t, "skipped", 0); !maps.Equal(mirror, recordsAt(epoch)) {
			t.Fatalf("at epoch %d the changes add up to %v, want %v", epoch, mirror, recordsAt(epoch))
		}
	})
	if layout, err := c.Client.Layout(t.Context()); err != nil || len(layout.Shards) == 2 || len(mirror) < 10 {
		t.Errorf("no shard split (%v), or only %d records were watched", err, len(mirror))
	}
	front := newCountingFront(t, c.Nodes[0].URL, nil)
	w, err := front.client(t, c, client.Options{}).Watch(t.Context(), options, client.AtEpoch(first))
	Check(t, err)
	front.take()
	update, err := w.CatchUp(t.Context())
	Check(t, err)
	if asked, _ := front.take(); asked[httpwire.PathChanges]+asked[httpwire.PathRange] > 0 || w.State().Records() != len(mirror) {
		t.Errorf("across all the splits, %d changes and %d records took the requests %v", len(update.Changes), w.State().Records(), asked)
	}
	sh.text(t, 2, append(flags, "--key", "one more", "--state", state)...)

	churn(t, c.Client, random, 200)
	end := churn(t, c.Client, random, 200)
	lines, steps := sh.lines(t, 0, append(flags, "--state", state, "--catch-up", fmt.Sprint("--until=", end))...), 0
	replay(t, mirror, lines, func(object, uint64) { steps++ })
	if !maps.Equal(mirror, recordsAt(end)) || steps >= int(end-last) {
		t.Errorf("%d steps over %d epochs add up to %v, want %v", steps, end-last, mirror, recordsAt(end))
	}
	lines[slices.IndexFunc(lines, func(line object) bool { return line["event"] == "epoch" })].want(t, "since", last, "net_only", true)
}

func TestCatchingUpCostsWhatChangedAndNotTheTimeAway(t *testing.T) {
	t.Parallel()
	c := startKeeping(t, 30)
	var writes []client.Write
	var prefixes [][]byte
	for name := range 20 {
		prefixes = append(prefixes, fmt.Appendf(nil, "k/%02d/", name))
		for version := range 30 {
			writes = append(writes, client.Write{Key: fmt.Appendf(nil, "k/%02d/%02d", name, version), Value: []byte("v")})
		}
	}
	_, err := c.Client.Write(t.Context(), writes...)
	Check(t, err)
	w, err := c.Client.Watch(t.Context(), client.WatchOptions{Prefixes: prefixes})
	Check(t, err)
	saved := w.State().Bytes()
	keys := names("k/07/new")
	for n := range 2 * httpwire.MaxSpans {
		keys = append(keys, fmt.Appendf(nil, "absent/%d", n))
	}
	w, err = c.Client.Watch(t.Context(), client.WatchOptions{Keys: keys})
	Check(t, err)
	many := w.State()
	putText(t, c, "k/07/03", "evil")
	putText(t, c, "k/07/03", "v")
	awaitForgotten(t, c, putText(t, c, "k/07/new", "new"))

	front := newCountingFront(t, c.Nodes[0].URL, nil)
	state, err := client.ParseWatchState(saved)
	Check(t, err)
	w = front.client(t, c, client.Options{}).ResumeWatch(state, false)
	Check(t, w.CheckHistory())
	update, err := w.CatchUp(t.Context())
	Check(t, err)
	if got, want := describeUpdate(update), "k/07/new=new k/07/03:v k/07/03:evil k/07/new:new"; got != want || update.NetOnly {
		t.Errorf("got %q, and NetOnly is %v; want %q", got, update.NetOnly, want)
	}
	asked, size := front.take()
	if asked[httpwire.PathWatch] == 0 || asked[httpwire.PathRange]+asked[httpwire.PathChanges] > 0 || size > len(saved)/2 {
		t.Errorf("it made the requests %v for %d bytes, and holds %d", asked, size, len(saved))
	}
	for range 3 {
		_, err := w.Next(t.Context())
		Check(t, err)
	}
	if asked, _ := front.take(); len(asked) != 1 || asked[httpwire.PathWatch] < 3 {
		t.Errorf("three more epochs took the requests %v", asked)
	}

	update, err = front.client(t, c, client.Options{}).ResumeWatch(many, false).CatchUp(t.Context())
	Check(t, err)
	if asked, _ := front.take(); len(update.Changes) != 1 || asked[httpwire.PathRange]+asked[httpwire.PathChanges] > 0 {
		t.Errorf("more names than a request holds got %q, with the requests %v", describeUpdate(update), asked)
	}
}

func TestAWatchOfMoreNamesThanARequestHoldsAsksNoShard(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 10_000 })
	var options client.WatchOptions
	for i := range 300 {
		options.Keys = append(options.Keys, []byte{byte(i), byte(i >> 8), 'k'})
	}
	epoch := putText(t, c, "a\x00k", "1")
	for _, n := range c.Nodes {
		must(c.Client.Root(t.Context(), client.FromNode(n.URL), client.MinEpoch(epoch)))
	}
	state := must(c.Client.Watch(t.Context(), options, client.AtEpoch(epoch-1))).State()
	front := newCountingFront(t, c.Nodes[0].URL, nil)
	update := must(front.client(t, c, client.Options{}).ResumeWatch(state, false).Next(t.Context()))
	if asked, _ := front.take(); len(update.Changes) != 1 || asked[httpwire.PathChanges] > 0 {
		t.Errorf("got %d changes with the requests %v", len(update.Changes), asked)
	}
}
