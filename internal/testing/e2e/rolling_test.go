package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/release"
)

// buildNext builds a release called "next", with one more format. In that, every message and every entry
// of the sealers' log has a version which today's program refuses.
func buildNext(t *testing.T) string {
	t.Helper()
	path, err := filepath.Abs("../../format/release/release.go")
	Check(t, err)
	source := readFile(t, path)
	for old, edited := range map[string]string{`Newest +Format = .*`: "$0 + 1", `var name string`: `var name = "next"`} {
		pattern := regexp.MustCompile(old)
		if !pattern.Match(source) {
			t.Fatalf("%s no longer has %s", path, pattern)
		}
		source = pattern.ReplaceAll(source, []byte(edited))
	}
	next := filepath.Join(t.TempDir(), "release.go")
	Check(t, os.WriteFile(next, source, 0o644))
	return buildWith(t, map[string]string{path: next})
}

// buildWith builds the program with other files in place of some of its own.
func buildWith(t *testing.T, replace map[string]string) string {
	t.Helper()
	dir := t.TempDir()
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	Check(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644)))
	program := filepath.Join(dir, "shardroot")
	runTool(t, exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, "github.com/shardroot/shardroot/cmd/shardroot"))
	return program
}

// A server is a machine's folder, with the place where its program is installed.
type server struct {
	t                 *testing.T
	dir, program, log string
	stop              func()
	serve             *os.Process
}

func (s *site) servers(t *testing.T, program string) (all []*server) {
	for _, folder := range s.folders {
		dir := t.TempDir()
		m := &server{t: t, dir: folder, program: filepath.Join(dir, "shardroot"), log: filepath.Join(dir, "log"), stop: func() {}}
		t.Cleanup(func() {
			if m.stop(); t.Failed() {
				log := readFile(t, m.log)
				t.Logf("%s:\n%s", folder, log[max(0, len(log)-5000):])
			}
		})
		m.restart(program)
		all = append(all, m)
	}
	for _, m := range all {
		m.awaitReady()
	}
	s.client = Open(t, s.config)
	return all
}

// awaitReady asks the program that is installed.
func (m *server) awaitReady() {
	m.t.Helper()
	RunProgram(m.t, m.program, "", "ready", m.dir, "--timeout", Patience.String()).want(m.t, 0, "")
}

func (m *server) install(program string) {
	Check(m.t, errors.Join(os.RemoveAll(m.program), os.Link(program, m.program)))
}

// restart begins a new log.
func (m *server) restart(program string) {
	m.install(program)
	m.stop()
	log, err := os.Create(m.log)
	Check(m.t, err)
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := daemon.Child(ctx, []string{m.program, "serve", m.dir, "--memory=128MiB"}, log)
	m.stop = sync.OnceFunc(func() {
		cancel()
		_ = cmd.Wait() // It was told to end.
	})
	Check(m.t, cmd.Start())
	m.serve = cmd.Process
}

// processes also reads the folders that today's program refuses.
func (m *server) processes() (all []*registry.Process) {
	files, err := filepath.Glob(filepath.Join(m.dir, "*", "process.json"))
	if len(files) == 0 {
		m.t.Fatalf("%s has no process (%v)", m.dir, err)
	}
	for _, file := range files {
		p := &registry.Process{Dir: filepath.Dir(file)}
		Check(m.t, json.Unmarshal(readFile(m.t, file), p))
		all = append(all, p)
	}
	return all
}

func (m *server) wantFormat(want release.Format) {
	m.t.Helper()
	for _, p := range m.processes() {
		if p.Version != int(want) {
			m.t.Fatalf("the folder of %v has format %d, want %d", p.Self.ID, p.Version, want)
		}
	}
}

