package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// startPipe starts watch --state --json | import -, with tee between the two if it is filtered.
func startPipe(ctx context.Context, t *testing.T, from, to *Cluster, filtered bool, flags ...string) (watching, importing *exec.Cmd) {
	t.Helper()
	watching = daemon.Child(ctx, append([]string{Binary(t), "--config", from.ConfigPath(), "watch", "--json", "--initial", "--prefix", watched}, flags...), t.Output())
	importing = daemon.Child(ctx, []string{Binary(t), "--config", to.ConfigPath(), "import", "-"}, t.Output())
	importing.Env = append(importing.Environ(), "HOME="+filepath.Dir(to.ConfigPath())) // It keeps a bookmark there.
	stages := []*exec.Cmd{watching, importing}
	if filtered {
		tee := daemon.Child(ctx, []string{"tee"}, t.Output())
		t.Cleanup(func() { _ = tee.Wait() }) // It may die of its reader's end.
		stages = []*exec.Cmd{watching, tee, importing}
	}
	for i := range stages[1:] {
		reader, writer, err := os.Pipe()
		Check(t, err)
		defer reader.Close()
		defer writer.Close()
		stages[i].Stdout, stages[i+1].Stdin = writer, reader
	}
	for _, stage := range stages {
		Check(t, stage.Start())
	}
	return watching, importing
}

func TestAKilledPipeLosesNoChange(t *testing.T) {
	t.Parallel()
	from := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 4000 })
	to, random, state := Start(t, shortWindow), rand.New(rand.NewPCG(11, 12)), "--state="+filepath.Join(t.TempDir(), "state")
	ctx, cancel := context.WithTimeout(t.Context(), 6*Patience)
	defer cancel()
	churn(t, from.Client, random, 300)
	for round := range 6 {
		watching, importing := startPipe(ctx, t, from, to, round >= 3, state)
		// The kill comes once the run is copying, and is not waiting for the last one's writes.
		pinnedWrite(t, from, watched+"round", fmt.Sprint(round))
		Eventually(t, func() error {
			if answer, err := to.Client.Get(ctx, []byte(watched+"round")); err != nil || string(answer.Value) == fmt.Sprint(round) {
				return err
			}
			return errors.New("the copy is behind")
		})
		// The import then falls behind, with some lines read and others still in the pipe.
		for i, stall := 0, random.IntN(3); i < 6; i++ {
			if churn(t, from.Client, random, 60); i == stall {
				Check(t, importing.Process.Signal(syscall.SIGSTOP))
			}
		}
		for _, victim := range [][]*exec.Cmd{{importing}, {watching}, {importing, watching}}[round%3] {
			Check(t, victim.Process.Kill())
		}
		_ = importing.Process.Signal(syscall.SIGCONT) // It may be dead.
		churn(t, from.Client, random, 20)
		_, _ = watching.Wait(), importing.Wait() // Either may fail.
	}
	last := churn(t, from.Client, random, 20)
	watching, importing := startPipe(ctx, t, from, to, false, state, fmt.Sprint("--until=", last))
	Check(t, errors.Join(watching.Wait(), importing.Wait()))
	if got, want := watchedAt(t, to.Client, pinnedWrite(t, to, "other", "1")), watchedAt(t, from.Client, last); !maps.Equal(got, want) {
		t.Errorf("the copy has %d records and differs from the source, which has %d", len(got), len(want))
	}
	again := shell{config: from.ConfigPath()}.text(t, 0, "watch", "--json", "--prefix", watched, state, fmt.Sprint("--until=", last))
	if strings.Contains(again.Stdout, `"key"`) {
		t.Errorf("confirmed changes were printed again: %s", again.Stdout)
	}
}

func TestAPipePassesNoChangeThatWasRefused(t *testing.T) {
	t.Parallel()
	from, to := Start(t), Start(t, shortWindow)
	narrow := shell{config: to.ConfigPath()}.last(t, 0, "issue", "publisher", "narrow", "--prefix=a/", "--out", filepath.Join(t.TempDir(), "narrow"))
	const pipe = `"$0" --config "$1" watch --json --initial --prefix= --until "$2" --state "$3" | HOME="$3.home" "$0" --config "$4" import -`
	args := []string{"-c", pipe, Binary(t), from.ConfigPath(), fmt.Sprint(putNumbered(t, from, 1, "a/", "b/")), filepath.Join(t.TempDir(), "state")}
	if out, err := exec.CommandContext(t.Context(), "sh", append(args, narrow.text("config"))...).CombinedOutput(); err == nil {
		t.Fatalf("got %s, want a refusal", out)
	}
	runTool(t, exec.CommandContext(t.Context(), "sh", append(args, to.ConfigPath())...))
	shell{config: to.ConfigPath()}.last(t, 0, "get", "b/00000", fmt.Sprint("--epoch=", pinnedWrite(t, to, "other", "1"))).want(t, "value", "v")
}

