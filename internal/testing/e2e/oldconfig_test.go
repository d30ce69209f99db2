package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// The TypeScript client has the same cases, in js/test/history.test.js.
func TestStatesAndConfigsFromBeforeKeepHistoryHideNothing(t *testing.T) {
	t.Parallel()
	c, dir := Start(t), t.TempDir()
	sh, old := shell{config: c.ConfigPath()}, shell{config: filepath.Join(dir, "old.json")}
	Check(t, os.WriteFile(old.config, readFile(t, sh.config), 0o600))
	unaware, options := Open(t, old.config), client.WatchOptions{Keys: names("k/a", "k/b")}
	saveAt := func(epoch uint64) *client.WatchState {
		return must(unaware.Watch(t.Context(), options, client.AtEpoch(epoch))).State()
	}
	before := saveAt(putText(t, c, "w", "1"))
	sh.last(t, 0, "keep-history", "k/")
	c.Client = Open(t, c.ConfigPath())
	first := putText(t, c, "k/a", "first")
	since, state := saveAt(first), "--state="+filepath.Join(dir, "state")
	old.text(t, 0, "watch", "--key=k/a", state, fmt.Sprint("--until=", first))
	whole := must(unaware.Watch(t.Context(), client.WatchOptions{Prefix: []byte("k/")}, client.AtEpoch(first)))
	putText(t, c, "k/a", "evil")
	last := putText(t, c, "k/a", "first")

	for _, test := range []struct {
		state *client.WatchState
		want  string
	}{{before, "k/a=first k/a:first k/a:evil k/a:first"}, {since, "k/a:first k/a:evil"}} {
		w := c.Client.ResumeWatch(test.state, false)
		Check(t, w.CheckHistory())
		update := must(w.CatchUp(t.Context()))
		if got := describeUpdate(update); got != test.want || !c.Client.IsWatchOf(test.state, options) {
			t.Errorf("from epoch %d got %q, want %q", update.Since, got, test.want)
		}
		// The difference between the two states leads to one that goes on with the versions.
		w = c.Client.ResumeWatch(must(client.ParseWatchState(test.state.Bytes(), w.State().BytesSince(test.state))), false)
		if got := w.State().Spans()[1]; string(got.End) != "k/b\x01" {
			t.Errorf("the saved state has the span %q", got)
		}
		Check(t, w.CheckHistory())
	}
	if out := sh.text(t, 0, "watch", "--key=k/a", "--check-history", "--catch-up", state, fmt.Sprint("--until=", last)); strings.Count(out.Stdout, "version\t") != 2 {
		t.Errorf("the command printed %s, want two versions", out.Stdout)
	}

	// A step in parts has versions only if it checks them, and otherwise says so.
	for _, checks := range []bool{false, true} {
		w, versions := c.Client.ResumeWatch(since, false), 0
		if checks {
			Check(t, w.CheckHistory())
		}
		update := must(w.CatchUpInParts(t.Context(), last, func(_ uint64, part []client.Change) error { versions += len(part); return nil }))
		if checks && versions != 2 || update.NetOnly == checks {
			t.Errorf("with checks %v there were %d versions, and NetOnly is %v", checks, versions, update.NetOnly)
		}
	}

	// An old config gets no version as a record, and still gets a record that only looks like one.
	must(unaware.Root(t.Context(), client.MinEpoch(last)))
	if update, err := whole.CatchUp(t.Context()); !errors.Is(err, client.ErrOldConfig) {
		t.Errorf("a watch with the old config got %+v (%v)", update, err)
	} else if got := describeUpdate(must(c.Client.ResumeWatch(whole.State(), false).CatchUp(t.Context()))); got != "k/a:first k/a:evil" {
		t.Errorf("with the new one it got %q", got)
	}
	old.text(t, 4, "watch", "--prefix=k/", "--initial").want(t, 4, "from before keep-history")
	alike := putText(t, c, string(kept.Stamp{Epoch: first}.Of([]byte("x"))), "")
	for prefix, want := range map[string]error{"k/": client.ErrOldConfig, "x": nil} {
		for _, err := range unaware.Range(t.Context(), verify.Prefix([]byte(prefix)), client.MinEpoch(alike)) {
			if !errors.Is(err, want) {
				t.Errorf("the range of %s gave %v, want %v", prefix, err, want)
			}
		}
	}
}
