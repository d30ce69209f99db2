package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// This file upgrades the folders that released programs have written, as docs/upgrades.md says.

// cutPower kills every process of some machines at once.
func cutPower(t *testing.T, machines []*server) {
	t.Helper()
	var pids []int
	for _, m := range machines {
		Check(t, m.serve.Signal(syscall.SIGSTOP)) // It would start the others again.
		for _, p := range m.processes() {
			pids = append(pids, lockfile.Holder(p.Dir))
		}
		pids = append(pids, m.serve.Pid)
	}
	for _, pid := range pids {
		if pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may just have ended.
		}
	}
	for _, m := range machines {
		m.stop()
	}
}

func countConverted(machines []*server) (converted, all int) {
	for _, m := range machines {
		for _, p := range m.processes() {
			if all++; p.Version == int(release.Newest) {
				converted++
			}
		}
	}
	return converted, all
}

// An oldSite is a running registry of a released program.
type oldSite struct {
	*site
	t        *testing.T
	program  string
	machines []*server
}

func startOldSite(t *testing.T, commit string, flags ...string) *oldSite {
	program := Release(t, commit)
	s := &oldSite{site: siteOf(t, program, flags...), t: t, program: program}
	s.machines = s.servers(t, program)
	return s
}

// run repeats a command of the released program until it succeeds, and returns what it printed.
func (s *oldSite) run(stdin string, args ...string) (stdout string) {
	s.t.Helper()
	Eventually(s.t, func() error {
		out := RunProgram(s.t, s.program, stdin, append(args, "--config", s.config)...)
		if stdout = out.Stdout; out.Code != 0 {
			return fmt.Errorf("%q: %+v", args, out)
		}
		return nil
	})
	return stdout
}

func (s *oldSite) epoch() uint64 {
	var root struct{ Epoch uint64 }
	Check(s.t, json.Unmarshal([]byte(s.run("", "root", "--json")), &root))
	return root.Epoch
}

// join adds a machine, which is invited with flags.
func (s *oldSite) join(flags ...string) {
	dir := s.t.TempDir()
	invitation := s.run("", append([]string{"invite", "127.0.0.1", fmt.Sprint("--port=", devcluster.FreePorts(2))}, flags...)...)
	runTool(s.t, exec.Command(s.program, "join", "--no-serve", dir, strings.TrimSpace(invitation)))
	s.machines = append(s.machines, (&site{folders: []string{dir}, config: s.config}).servers(s.t, s.program)...)
}

func (s *oldSite) status() (status client.Status) {
	Check(s.t, json.Unmarshal([]byte(s.run("", "status", "--json")), &status))
	return status
}

// write has the released program change many keys, and two in a transaction, of which one has a history.
func (s *oldSite) write(round int) (epoch string) {
	var lines strings.Builder
	for i := range 40 * round {
		fmt.Fprintf(&lines, `{"key":"pkg/%03d","value":"%d"}`+"\n", i, round)
	}
	s.run(lines.String(), "import", "-")
	txn := filepath.Join(s.t.TempDir(), "txn")
	Check(s.t, os.WriteFile(txn, fmt.Appendf(nil, `{"put":"kept/a","value":"%d"}`+"\n"+`{"delete":"pkg/%03[1]d"}`+"\n", round), 0o600))
	s.run("", "txn", txn)
	return fmt.Sprint(s.epoch())
}

func TestAPowerCutAndKillsInTheUpgradeLoseNothing(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{FourthRelease, FifthRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			testUpgradeThroughKills(t, commit)
		})
	}
}