func TestAnImportSaysThatItCannotConfirmSteps(t *testing.T) {
	t.Parallel()
	lines := `{"event":"start","epoch":1,"root":"","confirm":{"file":"/elsewhere/state.confirmed","run":"A"}}` + "\n" + `{"event":"put","key":"a","value":"1"}` + "\n"
	out := shell{config: Start(t).ConfigPath()}.with(lines).text(t, 0, "import", "-")
	if !strings.Contains(out.Stderr, "--into") || !strings.Contains(out.Stdout, "1 record sealed") {
		t.Errorf("got %+v, want the record imported, and a warning that names --into", out)
	}
}

// The filter hides the file of confirmations, as ssh or a container does.
func TestARemoteImportStopsAtAGapAndSaysHowToFillIt(t *testing.T) {
	t.Parallel()
	from := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 4000 })
	to, dir := Start(t, shortWindow), t.TempDir()
	pipe := func(reader, state string, until uint64, flags string) (string, error) {
		const script = `"$0" --config "$1" watch --json --prefix= --until "$2" --state "$3" $5 | sed -u 's/[.]confirmed/.elsewhere/' | `
		cmd := exec.CommandContext(t.Context(), "sh", "-c", script+reader, Binary(t), from.ConfigPath(), fmt.Sprint(until), filepath.Join(dir, state), to.ConfigPath(), flags)
		cmd.Env = append(os.Environ(), "HOME="+dir)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	const importing, losing = `"$0" --config "$4" import -`, "cat >/dev/null"
	succeed := func(out string, err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	succeed(pipe(importing, "state", pinnedWrite(t, from, "a", "1"), "--initial"))
	sealed := pinnedWrite(t, from, "b", "2")
	succeed(pipe(importing, "state", sealed, ""))
	succeed(pipe(losing, "state", pinnedWrite(t, from, "c", "3"), ""))
	last, since := pinnedWrite(t, from, "d", "4"), fmt.Sprint("--since ", sealed)
	if out, err := pipe(importing, "state", last, ""); err == nil || !strings.Contains(out, since+" ") {
		t.Fatalf("got %v and %s, want a stop that names %s", err, out, since)
	}
	into := func(home, state string, until uint64) (string, error) {
		cmd := exec.CommandContext(t.Context(), Binary(t), "--config", from.ConfigPath(), "watch", "--prefix=", fmt.Sprint("--until=", until), "--state", filepath.Join(dir, state), "--into", to.ConfigPath())
		cmd.Env = append(os.Environ(), "HOME="+home)
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	// Neither --into nor a move of the state is a way past the gap, wherever the bookmark is.
	for home, want := range map[string]string{dir: since + " ", t.TempDir(): "--since", "": "--since"} {
		if out, err := into(home, "state", last); err == nil || !strings.Contains(out, want) {
			t.Fatalf("--into with HOME=%s: got %v and %s, want a stop that names %s", home, err, out, want)
		}
	}
	Check(t, os.Rename(filepath.Join(dir, "state"), filepath.Join(dir, "moved")))
	if out, err := pipe(importing, "moved", last, ""); err == nil || !strings.Contains(out, since+" ") {
		t.Fatalf("the moved state: got %v and %s, want a stop that names %s", err, out, since)
	}
	succeed(pipe(importing, "new", last, since))
	// Without a gap, the two ways may take turns.
	succeed(into(dir, "new", pinnedWrite(t, from, "e", "5")))
	succeed(pipe(importing, "new", pinnedWrite(t, from, "f", "6"), ""))
	succeed(into(dir, "new", pinnedWrite(t, from, "g", "7")))
	succeed(into("", "new", pinnedWrite(t, from, "h", "8")))
	succeed(into("", "new", pinnedWrite(t, from, "i", "9")))
	shell{config: to.ConfigPath()}.last(t, 0, "get", "c", fmt.Sprint("--epoch=", pinnedWrite(t, to, "other", "1"))).want(t, "value", "3")
}