// awaitShutOut requires that ready names both releases, and that each process logs them once.
func (m *server) awaitShutOut(theirs string, ownNewest release.Format) {
	m.t.Helper()
	both := regexp.MustCompile(regexp.QuoteMeta("runs release "+theirs) + fmt.Sprintf(`.*\(format(s \d+ to)? %d\)`, ownNewest))
	Eventually(m.t, func() error {
		out := Run(m.t, "", "ready", m.dir, "--timeout=4s")
		if out.Code == 0 {
			m.t.Fatal("a machine of another release became ready")
		}
		if log := string(readFile(m.t, m.log)); !both.MatchString(out.Stderr) || strings.Count(log, "refusing every peer") < len(m.processes()) {
			return errors.New(out.Stderr)
		}
		return nil
	})
	log := string(readFile(m.t, m.log))
	if strings.Count(log, "refusing every peer") != len(m.processes()) || !both.MatchString(log) || strings.Contains(log, "bad message") {
		m.t.Errorf("want one line of each process that names both releases, and no bad message")
	}
}

// Until the upgrade is finalized, the two programs are two builds of today's format.
func TestARollingUpgradeAndARollbackUnderLoad(t *testing.T) {
	t.Parallel()
	today, next, format := Binary(t), buildNext(t), release.Newest
	var later release.Program
	Check(t, json.Unmarshal([]byte(RunProgram(t, next, "", "version", "--json").want(t, 0, "").Stdout), &later))
	s := siteOf(t, today)
	machines := s.servers(t, today)
	run := func(args ...string) Output { return RunProgram(t, today, "", append(args, "--config", s.config)...) }
	history := filepath.Join(t.TempDir(), "history")
	recorder, _ := background(t, today, "record", history, "--duration=1h", "--config", s.config)
	flow := startFlow(t, s.client)
	roll := func(program string, machines ...*server) {
		t.Helper()
		for _, m := range machines {
			m.restart(program)
			runTool(t, exec.Command(program, "ready", m.dir, "--timeout", Patience.String()))
			flow.awaitProgress(t)
		}
	}

	roll(next, machines...)
	run("upgrade", "status").want(t, 0, "node-1, node-2, node-3, sealer-1, sealer-2, sealer-3")
	run("members").want(t, 0, "runs "+later.Release)
	// What the next release adds to the registry can go back too.
	archive := t.TempDir()
	invitation := run("invite", "127.0.0.1", "--archive", fmt.Sprint("--port=", s.sparePort)).want(t, 0, "").Stdout
	runTool(t, exec.Command(next, "join", "--no-serve", archive, strings.TrimSpace(invitation)))
	machines = append(machines, (&site{folders: []string{archive}, config: s.config}).servers(t, today)...)
	run("upgrade", "finalize").want(t, exitRefused, "archive-1")

	roll(today, machines[:3]...)
	roll(next, machines[0], machines[1], machines[3])
	run("upgrade", "finalize").want(t, exitRefused, "2 of 7 processes cannot use")
	for _, m := range machines {
		m.wantFormat(format)
	}

	late := machines[2]
	late.stop()
	runTool(t, exec.Command(next, "upgrade", "finalize", "--config", s.config))
	for _, i := range []int{0, 1, 3} {
		machines[i].wantFormat(format + 1)
	}
	late.restart(today)
	late.awaitShutOut(later.Release, format)
	roll(next, late)
	late.wantFormat(format + 1)
	metrics, err := daemon.Probe(t.Context(), late.processes()[0].Self.URL+"/metrics")
	if Check(t, err); !hasLineWith(string(metrics), "shardroot_build_info{", fmt.Sprintf("version=%q", later.Release)) {
		t.Errorf("the metrics do not name the release:\n%s", metrics)
	}
	run("members").want(t, exitRefused, "use the release of shardroot that its sealers run")
	RunProgram(t, today, "", "serve", late.dir).want(t, 1, fmt.Sprint("format version ", format+1))

	flow.check(t, s.client)
	for n, r := range flow.results {
		if r.Outcome != client.Sealed {
			t.Errorf("record %d of %d ended as %+v", n, flow.sent, r)
		}
	}
	Check(t, recorder.Process.Signal(os.Interrupt))
	Check(t, recorder.Wait())
	Run(t, "", "check", history).want(t, 0, "0 violations")
}
