package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// A copier runs the commands that keep a copy of the watched keys. internal/tools/watchlog tests their rules against a model.
type copier struct {
	*testing.T
	from    *Cluster
	program string // unless it is today's
	to, dir string // the copy's config, and the home folder, which has the states
}

// The ways in which a watch's output reaches the copy.
const (
	byInto = `--into "$2"`
	byPipe = `--json | "$0" --config "$2" import -`
)

func (c copier) command(ctx context.Context, flags, way string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "sh", "-c", fmt.Sprintf(`"$0" --config "$1" watch --prefix %s %s %s`, watched, flags, way), cmp.Or(c.program, Binary(c)), c.from.ConfigPath(), c.to)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "HOME="+c.dir)
	return cmd
}

// want runs a watch up to the source's latest epoch. It must fail with some text in its output, or without one succeed.
func (c copier) want(text, flags, way string) string {
	c.Helper()
	out, err := c.command(c.Context(), fmt.Sprint(flags, " --until ", putText(c.T, c.from, "other", "")), way).CombinedOutput()
	if (err == nil) != (text == "") || !strings.Contains(string(out), text) {
		c.Fatalf("watch %s %s: got %v and %s, want %q", flags, way, err, out, text)
	}
	return string(out)
}

// wantImport is want for the import of a file.
func (c copier) wantImport(text, file string) {
	c.Helper()
	cmd := exec.CommandContext(c.Context(), cmp.Or(c.program, Binary(c)), "--config", c.to, "import", filepath.Join(c.dir, file))
	cmd.Env = append(os.Environ(), "HOME="+c.dir)
	if out, err := cmd.CombinedOutput(); (err == nil) != (text == "") || !strings.Contains(string(out), text) {
		c.Fatalf("%s: got %v and %s, want %q", file, err, out, text)
	}
}

func (c copier) differs() error {
	to := &Cluster{Client: Open(c, c.to)}
	got, want := watchedAt(c.T, to.Client, putText(c.T, to, "other", "")), watchedAt(c.T, c.from.Client, putText(c.T, c.from, "other", ""))
	if !maps.Equal(got, want) {
		return fmt.Errorf("the copy has %v, want %v", got, want)
	}
	return nil
}

func (c copier) put(key, value string) {
	c.Helper()
	if r := must(c.from.Client.Write(c.Context(), client.Write{Key: []byte(watched + key), Value: []byte(value), Delete: value == ""}))[0]; r.Outcome != client.Sealed {
		c.Fatalf("got %+v", r)
	}
}

func longWindow(o *devcluster.Options) { o.Spec.WindowEpochs = 40000 }

var advisedSince = regexp.MustCompile(`--since \d+`)

func TestACopyThatIsRecoveredStopsAndItsAdviceMendsIt(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDrill(t, quickBeats)
			d.appoint("k1")
			d.keepOffline()
			c := copier{T: t, from: Start(t, longWindow), to: d.kept(registry.ClientFile), dir: t.TempDir()}
			c.put("malware", "1")
			c.want("", "--initial --state first", way)
			var said strings.Builder
			var running *exec.Cmd
			ctx, cancel := context.WithTimeout(t.Context(), 6*Patience)
			defer cancel()
			backedUp := d.open(nil).put(t, "other", "")
			d.loseLastEpochs(backedUp, func() {
				d.open(nil).get(t, "other", backedUp+16) // An object may have been on its way.
				c.put("a", "1")
				c.put("malware", "")
				c.want("", "--state first", way)
				c.put("draft", "1")
				running = c.command(ctx, "--state first", way+" >/dev/null")
				running.Stderr = &said
				Check(t, running.Start())
				Eventually(t, c.differs)
			})
			d.restore("second", "k1")
			d.serveAll()

			// No further change comes to show it the loss.
			if err := running.Wait(); err == nil || ctx.Err() != nil || !strings.Contains(said.String(), "has LOST") || strings.Contains(said.String(), "signal") {
				t.Fatalf("the running copy ended with %v and %q", err, &said)
			}
			c.put("draft", "")
			since := advisedSince.FindString(c.want("has LOST changes: only those", "--state first", way))
			c.want("are still there", "--initial --state anew", way)
			c.want("", since+" --state second", way)
			Check(t, c.differs())
		})
	}
}