func testUpgradeThroughKills(t *testing.T, commit string) {
	const window = 20
	s := startOldSite(t, commit, "--page-records=4", "--shard-numbers=128", fmt.Sprint("--window=", window))
	s.join("--archive")
	archive := s.machines[len(s.machines)-1]
	// In format 4 the nodes then have their seats on the word of one sealer.
	s.join("--replace=sealer-3", "--domain=rack-2")
	s.machines[2].stop()
	Check(t, os.RemoveAll(filepath.Join(s.machines[2].dir, "sealer-3")))
	s.machines[2].restart(s.program)
	s.run("", "keep-history", "kept/")

	shards := s.status().Shards
	archived, archivedBy := s.write(1), s.epoch()
	pinned := s.write(2)
	s.run("", "pin", pinned)
	s.write(3)
	Eventually(t, func() error {
		if now := s.status(); now.Shards == shards || now.Epoch < archivedBy+2*window {
			return errors.New("no shard has split, or the nodes may still have the archived epoch")
		}
		return nil
	})
	history := filepath.Join(t.TempDir(), "history")
	recorder, _ := background(t, s.program, "record", history, "--duration=1h", "--rate=50", "--config", s.config)
	recent := s.write(4)
	answers := func(program string) (all []string) {
		reader := *s
		reader.program = program
		for _, epoch := range []string{archived, pinned, recent} {
			all = append(all, reader.run("", "range", "--prefix", "pkg/", "--epoch", epoch), reader.run("", "history", "kept/a", "--epoch", epoch))
		}
		return all
	}
	want := answers(s.program)

	// The recorder's last batches are then in the WALs without a root.
	cutPower(t, s.machines)
	upgradeUntil := func(done func(converted, all int) bool) {
		t.Helper()
		for _, m := range s.machines {
			m.restart(Binary(t))
		}
		for began := time.Now(); !done(countConverted(s.machines)); time.Sleep(time.Millisecond) {
			if time.Since(began) > Patience {
				t.Fatal("the conversion does not go on")
			}
		}
	}
	logged := func(text string) bool {
		return slices.ContainsFunc(s.machines, func(m *server) bool { return strings.Contains(string(readFile(t, m.log)), text) })
	}
	for _, point := range []func(converted, all int) bool{
		func(converted, _ int) bool { return converted > 0 },
		func(converted, all int) bool { return converted == all },
		func(int, int) bool { return logged("the sealer founds a group") },
		func(int, int) bool { return logged("this sealer leads") },
	} {
		upgradeUntil(point)
		cutPower(t, s.machines)
	}
	upgradeUntil(func(int, int) bool { return true })
	for _, m := range s.machines {
		awaitMachines(t, m.dir)
	}

	for _, program := range []string{s.program, Binary(t)} {
		if got := answers(program); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", program, got, want)
		}
	}
	for _, m := range s.machines {
		for _, p := range m.processes() {
			if word, err := p.Heard(); word == nil || err != nil || len(word.Signature.All()) < 2 {
				t.Errorf("%v runs on the word %+v (%v), want one of most sealers", p.Self.ID, word, err)
			}
		}
	}
	// The archive goes on where it was, and what the upgrade wrote bears a restart.
	s.write(5)
	Check(t, recorder.Process.Signal(os.Interrupt))
	Check(t, recorder.Wait())
	Run(t, "", "check", history).want(t, 0, "0 violations")
	cutPower(t, s.machines)
	upgradeUntil(func(int, int) bool { return true })
	awaitMachines(t, s.folders...)
	s.client = Open(t, s.config)
	s.works(t)
	now := s.epoch()
	Eventually(t, func() error {
		if a := s.status().Archives; len(a) != 1 || len(a[0].Epochs) != 1 || a[0].Epochs[0].First > archivedBy || a[0].Epochs[0].Last < now {
			return fmt.Errorf("the archives are %+v, want one with every epoch up to %d", a, now)
		}
		return nil
	})
	run := func(args ...string) Output { return Run(t, "", append(args, "--config", s.config)...) }
	run("audit", "--full").want(t, 0, "")
	run("upgrade", "finalize").want(t, 0, fmt.Sprint("the registry uses format ", release.Newest))

	// The volumes of the released program have been given their objects, and need their indexes no more.
	archiveData := filepath.Join(archive.dir, "archive-1", "data")
	Eventually(t, func() error {
		if out := run("verify-export", filepath.Join(archiveData, "objects"), "--epoch", archived); out.Code != 0 {
			return fmt.Errorf("%+v", out)
		}
		return nil
	})
	archive.stop()
	Check(t, os.RemoveAll(filepath.Join(archiveData, "volumes")))
	archive.restart(Binary(t))
	if got := answers(Binary(t)); !slices.Equal(got, want) {
		t.Errorf("without the indexes: got %q, want %q", got, want)
	}

	// The released program can no longer operate the registry, or run its folders.
	RunProgram(t, s.program, "", "members", "--config", s.config).want(t, exitRefused, "use the release of shardroot that its sealers run")
	s.machines[0].stop()
	RunProgram(t, s.program, "", "serve", s.machines[0].dir).want(t, 1, fmt.Sprint("format version ", release.Newest))
}

func TestAMachineThatIsUpgradedAloneCanGoBack(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{ThirdRelease, FourthRelease, FifthRelease} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			testUpgradeAlone(t, commit)
		})
	}
}

// rollFunctions returns deploy/roll.sh without its main loop.
func rollFunctions(t *testing.T) string {
	functions, _, _ := strings.Cut(string(readFile(t, filepath.Join("..", "..", "..", "deploy", "roll.sh"))), "\nfields=")
	return functions
}

// rollSeesFullStop has the script ask a machine's node, as it would ask a pod.
func rollSeesFullStop(t *testing.T, m *server) bool {
	_, port, _ := strings.Cut(strings.TrimPrefix(m.processes()[0].Self.URL, "http://"), ":")
	kubectl := `kubectl() { HOSTNAME=127.0.0.1 bash -c "${8//7400/` + port + `}"; }; `
	return exec.CommandContext(t.Context(), "bash", "-c", kubectl+rollFunctions(t)+"\nneeds_full_stop reg-0", "roll.sh", "reg").Run() == nil
}

