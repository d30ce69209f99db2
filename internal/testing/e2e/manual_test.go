package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// machinesInBash lets the manual's commands run as written. A machine is a
// loopback address with a folder, and systemd is a file with a process id.
const machinesInBash = `
set -eu -o pipefail
ssh() (
	host=$1 && shift
	mkdir -p "$PWD/$host"
	command="$*"
	eval "${command//\/var\/lib/$PWD/$host}"
)
systemctl() {
	if [ "$1" = stop ] || [ "$1" = restart ]; then
		if [ -f "$host/pid" ] && kill "$(cat "$host/pid")"; then
			while [ -f "$host/pid" ]; do sleep 0.05; done
		fi
	fi
	if [ "$1" != stop ]; then
		(
			shardroot serve "$PWD/$host/shardroot" --memory 256MiB &
			echo $! >"$host/pid"
			wait || true
			rm "$host/pid"
		) </dev/null >>"$host/log" 2>&1 &
	fi
}
`

// A manual runs blocks of commands from docs/, with the variables that earlier ones set.
type manual struct {
	*testing.T
	dir       string
	localize  *strings.Replacer
	variables string
}

func newManual(t *testing.T) *manual {
	probe, err := net.Listen("tcp", "127.0.0.7:0")
	if err != nil {
		Lacks(t, "more loopback addresses than one", err)
	}
	probe.Close()
	port := devcluster.FreePorts(5)
	m := &manual{T: t, dir: t.TempDir(), localize: strings.NewReplacer(
		"10.0.0.", "127.0.0.",
		"shardroot init", fmt.Sprintf("shardroot init --port %d --shards 12 --slots 64 --window 20 --epoch-interval %v", port, EpochInterval),
		"reader.json init", fmt.Sprint("reader.json init --port ", port),
		"--port 7403", fmt.Sprint("--port ", port+3),
		"shardroot invite", fmt.Sprint("shardroot invite --port ", port),
		"shardroot ready", fmt.Sprint("shardroot ready --timeout ", Patience),
	)}
	t.Cleanup(m.stop)
	return m
}

func (m *manual) stop() {
	machines, _ := filepath.Glob(filepath.Join(m.dir, "127.0.0.*")) // The pattern is well formed.
	for _, machine := range machines {
		if pid := lockfile.Holder(filepath.Join(machine, "shardroot")); pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGTERM) // It may have just gone.
		}
	}
	for _, machine := range machines {
		Eventually(m, func() error {
			if _, err := os.Stat(filepath.Join(machine, "pid")); err == nil {
				return errors.New(machine + " is still serving")
			}
			return nil
		})
		if log, err := os.ReadFile(filepath.Join(machine, "log")); err == nil && m.Failed() {
			m.Logf("%s:\n%s", machine, log[max(0, len(log)-3000):])
		}
	}
}

// follow runs the block of a page that has the given text, and returns what it printed.
func (m *manual) follow(page, text string) string {
	m.Helper()
	return m.run(m.localize.Replace(shellBlock(m.T, page, text)))
}

func (m *manual) run(script string) string {
	m.Helper()
	cmd := bash(m.T, machinesInBash+m.variables+script, "tar", "jq")
	cmd.Dir = m.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		m.Fatalf("%s\nended with %v after\n%s", script, err, out)
	}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, "hosts=") || strings.HasPrefix(line, "export ") {
			m.variables += line
		}
	}
	return string(out)
}

func (m *manual) client() *client.Client { return Open(m, filepath.Join(m.dir, "reg", "client.json")) }

// TestTheManualOnSixMachines does what docs/operations.md and docs/membership.md say, while writes flow.
func TestTheManualOnSixMachines(t *testing.T) {
	t.Parallel()
	const operations, membership = "operations.md", "membership.md"
	m := newManual(t)
	m.follow(operations, "shardroot init")
	m.follow(operations, "systemctl enable")
	c := m.client()
	records := seal(t, c, 1_000_000, 1_002_000)
	flow := startFlow(t, c)

	if out := m.follow(operations, "systemctl restart"); strings.Count(out, "is ready") != 6+5 {
		t.Fatalf("the rolling restart printed\n%s", out)
	}
	m.run("ssh 127.0.0.2 'systemctl stop shardroot && rm -r /var/lib/shardroot'")
	flow.awaitProgress(t)
	m.follow(operations, "lost=")
	m.follow(operations, "shardroot renew")
	m.follow(operations, "shardroot pin")
	m.follow(membership, "invite 10.0.0.7)")
	m.follow(membership, "shardroot drain")
	m.follow(membership, "--replace sealer-5")
	m.follow(operations, "shardroot export")

	late := flow.sealed()
	for n, r := range flow.results {
		if r.Outcome != client.Sealed {
			t.Errorf("record %d of %d ended as %+v", n, flow.sent, r)
		}
	}
	state := contents(t, c, client.MinEpoch(newestEpoch(t, c)+2))
	for _, w := range append(late, records...) {
		if state[string(w.Key)] != string(w.Value) {
			t.Fatalf("the acknowledged record %x is missing", w.Key)
		}
	}

	m.run("ssh 127.0.0.7 systemctl stop shardroot")
	m.follow(operations, "mv reg old")
	m.follow(operations, "shardroot init")
	m.follow(operations, "systemctl enable")
	m.follow(operations, "shardroot restore")
	c = m.client()
	restored := contents(t, c, client.MinEpoch(newestEpoch(t, c)+1))
	for _, w := range records {
		if restored[string(w.Key)] != string(w.Value) {
			t.Fatalf("the record %x was not restored", w.Key)
		}
	}
}