func TestAStateThatIsPutBackStepsThroughWhatItsCopyHas(t *testing.T) {
	t.Parallel()
	from := Start(t, longWindow)
	for name, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		t.Run(name, func(t *testing.T) {
			c := copier{T: t, from: from, to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
			c.put("a", "good")
			c.want("", "--initial --state state", way)
			backup := readFile(t, filepath.Join(c.dir, "state"))
			c.put("a", "malware")
			c.put("b", "malware")
			c.want("", "--state state --catch-up", way)
			c.put("a", "good")
			c.put("b", "")
			putBack := func() {
				Check(t, errors.Join(os.WriteFile(filepath.Join(c.dir, "state"), backup, 0o600), os.RemoveAll(filepath.Join(c.dir, "state.confirmed"))))
			}
			if putBack(); way == byPipe {
				c.want("without --catch-up", "--state state --catch-up", way)
				putBack()
				c.want("", "--state state", way)
			} else {
				c.want("", "--state state --catch-up", way)
			}
			Check(t, c.differs())
		})
	}
}

func TestNoOtherUseOfAStateLeavesACopyShort(t *testing.T) {
	t.Parallel()
	c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	c.put("a", "1")
	for state, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		c.want("", "--initial --state "+state, way)
		c.put(state, "1")
		c.want("feeds a copy", "--state "+state, "")
		c.want("", "--state "+state, way)
		Check(t, c.differs())
	}
	empty := c
	empty.to = Start(t, shortWindow).ConfigPath()
	empty.want("nothing here shows that they were imported", "--state pipe", byPipe)

	// Files are checked too, and may be imported again.
	empty.dir = t.TempDir()
	for _, day := range []string{"1", "2", "3"} {
		c.put("day", day)
		c.put("day"+day, "1")
		empty.want("", "--initial --state state --json", ">day"+day)
	}
	for _, step := range []struct{ file, want string }{{"day1", ""}, {"day3", "import that first"}, {"day2", ""}, {"day2", ""}, {"day3", ""}} {
		empty.wantImport(step.want, step.file)
	}
	Check(t, empty.differs())
}

// The filter hides the file of confirmations, as ssh or a container does.
func TestTheRunThatFillsAGapMayNotPassOverEpochs(t *testing.T) {
	t.Parallel()
	const hidden = `--json | sed -u 's/[.]confirmed/.elsewhere/' | `
	const remote = hidden + `"$0" --config "$2" import -`
	c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	c.put("a", "1")
	c.want("", "--initial --state first", remote)
	c.put("draft", "1")
	c.want("", "--state first", hidden+"cat")
	putText(t, &Cluster{Client: Open(t, c.to)}, watched+"draft", "1") // As if an import had been killed with that under way.
	c.put("draft", "")
	since := advisedSince.FindString(c.want("without --catch-up", "--state first", remote))
	c.want("without --catch-up until", since+" --state second --catch-up", remote)
	c.want("", since+" --state third --catch-up", byInto)
	Check(t, c.differs())
}

func TestACopyOfTheLastReleaseGoesOn(t *testing.T) {
	t.Parallel()
	c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
	released := c
	released.program = Release(t, "17d23150")
	for name, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		for _, state := range []string{name, name + "-without-bookmark"} {
			c.put(state, "1")
			if released.want("", "--initial --state "+state, way); state != name {
				Check(t, os.RemoveAll(filepath.Join(c.dir, ".shardroot")))
			}
			for _, value := range []string{"2", ""} {
				c.put(state, value)
				c.want("", "--state "+state, way)
				Check(t, c.differs())
			}
		}
	}
}

// The copy would have the older value of one key, beside a key that came later.
func TestAStateThatWasPutBackMayNotEndBeforeWhatTheCopyHas(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]string{"into": byInto, "pipe": byPipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := copier{T: t, from: Start(t, longWindow), to: Start(t, shortWindow).ConfigPath(), dir: t.TempDir()}
			c.put("a", "1")
			c.want("", "--initial --state state", way)
			backup := readFile(t, filepath.Join(c.dir, "state"))
			until := putText(t, c.from, watched+"a", "2")
			c.put("a", "3")
			c.put("b", "1")
			c.want("", "--state state", way)
			Check(t, os.WriteFile(filepath.Join(c.dir, "state"), backup, 0o600))
			out, err := c.command(t.Context(), fmt.Sprint("--state state --until ", until), way).CombinedOutput()
			if err == nil || !strings.Contains(string(out), "which is after --until") {
				t.Errorf("got %v and %s, want a refusal", err, out)
			}
			Check(t, c.differs())
			c.want("", "--state state", way)
			Check(t, c.differs())
		})
	}
}
