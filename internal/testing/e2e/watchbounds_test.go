package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func epochOf(t *testing.T, line object) uint64 {
	t.Helper()
	epoch, err := strconv.ParseUint(line.text("epoch"), 10, 64)
	Check(t, err)
	return epoch
}

// pinnedWrite makes a write, and keeps its epoch and the one before provable.
func pinnedWrite(t *testing.T, c *Cluster, key, value string) uint64 {
	t.Helper()
	result, err := c.Client.Put(t.Context(), []byte(key), []byte(value))
	Check(t, err)
	_, err = c.Operator(t).Amend(t.Context(), wire.Amendment{Pin: []uint64{result.Epoch - 1, result.Epoch}})
	Check(t, err)
	return result.Epoch
}

func shortWindow(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 30 }

func TestWatchEndsAtUntilOrFails(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	sh, state := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "state")
	watch := func(until uint64) []string {
		return []string{"watch", "--prefix=pkg/", "--state", state, fmt.Sprint("--until=", until)}
	}
	first := pinnedWrite(t, c, "pkg/first", "1")
	missed := epochOf(t, sh.last(t, 0, "put", "pkg/missed", "1"))
	sh.text(t, 0, "put", "other", "1")
	wanted := pinnedWrite(t, c, "pkg/wanted", "1")
	late := epochOf(t, sh.last(t, 0, "put", "pkg/late", "1"))
	awaitForgotten(t, c, late)

	sh.last(t, 0, watch(first)...).want(t, "event", "start", "epoch", first, "records", 1)
	sh.text(t, exitRefused, watch(missed)...).want(t, exitRefused, "cannot be proven any more")
	sh.last(t, 0, watch(wanted)...).want(t, "event", "epoch", "epoch", wanted, "changes", 2)
	sh.text(t, exitUsage, watch(first)...)
	hashes := sh.text(t, 0, "watch", "--prefix=pkg/", "--keys-only", fmt.Sprint("--since=", wanted-1), fmt.Sprint("--until=", wanted))
	hashes.want(t, 0, "put\tpkg/wanted\t6b86b273ff34fce19d6b804eff5a3f5747ada4eaa22f1d49c01e52ddb7875b4b\n")

	// One that is interrupted has not done its job. Meanwhile its state is its own.
	running, output := background(t, append([]string{Binary(t), "--config", sh.config}, watch(1<<40)...)...)
	_, err := output.ReadString('\n')
	Check(t, err)
	sh.text(t, 1, watch(1<<40)...).want(t, 1, "is in use")
	Check(t, running.Process.Signal(os.Interrupt))
	_, _ = io.Copy(io.Discard, output)
	if err := running.Wait(); running.ProcessState.ExitCode() != 1 {
		t.Errorf("after Ctrl-C: got %v, want exit code 1", err)
	}
}

func TestAWatchThatIsKilledWhilePrintingRepeatsThatStep(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	sh, watch := shell{config: c.ConfigPath()}, []string{"watch", "--prefix=pkg/", "--state", filepath.Join(t.TempDir(), "state")}
	running, output := background(t, append([]string{Binary(t), "--config", sh.config}, watch...)...)
	_, err := output.ReadString('\n')
	Check(t, err)

	// The value overfills the pipe, so the kill comes in the middle of its step.
	large := strings.Repeat("x", client.MaxValueBytes)
	result, err := c.Client.Put(t.Context(), []byte("pkg/a"), []byte(large))
	Check(t, err)
	for {
		start, err := output.Peek(len("put\t"))
		if Check(t, err); string(start) == "put\t" {
			break
		}
		_, err = output.ReadString('\n')
		Check(t, err)
	}
	Check(t, running.Process.Kill())
	_ = running.Wait()
	awaitForgotten(t, c, epochOf(t, sh.last(t, 0, "delete", "pkg/a")))

	until := pinnedWrite(t, c, "other", "1")
	var events []string
	lines := sh.lines(t, 0, append(watch, fmt.Sprint("--until=", until))...)
	for _, line := range lines {
		if line["key"] != nil {
			events = append(events, line.text("event"))
		}
	}
	lines[0].want(t, "event", "start", "epoch", result.Epoch-1, "records", 0)
	if fmt.Sprint(events) != "[put delete]" || lines[1].text("value") != large {
		t.Errorf("got the changes %q, want the put again, and then its delete", events)
	}
}