func TestASampleGivesEachShardAnEqualPart(t *testing.T) {
	t.Parallel()
	const shards, each = 8, 100
	dir := t.TempDir()
	var sample, records strings.Builder
	sample.WriteString("\ufeff\r\n")
	for n := range shards * each {
		fmt.Fprintf(&sample, "@scope/package-%d\r\n", n)
		fmt.Fprintf(&records, `{"key":"@scope/package-%d","value":"v"}`+"\n", n)
	}
	path := func(name, content string) string {
		Check(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
		return filepath.Join(dir, name)
	}
	flags := []string{"--port=0", fmt.Sprint("--shards=", shards), "--slots=64", "--epoch-interval=" + EpochInterval.String(), "--sample"}
	dev := func(args ...string) []string {
		return append(append([]string{"dev", "--dir", t.TempDir()}, flags...), args...)
	}
	wantFailure(t, exitUsage, "sample", dev(path("few", "a\nb\na\n"))...)
	wantFailure(t, exitUsage, "sample", dev(path("empty", ""))...)
	wantFailure(t, exitUsage, "line 2", dev(path("hex", "00\nxy\n"), "--hex")...)

	cluster := t.TempDir()
	_, processes := startDev(t, cluster, append(flags, path("sample", sample.String()))...)
	shell{filepath.Join(cluster, "client.json"), records.String()}.text(t, 0, "import", "-")
	Eventually(t, func() error {
		var status httpwire.Status
		body, err := daemon.Probe(t.Context(), processes[0].URL+httpwire.PathStatus+"?detail=true")
		if err == nil {
			err = json.Unmarshal(body, &status)
		}
		if err != nil || len(status.Detail) != shards || slices.ContainsFunc(status.Detail, func(s httpwire.ShardStatus) bool { return s.Records != each }) {
			return errors.Join(err, fmt.Errorf("got shards %+v, want %d records in each of %d", status.Detail, each, shards))
		}
		return nil
	})
}

// No machine has started yet, so no sealer can get its log from another.
func TestTheManualMendsFirstFoldersThatWereAllEmptied(t *testing.T) {
	t.Parallel()
	const operations = "operations.md"
	m := newManual(t)
	m.follow(operations, "shardroot init")
	m.run(`for host in $hosts; do mkdir $host && cp -r reg/machines/$host $host/shardroot && find $host -type f -exec truncate -s 0 {} +; done`)
	m.mendEveryMachine()
}

func TestTheManualMendsEmptiedFilesBehindLinksAndDeletesNoOthers(t *testing.T) {
	t.Parallel()
	m := newManual(t)
	m.follow("operations.md", "shardroot init")
	m.run(`for host in $hosts; do
		mkdir $host && cp -r reg/machines/$host $host/volume && ln -s volume $host/shardroot
		for data in $(find $host/volume -name data); do mv $data $host/data && ln -s ../../data $data; done
		mkdir $host/other && ln -s ../other $host/volume/other && touch $host/other/mark
		find $host -type f -exec truncate -s 0 {} +
	done`)
	m.mendEveryMachine()
	m.run(`for host in $hosts; do ls $host/other/mark; done`)
}

// mendEveryMachine takes the steps for a lost disk on each, before the first start, and requires that the registry then seals.
func (m *manual) mendEveryMachine() {
	m.Helper()
	m.sendEveryFolderAgain()
	m.follow("operations.md", "shardroot first-start")
	m.run(m.localize.Replace("for host in $hosts; do ssh $host shardroot ready /var/lib/shardroot; done"))
	seal(m.T, m.client(), 0, 10)
}

// sendEveryFolderAgain takes the steps for a lost disk on each machine, up to its start.
func (m *manual) sendEveryFolderAgain() {
	m.Helper()
	steps, _, _ := strings.Cut(m.localize.Replace(shellBlock(m.T, "operations.md", "lost=")), " && shardroot ready")
	_, steps, _ = strings.Cut(steps, "\n")
	m.run("for lost in $hosts; do\n" + steps + "'\ndone")
}
