package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/ownprogram"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// StopTimeout is how long a process has between SIGTERM and SIGKILL.
	StopTimeout = 5 * time.Second

	// The wait before a restart doubles between these, and starts over once a
	// process has outlived the longer.
	minRestartDelay = 250 * time.Millisecond
	maxRestartDelay = 10 * time.Second

	// exitExpelled ends a process that no restart can bring back. It is every command's code for a refusal.
	exitExpelled = 4
)

// CommandLines returns the arguments that run each of a machine's processes
// with the shardroot program at binary. They share whatever resources each
// leaves open, and with a profilePort they serve pprof on ports from that one up.
func CommandLines(binary string, folders []*registry.Process, each Resources, profilePort int) [][]string {
	lines := make([][]string, len(folders))
	for i, p := range folders {
		r := each.orShare(p, len(folders))
		lines[i] = []string{
			binary, string(p.Role()), "--dir", p.Dir,
			"--memory", strconv.FormatInt(r.MemoryBytes>>20, 10) + "MiB", "--cores", strconv.Itoa(r.Cores),
		}
		if r.DiskBytes != 0 && p.Role() == pki.Node {
			lines[i] = append(lines[i], "--disk", strconv.FormatInt(r.DiskBytes, 10))
		}
		if profilePort != 0 {
			lines[i] = append(lines[i], "--pprof-port", strconv.Itoa(profilePort+i))
		}
	}
	return lines
}

// Child prepares a command that logs to output. It has a process group of its
// own, so that its parent alone hears Ctrl-C and decides how it stops.
func Child(ctx context.Context, commandLine []string, output io.Writer) *exec.Cmd {
	cmd := exec.CommandContext(ctx, commandLine[0], commandLine[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	dieWithParent(cmd.SysProcAttr)
	cmd.Cancel = func() error { return Terminate(cmd.Process.Pid) }
	cmd.WaitDelay = StopTimeout
	return cmd
}

// Terminate asks a process to stop, and wakes it in case it is paused.
func Terminate(pid int) error {
	err := syscall.Kill(pid, syscall.SIGTERM)
	_ = syscall.Kill(pid, syscall.SIGCONT) // It may have gone already.
	return err
}

// Supervise keeps the commands running until ctx ends, and then stops them. It
// outlives those that were expelled, or its own supervisor would start them again.
// Commands of this very program stay so if its file is replaced, so that a crash upgrades nothing.
func Supervise(ctx context.Context, commandLines [][]string, output io.Writer, log *slog.Logger) {
	var running sync.WaitGroup
	for _, commandLine := range commandLines {
		own := ownprogram.IsAt(commandLine[0])
		running.Go(func() {
			for delay := minRestartDelay; ctx.Err() == nil; delay = min(2*delay, maxRestartDelay) {
				started := time.Now()
				child := Child(ctx, commandLine, output)
				if own {
					child.Path = ownprogram.Path(child.Path)
				}
				err := child.Run()
				if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == exitExpelled {
					return
				}
				if time.Since(started) > maxRestartDelay {
					delay = minRestartDelay
				}
				if ctx.Err() == nil {
					log.Warn("a process ended and will be started again", "command", commandLine, "err", err, "after", delay)
					wait.For(ctx, delay)
				}
			}
		})
	}
	running.Wait()
	<-ctx.Done()
}