// frontThatRefuses returns a shell whose reads get the code that refuse returns, unless that is empty.
func frontThatRefuses(t *testing.T, c *Cluster, refuse func(*http.Request) httpwire.Code) shell {
	node, err := url.Parse(c.Nodes[0].URL)
	Check(t, err)
	proxy := httputil.NewSingleHostReverseProxy(node)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if code := refuse(r); code != "" {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(w, `{"error":%q,"epoch":0}`, code)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return shell{config: c.ConfigPath()}.changeConfig(t, func(c *client.Config) { c.Front = front.URL })
}

func TestWatchWaitsAtItsStartAndPassesAnEpochThatNoNodeHolds(t *testing.T) {
	t.Parallel()
	c := Start(t, shortWindow)
	lost := pinnedWrite(t, c, "pkg/a", "1")
	// The watch waits until the lost epoch has left the window. By then the next may have too, but for a pin.
	last := lost + 1
	_, err := c.Client.Root(t.Context(), client.MinEpoch(last))
	Check(t, err)
	_, err = c.Operator(t).Amend(t.Context(), wire.Amendment{Pin: []uint64{last}})
	Check(t, err)
	var away atomic.Bool
	away.Store(true)
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if away.Load() {
			return httpwire.Unavailable
		} else if r.URL.Path != httpwire.PathRoot && r.URL.Query().Get("epoch") == fmt.Sprint(lost) {
			return httpwire.NotHeld
		}
		return ""
	})
	running, output := background(t, "sh", "-c", `exec "$@" 2>&1`, "sh", Binary(t), "--config", sh.config, "watch", "--prefix=pkg/",
		fmt.Sprint("--since=", lost-1), fmt.Sprint("--until=", last))
	if line, err := output.ReadString('\n'); !strings.Contains(line, "not started") {
		t.Fatalf("got %q, %v; want it to say that it waits", line, err)
	}
	away.Store(false)
	said, err := io.ReadAll(output)
	Check(t, err)
	if err := running.Wait(); err != nil || !strings.Contains(string(said), "put\tpkg/a\t1\n1 epoch could no longer") {
		t.Errorf("got %s, %v; want the change, and only the lost epoch passed over", said, err)
	}
	if s, err := c.Client.Statement(t.Context(), 0); err != nil || s.WindowStart+1 < last {
		t.Errorf("got %v and %v: it passed epoch %d while that was in the window", s, err, lost)
	}
}

// With witnesses, each question for the latest root takes as long as they do.
func TestAWatchThatIsBehindDoesNotWaitForTheLatestRootAtEachStep(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	const steps = 12
	Eventually(t, func() error {
		_, err := c.Client.Root(t.Context(), client.AtEpoch(steps+1))
		return err
	})
	var asked atomic.Int64
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if r.URL.Path == httpwire.PathRoot && !r.URL.Query().Has("epoch") {
			asked.Add(1)
		}
		return ""
	})
	sh.last(t, 0, "watch", "--since=0", fmt.Sprint("--until=", steps)).want(t, "epoch", steps)
	if got := asked.Load(); got >= steps {
		t.Errorf("it asked for the latest root %d times in %d steps", got, steps)
	}
}

// However long its last save took, a watch has nothing better to do then.
func TestAWatchPrintsAllItHasBeforeItWaitsForARoot(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	dir := t.TempDir()
	output := filepath.Join(dir, "output")
	var waits atomic.Int64
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if next, err := strconv.Atoi(r.URL.Query().Get("min_epoch")); err == nil && next > 1 {
			if said, _ := os.ReadFile(output); !strings.Contains(string(said), fmt.Sprint("epoch ", next-1, " ")) {
				t.Errorf("it waits for epoch %d, and has printed only:\n%s", next, said)
			}
			waits.Add(1)
		}
		return ""
	})
	Eventually(t, func() error {
		_, err := c.Client.Root(t.Context(), client.AtEpoch(3))
		return err
	})
	background(t, "sh", "-c", `exec "$@" >"$0"`, output, Binary(t), "--config", sh.config, "watch", "--since=0", "--state", filepath.Join(dir, "state"))
	Eventually(t, func() error {
		if waits.Load() < 3 {
			return errors.New("the watch has not caught up")
		}
		return nil
	})
}

func TestAWatchStartsAtItsUntilThoughNoRootIsTheLatest(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.WindowEpochs = 3, 1, 1000 })
	until := epochOf(t, shell{config: c.ConfigPath()}.last(t, 0, "put", "pkg/a", "1"))
	sh := frontThatRefuses(t, c, func(r *http.Request) httpwire.Code {
		if r.URL.Path == httpwire.PathRoot && !r.URL.Query().Has("epoch") {
			return httpwire.Stale
		}
		return ""
	})
	_, output := background(t, "sh", "-c", `exec "$@" 2>&1`, "sh", Binary(t), "--config", sh.config, "watch", "--prefix=pkg/", fmt.Sprint("--until=", until))
	if line, err := output.ReadString('\n'); !strings.Contains(line, fmt.Sprint("1 record under pkg/, starting at epoch ", until, " ")) {
		t.Errorf("got %q, %v; want it to start at epoch %d", line, err, until)
	}
}
