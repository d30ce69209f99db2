package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
)

// Five machines and a client lose DNS. Then every process restarts, and the nodes know only where the sealers are.
// Then a machine dies. The client has run all along, and has written to only one shard before.
func TestAnOutageOfDNSStopsNothing(t *testing.T) {
	t.Parallel()
	const machines, sealers, port = 5, 3, 7400
	k := newNetworks(t)
	name := func(i int) string { return fmt.Sprintf("m%d.test", i) }
	folder := func(i int) string { return filepath.Join(k.dir, "registry", "machines", name(i)) }
	var (
		hosts     strings.Builder
		names     []string
		sandboxes []int
		ips       []string
	)
	for i := range machines {
		sandboxes, names = append(sandboxes, k.sandbox(t.Context())), append(names, name(i))
		ips = append(ips, k.connect(sandboxes[i]))
		fmt.Fprintln(&hosts, ips[i], name(i))
	}
	Check(t, os.WriteFile(filepath.Join(k.dir, "hosts"), []byte(hosts.String()), 0o644))
	k.in(k.workstation, fmt.Sprintf("shardroot init --dir registry --shards 16 --slots 64 --sealers %d --port %d %s", sealers, port, strings.Join(names, " ")))

	inside := func(sandbox int, args ...string) []string {
		return append([]string{"nsenter", "-t", strconv.Itoa(sandbox), "--net", "--mount", "env", "NO_PROXY=*", Binary(t)}, args...)
	}
	stops := make([]func(), machines)
	startAll := func() {
		for i := range machines {
			ctx, cancel := context.WithCancel(t.Context())
			serve := daemon.Child(ctx, inside(sandboxes[i], "serve", folder(i), "--memory", "256MiB", "--cores", "1"), io.Discard)
			Check(t, serve.Start())
			stops[i] = sync.OnceFunc(func() { cancel(); _ = serve.Wait() })
			t.Cleanup(stops[i])
		}
		var script strings.Builder
		for i := range machines {
			fmt.Fprintf(&script, "nsenter -t %d --net shardroot ready --timeout 2m %s & waiting+=($!)\n", sandboxes[i], folder(i))
		}
		k.in(k.workstation, script.String()+`for pid in "${waiting[@]}"; do wait $pid; done`)
	}
	startAll()

	var log bytes.Buffer
	importer := daemon.Child(t.Context(), inside(k.workstation, "import", "--config", filepath.Join(k.dir, "registry", "client.json"), "-"), &log)
	lines, err := importer.StdinPipe()
	Check(t, errors.Join(err, importer.Start()))
	write := func(key int) {
		_, err := fmt.Fprintf(lines, `{"key_hex": "%02x", "value": "v"}`+"\n", key)
		Check(t, err)
	}
	write(0)
	files, err := filepath.Glob(filepath.Join(k.dir, "registry", "machines", "*", "*", "process.json"))
	Check(t, err)
	noted := func(process string) (path string, answers map[string][]string) {
		path = filepath.Join(filepath.Dir(process), "addresses.json")
		data, _ := os.ReadFile(path) // It may not be there yet.
		_ = json.Unmarshal(data, &answers)
		return path, answers
	}
	const hostsCachedFor = 6 * time.Second // by Go's resolver
	time.Sleep(2 * hostsCachedFor)

	Check(t, os.WriteFile(filepath.Join(k.dir, "hosts"), nil, 0o644))
	for _, stop := range stops {
		stop()
	}
	for _, process := range files {
		if path, answers := noted(process); !strings.HasPrefix(filepath.Base(filepath.Dir(process)), "sealer") {
			for i := sealers; i < machines; i++ {
				if !strings.HasPrefix(process, folder(i)) {
					delete(answers, name(i))
				}
			}
			data, err := json.Marshal(answers)
			Check(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
		}
	}
	startAll()
	for key := 0; key < 256; key += 16 {
		k.in(k.workstation, fmt.Sprintf("curl -fsS -o /dev/null 'http://%s:%d/v1/key?key_hex=%02x&forward=1'", ips[0], port, key))
	}

	stops[machines-1]()
	for key := range 256 {
		write(key)
	}
	if err := errors.Join(lines.Close(), importer.Wait()); err != nil {
		t.Errorf("import: %v\n%s", err, log.Bytes()[max(0, log.Len()-2000):])
	}
}
