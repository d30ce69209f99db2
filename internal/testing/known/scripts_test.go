package known_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/testing/e2e"
	"github.com/shardroot/shardroot/internal/testing/known"
)

var runScripts = flag.Bool("scripts", false, "run the scripts of testdata, which need Linux, root and an otherwise quiet machine")

const (
	// A bug that any of so many runs shows is still there.
	tries       = 3
	scriptLimit = 10 * time.Minute
	portsEach   = 200
	// atTimesFile, beside a script, says why that shows its bug only at times.
	atTimesFile = "at-times"
)

const root = "../../.."

func TestMain(m *testing.M) { e2e.Main(m) }

func scripts(t *testing.T) []string {
	paths, err := filepath.Glob(filepath.Join("testdata", "*", "*", "run.sh"))
	e2e.Check(t, err)
	return paths
}

func nameOf(script string) string { return filepath.Base(filepath.Dir(script)) }

func TestScripts(t *testing.T) {
	if !*runScripts {
		t.Skip("runs only with -scripts")
	}
	checkout, err := filepath.Abs(root)
	e2e.Check(t, err)
	env := append(os.Environ(), "SR="+e2e.Binary(t), "OLD="+e2e.Release(t, e2e.FirstRelease), "REPO="+checkout, "PYTHONDONTWRITEBYTECODE=1")
	ports := make(chan int, len(scripts(t))) // Those that a script has used serve the next.
	for _, script := range scripts(t) {
		t.Run(nameOf(script), func(t *testing.T) {
			t.Parallel()
			var port int
			select {
			case port = <-ports:
			default:
				port = devcluster.FreePorts(portsEach)
			}
			defer func() { ports <- port }()
			env := append([]string{fmt.Sprint("PORT=", port)}, env...)
			if _, err := os.Stat(filepath.Join(filepath.Dir(script), atTimesFile)); err == nil {
				known.BugAtTimes(t, nameOf(script), run(t, script, env))
				return
			}
			var shown error
			for try := 0; try < tries && shown == nil; try++ {
				shown = run(t, script, env)
			}
			known.Bug(t, nameOf(script), shown)
		})
	}
}

// run returns the script's last line if it showed its bug. It logs any other end.
func run(t *testing.T, script string, env []string) error {
	ctx, cancel := context.WithTimeout(t.Context(), scriptLimit)
	defer cancel()
	path, err := filepath.Abs(script)
	e2e.Check(t, err)
	cmd := exec.CommandContext(ctx, "bash", path)
	cmd.Env, cmd.SysProcAttr, cmd.WaitDelay = env, &syscall.SysProcAttr{Setsid: true}, time.Minute
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	out, err := cmd.CombinedOutput()
	text := strings.TrimSpace(string(out))
	if cmd.ProcessState.ExitCode() == 1 {
		return errors.New(text[strings.LastIndex(text, "\n")+1:])
	}
	t.Logf("the script ended with %v:\n%s", err, text[max(0, len(text)-2000):])
	return nil
}