func testUpgradeAlone(t *testing.T, commit string) {
	s, today := startOldSite(t, commit), Binary(t)
	works := func() {
		t.Helper()
		key := fmt.Sprint("k", len(s.records))
		s.run("", "put", key, "v")
		s.records = append(s.records, client.Write{Key: []byte(key)})
		for _, w := range s.records {
			s.run("", "get", string(w.Key))
		}
	}
	works()
	alone := s.machines[0]
	stored := func() map[string]string {
		files := Files(t, alone.dir)
		maps.DeleteFunc(files, func(name, _ string) bool { return strings.HasSuffix(strings.ToLower(name), "lock") })
		return files
	}
	alone.stop()
	before := stored()
	alone.restart(today)
	// The loop of a rolling upgrade gives ready ten minutes, which is longer than Run waits.
	Run(t, "", "ready", alone.dir).want(t, 1, "Stop `serve` on every machine")
	alone.awaitShutOut("", release.Newest)
	if !rollSeesFullStop(t, alone) || rollSeesFullStop(t, s.machines[1]) {
		t.Error("roll.sh does not tell the machine that waits from one that runs")
	}
	works()
	// Nor does it take silence for a full stop.
	s.machines[1].stop()
	s.machines[2].stop()
	Eventually(t, func() error {
		if !strings.Contains(string(readFile(t, alone.log)), "most sealers have yet to start") {
			return errors.New("the sealer does not say what it waits for")
		}
		return nil
	})
	if alone.stop(); !maps.Equal(stored(), before) {
		t.Error("the machine's folder has changed")
	}
	for _, program := range []string{s.program, today} {
		for _, m := range s.machines {
			m.restart(program)
		}
		for _, m := range s.machines {
			m.awaitReady()
		}
		works()
	}

	if runtime.GOOS == "linux" {
		// A program that is installed runs only once serve is restarted. This one would refuse the folder.
		alone.install(s.program)
		pid := lockfile.Holder(alone.processes()[0].Dir)
		if pid == 0 {
			t.Fatal("the node is not running")
		}
		Check(t, syscall.Kill(pid, syscall.SIGKILL))
		awaitMachines(t, alone.dir)
	}
}

func TestReleasedClientsWorkWithTodaysRegistry(t *testing.T) {
	t.Parallel()
	for format, commit := range []string{1: FirstRelease, SecondRelease, ThirdRelease, FourthRelease, FifthRelease} {
		if commit != "" {
			t.Run(commit, func(t *testing.T) {
				t.Parallel()
				testReleasedClient(t, Release(t, commit), format)
			})
		}
	}
}

func testReleasedClient(t *testing.T, program string, format int) {
	c, dir := Start(t, func(o *devcluster.Options) { o.Nodes = 3 }), t.TempDir()
	run := func(stdin string, args ...string) Output {
		return RunProgram(t, program, stdin, append(args, "--config", c.ConfigPath())...)
	}
	first, err := c.Client.Root(t.Context())
	Check(t, err)
	run("", "put", "a", "one").want(t, 0, "")
	run("", "put", "a", "two", "--if-absent").want(t, exitRefused, "")
	run(`{"key":"b","value":"two"}`+"\n"+`{"key":"c","value":"three"}`+"\n", "import", "-").want(t, 0, "")
	run("", "delete", "c").want(t, 0, "")
	run("", "get", "a", "--save", filepath.Join(dir, "receipt")).want(t, 0, "one")
	run("", "verify", filepath.Join(dir, "receipt")).want(t, 0, "one")
	run("", "get", "c").want(t, 3, "")
	run("", "range", "", "").want(t, 0, "two")
	last, err := c.Client.Root(t.Context())
	Check(t, err)
	run("", "watch", "--prefix", "", "--since", fmt.Sprint(first.Epoch), "--until", fmt.Sprint(last.Epoch), "--json").want(t, 0, `"key":"c"`)
	run("", "status").want(t, 0, "")
	run("", "audit", "--full").want(t, 0, "")
	// An operator's credential lies beside the config, with which an export asks for a pin.
	run("", "export", filepath.Join(dir, "export")).want(t, 0, "")
	c.Run(t, "", "verify-export", filepath.Join(dir, "export")).want(t, 0, "")
	if format >= 4 {
		c.Run(t, "", "keep-history", "kept/").want(t, 0, "")
		run(`{"put":"kept/a","value":"first"}`+"\n"+`{"delete":"b"}`+"\n", "txn", "-").want(t, 0, "")
		run("", "history", "kept/a").want(t, 0, "first")
		run("", "get", "b", "--at", last.Time.Format(time.RFC3339Nano)).want(t, 0, "two")
	}
}
