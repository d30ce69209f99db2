package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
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
