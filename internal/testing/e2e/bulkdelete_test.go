package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// putNumbered writes so many records under each prefix, and returns an epoch that has them all.
func putNumbered(t *testing.T, c *Cluster, count int, prefixes ...string) (epoch uint64) {
	t.Helper()
	var writes []client.Write
	for _, prefix := range prefixes {
		for i := range count {
			writes = append(writes, client.Write{Key: fmt.Appendf(nil, "%s%05d", prefix, i), Value: []byte("v")})
		}
	}
	results, err := c.Client.Write(t.Context(), writes...)
	Check(t, err)
	for _, r := range results {
		epoch = max(epoch, r.Epoch)
	}
	return epoch
}

func TestARangeIsDeletedAndNothingBesideIt(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	putNumbered(t, c, 1000, "0/", "a/", "a0", "z/", "\xff")
	for _, wrong := range [][]string{
		{}, {"--prefix="}, {"--start=a"}, {"--start=", "--end=z"}, {"--prefix=", "--end=z"}, {"a", "--prefix=a"}, {"a", "z"}, {"--prefix=a", "--if-absent"},
	} {
		sh.text(t, exitUsage, append([]string{"delete"}, wrong...)...)
	}
	for _, q := range []verify.Question{{}, {Start: []byte("a")}} {
		if _, _, err := c.Client.DeleteRange(t.Context(), q); !errors.Is(err, client.ErrUnbounded) {
			t.Errorf("%+v: got %v, want ErrUnbounded", q, err)
		}
	}
	sh.last(t, 0, "delete", "--prefix=a/").want(t, "deleted", 1000, "kept", 0)
	last := sh.last(t, 0, "delete", "--start=0/00001", "--end=z/00999")
	last.want(t, "deleted", 2998)
	if deleted, kept, err := c.Client.DeleteRange(t.Context(), verify.Prefix([]byte{0xff})); deleted != 1000 || kept != 0 || err != nil {
		t.Errorf("got %d deleted, %d kept and %v; want 1000 deleted", deleted, kept, err)
	}
	left := slices.Sorted(maps.Keys(contents(t, c.Client, client.MinEpoch(epochOf(t, last)))))
	if want := []string{"0/00000", "z/00999"}; !slices.Equal(left, want) {
		t.Errorf("got %q, want %q", left, want)
	}
	sh.last(t, 0, "delete", "--prefix=a/").want(t, "deleted", 0)
}

func TestARangeDeleteKeepsWhatChangedAfterItWasRead(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	putNumbered(t, c, 10, "a/")
	// A record changes just after the epoch at which the range is read.
	change := sync.OnceValue(func() uint64 { return pinnedWrite(t, c, "a/00003", "newer") })
	behind := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if query := r.URL.Query(); r.URL.Path == httpwire.PathRange {
			query.Del("min_epoch")
			query.Set("epoch", fmt.Sprint(change()-1))
			r.URL.RawQuery = query.Encode()
		}
		return ""
	})
	behind.last(t, 0, "delete", "--prefix=a/").want(t, "deleted", 9, "kept", 1)
	shell{config: c.ConfigPath()}.last(t, 0, "get", "a/00003").want(t, "value", "newer")
}

func TestARangeDeleteKeepsToItsCredential(t *testing.T) {
	t.Parallel()
	c := Start(t)
	putNumbered(t, c, 1500, "a/", "b/")
	issued := shell{config: c.ConfigPath()}.last(t, 0, "issue", "publisher", "slow", "--prefix=a/", "--rate=200", "--out", filepath.Join(t.TempDir(), "slow"))
	sh := shell{config: issued.text("config")}
	sh.text(t, exitRefused, "delete", "--prefix=b/").want(t, exitRefused, "forbidden")
	sh.last(t, 0, "delete", "--prefix=a/").want(t, "deleted", 1500)
}

func TestWhatAWatchPrintsImportsIntoAnotherRegistry(t *testing.T) {
	t.Parallel()
	from, to, random := Start(t), Start(t, shortWindow), rand.New(rand.NewPCG(7, 8))
	first := churn(t, from.Client, random, 300)
	churn(t, from.Client, random, 300)
	last := churn(t, from.Client, random, 300)
	changes := shell{config: from.ConfigPath()}.text(t, 0, "watch", "--json", "--initial", "--prefix", watched, fmt.Sprint("--since=", first), fmt.Sprint("--until=", last))
	want := watchedAt(t, from.Client, last)
	imported := shell{config: to.ConfigPath()}.with(changes.Stdout).last(t, 0, "import", "-")
	if got := watchedAt(t, to.Client, epochOf(t, imported)); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnInterruptedImportFinishesWhatAWatchPrints(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	importing := daemon.Child(t.Context(), []string{Binary(t), "--config", c.ConfigPath(), "import", "-"}, t.Output())
	pipe, err := importing.StdinPipe()
	Check(t, err)
	Check(t, importing.Start())
	present := func(key string) func() error {
		return func() error {
			if answer, err := c.Client.Get(t.Context(), []byte(key)); err != nil || answer.Present {
				return err
			}
			return fmt.Errorf("%s is absent", key)
		}
	}
	fmt.Fprintln(pipe, `{"event":"start","epoch":1,"root":""}`)
	fmt.Fprintln(pipe, `{"event":"put","key":"a","value":"1"}`)
	Eventually(t, present("a"))
	Check(t, importing.Process.Signal(os.Interrupt))
	pinnedWrite(t, c, "other", "1")
	fmt.Fprintln(pipe, `{"event":"put","key":"b","value":"2"}`)
	Check(t, errors.Join(pipe.Close(), importing.Wait()))
	Eventually(t, present("b"))
}

func TestARangeDeleteStopsWhenItsEpochIsGone(t *testing.T) {
	t.Parallel()
	c := Start(t)
	putNumbered(t, c, httpwire.MaxRangeRecords+1, "a/")
	var begun atomic.Bool
	change := sync.OnceValue(func() uint64 { return pinnedWrite(t, c, "a/new", "newer") })
	behind := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if r.URL.Path != httpwire.PathRange || !begun.Swap(true) || !r.URL.Query().Has("epoch") {
			return ""
		}
		change()
		return httpwire.OutsideWindow
	})
	behind.text(t, exitRefused, "delete", "--prefix=a/").want(t, exitRefused, "deleting the range again")
	shell{config: c.ConfigPath()}.last(t, 0, "get", "a/new").want(t, "value", "newer")
}

