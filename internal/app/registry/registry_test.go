package registry

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
)

func smallSpec() Spec {
	spec := DefaultSpec()
	spec.Shards, spec.Slots = 2, 4
	for _, host := range []string{"a.example", "b.example", "2001:db8::1"} {
		spec.Machines = append(spec.Machines, Machine{Host: host, Port: DefaultPort, Nodes: 2, Sealers: 1})
	}
	return spec
}

func TestAMachinesFolderHoldsOnlyWhatItNeeds(t *testing.T) {
	dir, spec := t.TempDir(), smallSpec()
	if _, err := Create(t.Context(), dir, spec, nil); err != nil {
		t.Fatal(err)
	}
	machine := spec.MachineDir(dir, 2)
	processes, err := ReadMachine(machine)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, p := range processes {
		got = append(got, p.Self.ID.String()+" "+p.Self.URL)
	}
	want := []string{"node-5 http://[2001:db8::1]:7400", "node-6 http://[2001:db8::1]:7403", "sealer-3 http://[2001:db8::1]:7406"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	for pattern, want := range map[string]int{"*": 3, "node-5/*": 2, "sealer-3/key/*": 1} {
		if got, _ := filepath.Glob(filepath.Join(machine, pattern)); len(got) != want {
			t.Errorf("%s is %q, want %d entries", pattern, got, want)
		}
	}
	for _, secret := range []string{filepath.Join(dir, AuthorityFile), processes[0].Path(IdentityFile), processes[2].Path(SignerFile)} {
		if info, err := os.Stat(secret); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not its owner's alone (%v)", secret, err)
		}
	}
}

func TestTheNodesOfACrowdNeedNotFetchTheManifest(t *testing.T) {
	dir, spec := t.TempDir(), smallSpec()
	spec.Machines[1].Nodes = crowdNodes
	if _, err := Create(t.Context(), dir, spec, nil); err != nil {
		t.Fatal(err)
	}
	for i := range spec.Machines {
		processes, err := ReadMachine(spec.MachineDir(dir, i))
		if err != nil {
			t.Fatal(err)
		}
		last := processes[len(processes)-2] // The sealer follows the nodes.
		manifest, err := setup.ReadManifest(vfs.Default, filepath.Join(last.Path(DataDir), KeyDir))
		if err != nil {
			t.Fatal(err)
		}
		if hash := manifest.Hash(); !manifest.IsAbridged() || !bytes.Equal(hash[:], last.ManifestHash) {
			t.Errorf("%v has another manifest than the abridged one of its key", last.Self.ID)
		}
		lock, err := last.LockData()
		if err != nil || lock.HasData || lock.Close() != nil {
			t.Errorf("%v does not count as new (%v)", last.Self.ID, err)
		}
	}
}

func TestInterruptedCreateLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := Create(ctx, dir, smallSpec(), func(int, int) { cancel() })
	if entries, _ := os.ReadDir(dir); !errors.Is(err, context.Canceled) || len(entries) > 0 {
		t.Errorf("got %v and %d entries, want a cancellation and none", err, len(entries))
	}
}

func TestSealersAreSpreadOverSites(t *testing.T) {
	machines, err := ParseMachines(strings.NewReader("host,site\na,east\nb,east\nc,east\nd,west\ne,west\nf,north\n"), Machine{})
	if err := errors.Join(err, SpreadSealers(machines, 5)); err != nil {
		t.Fatal(err)
	}
	got := ""
	for _, m := range machines {
		got += strings.Repeat(m.Host, m.Sealers)
	}
	if got != "abdef" {
		t.Errorf("sealers are on %q, want abdef", got)
	}
}

func TestMachinesAsSpreadsheetsSaveThem(t *testing.T) {
	want := []Machine{{Host: "a", Nodes: 3}, {Host: "b", Nodes: 1}}
	for name, text := range map[string]string{
		"semicolons":       "\ufeffHost;Nodes\r\na;3\r\nb;\r\n",
		"two files joined": "host,nodes\na,3\n\ufeffhost,nodes\nb,\n",
		"tabs":             "host\tnodes\na\t3\nb\t\n",
		"empty rows":       "host,nodes\na,3\n,\n  \nb,\n,\n",
		"an empty column":  "host,nodes,\na,3,\nb,,\n",
		"a line for Excel": "sep=,\nhost,nodes\na,3\nb,\n",
	} {
		if got, err := ParseMachines(strings.NewReader(text), Machine{Nodes: 1}); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %v (%v), want %v", name, got, err, want)
		}
	}
}

func FuzzMachines(f *testing.F) {
	for _, seed := range []string{"host,sealers\na,1\nb,\nc,\n", "\ufeffHost,Nodes,Site\r\na,-1,x\r\n", "host,port\na,65535\n", "colour\nred\n"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		spec := smallSpec()
		var err error
		if spec.Machines, err = ParseMachines(strings.NewReader(text), Machine{Port: DefaultPort, Nodes: 1}); err != nil || spec.Validate() != nil {
			return
		}
		for i := range spec.Machines {
			if dir := spec.MachineDir("r", i); filepath.Dir(dir) != filepath.Join("r", machinesDir) {
				t.Fatalf("machine %d would be written to %s", i, dir)
			}
		}
	})
}

func TestMoreShardsThanTheSealersCanPassOnAreRefused(t *testing.T) {
	spec := smallSpec()
	spec.Shards = maxShardNumbers
	if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), "shard numbers") {
		t.Errorf("got %v, want a refusal of the size", err)
	}
}

// The settings in a process.json that is accepted are ones that a process can run with.
func FuzzProcess(f *testing.F) {
	settings := wire.Settings{PageRecords: 2, EpochInterval: time.Second, WindowEpochs: 2, Sealers: []wire.PeerInfo{{ID: wire.Sealer(1)}}}
	good, err := encodeJSON(Process{Version: 1, Self: wire.PeerInfo{ID: 1}, Settings: settings})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(good)
	f.Add(bytes.Replace(good, []byte("EpochInterval"), []byte("EpochIntervam"), 1))
	f.Add(bytes.Replace(good, []byte("Sealers"), []byte("Sealerr"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, processFile), data, 0o600); err != nil {
			t.Fatal(err)
		}
		p, err := ReadProcess(dir)
		if err == nil && (p.Settings.EpochInterval <= 0 || len(p.Settings.Sealers) == 0 || !p.Settings.Sealers[0].ID.IsSealer()) {
			t.Errorf("got the settings %+v", p.Settings)
		} else if err != nil && bytes.Equal(data, good) {
			t.Error(err)
		}
	})
}
