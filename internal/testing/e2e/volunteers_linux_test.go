package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
)

// These tests have strangers join from behind routers of the kind that homes have.

// A suburb is a registry of three machines, and the networks around it.
type suburb struct{ *kube }

// A house is a machine behind a router, which forwards its ports for nobody inside.
type house struct {
	sandbox, network int
	private, public  string
	folder           string
}

func newSuburb(t *testing.T) suburb {
	s := suburb{newNetworks(t)}
	sandboxes := []int{s.sandbox(t.Context()), s.sandbox(t.Context()), s.sandbox(t.Context())}
	var hosts []string
	for _, sandbox := range sandboxes {
		hosts = append(hosts, s.connect(sandbox))
	}
	s.in(s.workstation, fmt.Sprintf("shardroot init --dir registry --shards 16 --slots 64 --epoch-interval %v %s", EpochInterval, strings.Join(hosts, " ")))
	for i, sandbox := range sandboxes {
		s.serve(sandbox, filepath.Join(s.dir, "registry", "machines", hosts[i]))
	}
	s.in(sandboxes[0], "shardroot ready --timeout 2m registry/machines/"+hosts[0])
	s.in(s.router, `nft -f - <<<'table ip homes {
		chain in { type nat hook prerouting priority dstnat; }
		chain out { type nat hook postrouting priority srcnat; }
		chain gone { type filter hook prerouting priority raw; }
	}'`)
	return s
}

func (s suburb) serve(sandbox int, folder string) {
	serve := daemon.Child(s.t.Context(), []string{
		"nsenter", "-t", strconv.Itoa(sandbox), "--net", "env", "NO_PROXY=*", Binary(s.t), "serve", folder, "--memory", "256MiB", "--cores", "1",
	}, io.Discard)
	Check(s.t, serve.Start())
	s.t.Cleanup(func() { _ = serve.Wait() })
}

// operate runs a command of the operator's.
func (s suburb) operate(command string) string {
	s.t.Helper()
	return strings.TrimSpace(s.in(s.workstation, "shardroot --config registry/client.json "+command))
}

func (s suburb) newHouse() *house {
	h := &house{sandbox: s.sandbox(s.t.Context())}
	h.private, h.network = s.connect(h.sandbox), s.networks
	h.folder = filepath.Join(s.dir, "house-"+h.private)
	s.lease(h, fmt.Sprint("10.2.0.", h.network))
	return h
}

// lease gives a house another public address, and the last one leads nowhere.
func (s suburb) lease(h *house, public string) {
	if s.in(s.router, fmt.Sprintf("nft insert rule homes out ip saddr %s snat to %s", h.private, public)); h.public != "" {
		s.in(s.router, fmt.Sprintf("nft add rule homes gone ip daddr %s drop", h.public))
	}
	h.public = public
}

func (s suburb) forward(h *house) {
	s.in(s.router, fmt.Sprintf("nft add rule homes in iifname != v%d ip daddr %s dnat to %s", h.network, h.public, h.private))
}

// awaitNodes waits until the nodes that have joined are as wanted.
func (s suburb) awaitNodes(wanted func(joined []client.Process) bool) {
	s.t.Helper()
	Eventually(s.t, func() error {
		out, err := s.try(s.workstation, "shardroot --config registry/client.json --json status")
		var status client.Status
		if err = errors.Join(err, json.Unmarshal([]byte(out), &status)); err == nil && (len(status.Nodes) <= 3 || !wanted(status.Nodes[3:])) {
			err = errors.New(out)
		}
		return err
	})
}

// writeEverywhere has a record sealed in each shard.
func (s suburb) writeEverywhere() {
	s.t.Helper()
	s.in(s.workstation, `printf '{"key_hex": "%02x", "value": "v"}\n' {0..255} | shardroot --config registry/client.json import -`)
}

func TestNodesThatCannotBeDialledGetNoShardAndAreToldWhy(t *testing.T) {
	t.Parallel()
	s := newSuburb(t)
	s.writeEverywhere()
	var houses []*house
	for range 5 {
		h := s.newHouse()
		s.in(h.sandbox, fmt.Sprintf("shardroot join --no-serve %s %s", h.folder, s.operate("invite "+h.public)))
		s.serve(h.sandbox, h.folder)
		houses = append(houses, h)
	}
	shutIn := func(p client.Process) bool {
		return p.Up && p.Trouble == "unreachable" && slices.Equal(p.ClosedPorts, []string{"read", "write", "peer"})
	}
	s.awaitNodes(func(joined []client.Process) bool {
		return len(joined) == 5 && !slices.ContainsFunc(joined, func(p client.Process) bool { return !shutIn(p) })
	})
	Eventually(t, func() error {
		if got := s.operate("status"); !strings.Contains(got, "cannot dial some ports of 5 nodes (read, write, peer), so they get no shard") {
			return errors.New(got)
		}
		return nil
	})
	h := houses[0]
	Eventually(t, func() error {
		out, err := s.try(h.sandbox, "shardroot ready --timeout 1s "+h.folder)
		if want := "open or forward its ports " + h.public + ":7400 (read)"; err == nil || !strings.Contains(out, want) {
			return fmt.Errorf("ready printed %q, want it to fail with %q", out, want)
		}
		return nil
	})

	s.forward(h)
	s.in(h.sandbox, fmt.Sprintf("! curl -sm 1 http://%s:7400/livez && shardroot ready --timeout 2m %s", h.public, h.folder))
	s.awaitNodes(func(joined []client.Process) bool { return joined[0].Primaries > 0 && joined[0].Trouble == "" })
	s.writeEverywhere()
	for line := range strings.Lines(s.operate("--json members")) {
		var m struct {
			Name    string
			Trouble string
			Shards  int
		}
		if Check(t, json.Unmarshal([]byte(line), &m)); m.Trouble == "unreachable" && m.Shards > 0 {
			t.Errorf("%s cannot be dialled, and has %d shards", m.Name, m.Shards)
		}
	}
}

func TestAVolunteerWhoseAddressChangesIsFollowed(t *testing.T) {
	t.Parallel()
	s := newSuburb(t)
	h := s.newHouse()
	s.forward(h)
	s.in(h.sandbox, fmt.Sprintf("shardroot join --no-serve %s %s", h.folder, s.operate("invite --machines 10 --domain volunteers")))
	s.serve(h.sandbox, h.folder)
	awaitAt := func(host string) {
		t.Helper()
		s.awaitNodes(func(joined []client.Process) bool {
			return joined[0].URL == "http://"+host+":7400" && joined[0].Up && joined[0].Trouble == "" && joined[0].Primaries > 0
		})
		s.writeEverywhere()
		s.in(h.sandbox, "shardroot ready --timeout 2m "+h.folder)
	}
	awaitAt(h.public)

	s.lease(h, "10.2.1.1")
	s.forward(h)
	awaitAt("10.2.1.1")

	// An operator who is ahead of the machine is not overruled.
	s.operate("readdress 10.2.1.1 10.2.1.2")
	s.awaitNodes(func(joined []client.Process) bool { return joined[0].Trouble == "unreachable" })
	time.Sleep(3 * time.Second)
	s.awaitNodes(func(joined []client.Process) bool { return joined[0].URL == "http://10.2.1.2:7400" })
	s.lease(h, "10.2.1.2")
	s.forward(h)
	awaitAt("10.2.1.2")
}
