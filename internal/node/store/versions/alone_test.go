package versions_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/node/store/budget"
	"github.com/shardroot/shardroot/internal/node/store/gather"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
	"github.com/shardroot/shardroot/internal/node/store/storetest"
	"github.com/shardroot/shardroot/internal/node/store/versions"
)

// A listener stands in for a cache, and only notes what it is told.
type listener struct {
	sizes gather.Sizes
	calls []string
}

func (d *listener) note(call ...any) { d.calls = append(d.calls, fmt.Sprint(call...)) }

func (d *listener) Sizes() *gather.Sizes                                 { return &d.sizes }
func (d *listener) Repaged(v *state.Version, _ bool)                     { d.note("repaged ", v.Seq()) }
func (d *listener) KeepWritten(deltas []*state.Delta)                    { d.note("written ", len(deltas)) }
func (d *listener) Age(horizon, _ uint64)                                { d.note("aged ", horizon) }
func (d *listener) Dropped()                                             { d.note("dropped") }
func (d *listener) BeginCheck()                                          { d.note("checking") }
func (d *listener) EndCheck(_ *state.Version, records, _ int64)          { d.note("counted ", records) }
func (d *listener) KeepRepaired(_ *state.Version, i int, _ rows.Entries) { d.note("repaired ", i) }
func (d *listener) KeepChecked(_ page.Tree, _ *state.Version, i int, _ rows.Entries) {
	d.note("checked ", i)
}

func (d *listener) Committing(v *state.Version, _ []*state.Delta, served bool) bool {
	d.note("committing ", v.Seq())
	return served
}

// alone opens versions that have no pages in memory beside them.
func alone(tb testing.TB, fs vfs.FS, cache *listener) *versions.Disk {
	dir, scratch := storetest.Folder(tb, fs)
	memory, edits := budget.New(1<<20, 1<<20), seglog.New(dir, store.EditsSuffix, 1<<20)
	s, control, err := versions.Open(versions.Config{
		Params: testOptions(8, 16).Params, Dir: dir, Scratch: scratch, Edits: edits, Rows: storetest.RowOptions(tb), Budget: memory,
		Cache: func(uint32) versions.Cache { return cache }, Damaged: func(_ uint32, err error) { tb.Error(err) },
	})
	check(tb, err)
	memory.Rows = control.Source().DB
	tb.Cleanup(edits.Roll)
	tb.Cleanup(control.Source().DB.Close)
	return s
}

// withOneMore returns the version after a batch that adds a record to the one page of a shard.
func withOneMore(below *state.Layer, p *page.Page) *state.Version {
	seq := below.Seq + 1
	change := rows.Change{Record: page.Record{Key: numbered(int(seq)), ValueHash: sha256.Sum256([]byte("x"))}, Value: []byte("x"), Seq: seq}
	p.Records = append(p.Records, change.Record)
	top := state.NewLayer(0, &state.Delta{Seq: seq, Below: below, Changes: []rows.Change{change}})
	return state.FromList(top, nil, []wire.PageInfo{{Digest: page.Digest(testOptions(8, 16).Params, 0, 0, p)}}, state.Totals{})
}

func TestVersionsOutlastAPowerCutWithNoPagesAndTellTheirCache(t *testing.T) {
	fs, cache, p := vfs.NewCrashableMem(), new(listener), new(page.Page)
	first := withOneMore(state.SavedLayer(0, 0), p)
	second := withOneMore(first.Top(), p)
	check(t, alone(t, fs, cache).Commit([]versions.VersionEdit{{To: first, Epoch: 1}, {To: second, Epoch: 2, Served: true}}))

	s := alone(t, fs.CrashClone(vfs.CrashCloneCfg{}), cache)
	got, _, err := s.Load(0)
	if check(t, err); !got.Values().Equal(second.Values()) || got.Records() != 2 {
		t.Errorf("got batch %d with %d records, want the second", got.Seq(), got.Records())
	}
	s.Prune(0, 2, nil)
	check(t, s.Drop(0))
	want := []string{"committing 1", "repaged 1", "committing 2", "written 1", "checking", "checked 0", "counted 2", "aged 2", "dropped"}
	if !slices.Equal(cache.calls, want) {
		t.Errorf("the cache was told %q, want %q", cache.calls, want)
	}
}
