package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	out := Run(t, "", "demo")
	for _, want := range []string{"Record:", "Absence:", "Range:", "Forgery:", "Killed node-", "new primary"} {
		if out.Code != 0 || !strings.Contains(out.Stdout, want) {
			t.Fatalf("got %+v, want exit code 0 and %q", out, want)
		}
	}
}

// background starts a command that is stopped when the test ends.
func background(t *testing.T, args ...string) (*exec.Cmd, *bufio.Reader) {
	t.Helper()
	cmd := daemon.Child(t.Context(), args, t.Output())
	cmd.Stdout = nil
	stdout, err := cmd.StdoutPipe()
	Check(t, err)
	Check(t, stdout.(*os.File).SetReadDeadline(time.Now().Add(Patience)))
	Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd, bufio.NewReader(stdout)
}

func startDev(t *testing.T, dir string, flags ...string) (*exec.Cmd, []devcluster.Process) {
	t.Helper()
	dev, stdout := background(t, append([]string{Binary(t), "dev", "--dir", dir}, flags...)...)
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	data, err := os.ReadFile(filepath.Join(dir, "processes.json"))
	Check(t, err)
	var processes []devcluster.Process
	Check(t, json.Unmarshal(data, &processes))
	return dev, processes
}

func gone(pid int) error {
	if syscall.Kill(pid, 0) == nil {
		return fmt.Errorf("process %d is alive", pid)
	}
	return nil
}

func wantFailure(t *testing.T, code int, text string, args ...string) {
	t.Helper()
	if out := Run(t, "", args...); out.Code != code || !strings.Contains(out.Stderr, text) {
		t.Errorf("%q: got %+v, want exit code %d and %q", args, out, code, text)
	}
}

func TestDevRestartsStopsAndReopens(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	dev, processes := startDev(t, dir, "--port=0", "--shards=4", "--slots=16", "--nodes=3", "--epoch-interval="+EpochInterval.String())
	c := Open(t, filepath.Join(dir, "client.json"))
	written := seal(t, c, 0, 20)
	node, sealer := processes[0], processes[len(processes)-1]
	wantFailure(t, 1, "already running", "dev", "--dir", dir)
	wantFailure(t, 1, "is busy", "dev", "--dir", t.TempDir(), "--port", node.URL[strings.LastIndex(node.URL, ":")+1:])
	wantFailure(t, 1, "in use by process "+strconv.Itoa(node.PID), node.Command[1:]...)

	var restarted []*exec.Cmd
	for _, p := range []*devcluster.Process{&node, &sealer} {
		Check(t, syscall.Kill(p.PID, syscall.SIGKILL))
		Eventually(t, func() error { return gone(p.PID) })
		Check(t, os.RemoveAll(p.DataDir))
		cmd, _ := background(t, p.Command...)
		restarted = append(restarted, cmd)
		Eventually(t, func() error { return p.Ready(t.Context()) })
	}
	for _, w := range written {
		Eventually(t, func() error { return prove(t, c, w, client.FromNode(node.URL)) })
	}

	Check(t, syscall.Kill(processes[1].PID, syscall.SIGSTOP))
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())
	for _, p := range processes {
		Check(t, gone(p.PID))
	}
	for _, cmd := range restarted {
		Check(t, cmd.Wait())
	}

	wantFailure(t, 2, "was created with --shards 4", "dev", "--dir", dir, "--shards=5")
	startDev(t, dir)
	for _, w := range append(written, seal(t, c, 20, 40)...) {
		Check(t, prove(t, c, w))
	}
}