// finishCopy has more than the usual patience, since the run first waits for an earlier one's writes to expire.
func finishCopy(t *testing.T, from *Cluster, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 4*Patience)
	defer cancel()
	runTool(t, exec.CommandContext(ctx, Binary(t), append(args, "--config", from.ConfigPath())...))
}

func TestAKilledCopyLosesNoChange(t *testing.T) {
	t.Parallel()
	from := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 2000 })
	to, random := Start(t, shortWindow), rand.New(rand.NewPCG(9, 10))
	args := []string{"watch", "--initial", "--prefix", watched, "--state", filepath.Join(t.TempDir(), "state"), "--into", to.ConfigPath()}
	var last uint64
	for range 4 {
		copying := daemon.Child(t.Context(), append([]string{Binary(t), "--config", from.ConfigPath()}, args...), io.Discard)
		Check(t, copying.Start())
		for range 2 + random.IntN(3) {
			last = churn(t, from.Client, random, 100)
		}
		Check(t, copying.Process.Kill())
		_ = copying.Wait() // It was killed.
	}
	finishCopy(t, from, append(args, fmt.Sprint("--until=", last))...)
	if got, want := watchedAt(t, to.Client, pinnedWrite(t, to, "other", "1")), watchedAt(t, from.Client, last); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACopyPassesNoChangeThatWasRefused(t *testing.T) {
	t.Parallel()
	from, to := Start(t), Start(t, shortWindow)
	narrow := shell{config: to.ConfigPath()}.last(t, 0, "issue", "publisher", "narrow", "--prefix=a/", "--out", filepath.Join(t.TempDir(), "narrow"))
	epoch, sh := putNumbered(t, from, 1, "a/", "b/"), shell{config: from.ConfigPath()}
	args := []string{"watch", "--initial", "--prefix=", fmt.Sprint("--until=", epoch), "--state", filepath.Join(t.TempDir(), "state"), "--into"}
	sh.text(t, 2, append(args, from.ConfigPath())...).want(t, 2, "the registry that is watched")
	sh.text(t, exitRefused, append(args, narrow.text("config"))...).want(t, exitRefused, "forbidden")
	began := newestEpoch(t, to.Client)
	finishCopy(t, from, append(args, to.ConfigPath())...)
	if epochs := newestEpoch(t, to.Client) - began; epochs <= verify.AppealBeats+to.Nodes[0].Folder.Settings.JudgedLag() {
		t.Errorf("the second run wrote after %d epochs, while the first one's signatures may still have been good", epochs)
	}
	shell{config: to.ConfigPath()}.last(t, 0, "get", "b/00000", fmt.Sprint("--epoch=", pinnedWrite(t, to, "other", "1"))).want(t, "value", "v")
}

func TestAStateThatHasFedOneRegistryFeedsNoOther(t *testing.T) {
	t.Parallel()
	from, to, other := Start(t), Start(t, shortWindow), Start(t, shortWindow)
	state := filepath.Join(t.TempDir(), "state")
	args := func(into *Cluster, until uint64) []string {
		return []string{"watch", "--initial", "--prefix=", fmt.Sprint("--until=", until), "--state", state, "--into", into.ConfigPath()}
	}
	finishCopy(t, from, args(to, pinnedWrite(t, from, "a", "1"))...)
	// The other registry would lack a, and the first one b.
	shell{config: from.ConfigPath()}.text(t, 2, args(other, pinnedWrite(t, from, "b", "2"))...).want(t, 2, "a new --state")
	finishCopy(t, from, args(to, pinnedWrite(t, from, "c", "3"))...)
	shell{config: to.ConfigPath()}.last(t, 0, "get", "b", fmt.Sprint("--epoch=", pinnedWrite(t, to, "other", "1"))).want(t, "value", "2")
}

func TestTheImportOfAWatchsFileEndsIfNoNodeAnswers(t *testing.T) {
	t.Parallel()
	c, file := Start(t), filepath.Join(t.TempDir(), "changes")
	for _, p := range c.Nodes {
		p.Kill()
	}
	lines := `{"event":"start","epoch":1,"root":""}` + strings.Repeat("\n"+`{"event":"put","key":"a","value":"1"}`, 50_000)
	Check(t, os.WriteFile(file, []byte(lines), 0o600))
	shell{config: c.ConfigPath()}.text(t, 1, "import", file).want(t, 1, "stopped before the end")
}