// Three loopback hosts stand in for machines. Each gets its own folder and nothing else.
func TestInitThenOneCommandOnEachMachine(t *testing.T) {
	t.Parallel()
	const portsEach = 8
	dir, machines := filepath.Join(t.TempDir(), "registry"), "Host,Domain,Port\r\n"
	first := devcluster.FreePorts(3 * portsEach)
	for i := range 3 {
		machines += fmt.Sprintf("127.0.0.1,rack-%d,%d\r\n", i, first+i*portsEach)
	}
	list := filepath.Join(t.TempDir(), "machines.csv")
	Check(t, os.WriteFile(list, []byte("\ufeff"+machines), 0o644))
	args := []string{"init", "--dir", dir, "--machines", list, "--nodes-per-machine=2", "--shards=6", "--slots=16", "--epoch-interval=" + EpochInterval.String()}
	if out := Run(t, "", args...); out.Code != 0 || !strings.Contains(out.Stdout, "trusts one party") {
		t.Fatalf("got %+v, want exit code 0 and a warning about the key", out)
	}
	wantFailure(t, 1, "not empty", args...)

	folders, err := filepath.Glob(filepath.Join(dir, "machines", "*"))
	Check(t, err)
	var servers []*exec.Cmd
	for i, folder := range folders {
		folders[i] = filepath.Join(t.TempDir(), "shardroot")
		Check(t, os.Rename(folder, folders[i]))
		server, _ := background(t, Binary(t), "serve", folders[i])
		servers = append(servers, server)
	}
	c := Open(t, filepath.Join(dir, "client.json"))
	whole := func() error {
		status, err := c.Status(t.Context())
		if err == nil && status.ShardsUnderReplicated+status.ShardsWithoutPrimary > 0 {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	}
	Eventually(t, whole)
	written := seal(t, c, 0, 30)
	keySlices := func(folder string) int {
		paths, _ := filepath.Glob(filepath.Join(folder, "sealer-*", "key", "slices", "*"))
		return len(paths)
	}
	Eventually(t, func() error {
		if got, want := keySlices(folders[2]), keySlices(folders[0]); got != want || want == 0 {
			return fmt.Errorf("the last sealer has %d of the first's %d key slices", got, want)
		}
		return nil
	})

	// serve starts a killed node again, and the machine that first had the key can go.
	node := filepath.Join(folders[1], "node-3")
	killed := lockfile.Holder(node)
	if killed == 0 {
		t.Fatal("node-3 is not running")
	}
	Check(t, syscall.Kill(killed, syscall.SIGKILL))
	Eventually(t, func() error {
		if pid := lockfile.Holder(node); pid == 0 || pid == killed {
			return errors.New("node-3 was not started again")
		}
		return nil
	})
	Check(t, servers[0].Process.Signal(syscall.SIGTERM))
	Check(t, servers[0].Wait())
	for _, w := range append(written, seal(t, c, 30, 60)...) {
		Check(t, prove(t, c, w))
	}
}

func TestRegistryFromACeremonysKey(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	path := func(name string) string { return filepath.Join(dir, name) }
	contribute := []string{"ceremony", "contribute", "--registry=test", "--shards=4", "--slots=16"}
	for _, args := range [][]string{
		append(contribute, "--party=a", "--out", path("a")),
		append(contribute, "--party=b", "--out", path("b")),
		{"ceremony", "combine", "--out", path("key"), path("a"), path("b")},
	} {
		if out := Run(t, "", args...); out.Code != 0 {
			t.Fatalf("%q: got %+v", args, out)
		}
	}
	args := []string{"init", "--dir", path("registry"), "--key", path("key"), "a", "b", "c"}
	wantFailure(t, 2, "has room for 32 shards", append(args, "--shards=33")...)
	if out := Run(t, "", append(args, "--shards=4")...); out.Code != 0 || !strings.Contains(out.Stdout, "Parties to the opening key: 2") {
		t.Fatalf("got %+v, want exit code 0 and two parties", out)
	}
	startDev(t, path("dev"), "--key", path("key"), "--shards=4", "--port=0", "--epoch-interval="+EpochInterval.String())
	c := Open(t, path("dev/client.json"))
	Check(t, prove(t, c, seal(t, c, 0, 1)[0]))
}

func TestWrongUsage(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "new")
	for text, args := range map[string][]string{
		"unknown command":     {"frobnicate"},
		"unknown flag":        {"dev", "--frobnicate"},
		"3 failure domains":   {"dev", "--dir", dir, "--nodes=2"},
		"1, 3, 5 or 7":        {"dev", "--dir", dir, "--sealers=2"},
		"no room":             {"dev", "--dir", dir, "--port=65530"},
		"at least 128 MiB":    {"dev", "--dir", dir, "--memory=1MB"},
		"hosts or --machines": {"init", "--dir", dir},
		"not a host name":     {"init", "--dir", dir, "a", "b", "../c"},
		"listed twice":        {"init", "--dir", dir, "a", "b", "b"},
	} {
		wantFailure(t, 2, text, args...)
	}
	wantFailure(t, 1, "not the folder of a node", "node", "--dir", dir)
	if _, err := os.Stat(dir); err == nil {
		t.Error("a refused command created its folder")
	}
}
