package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func TestARegistryOfTheFirstReleaseIsUpgraded(t *testing.T)  { testUpgrade(t, FirstRelease) }
func TestARegistryOfTheSecondReleaseIsUpgraded(t *testing.T) { testUpgrade(t, SecondRelease) }
func TestARegistryOfTheThirdReleaseIsUpgraded(t *testing.T)  { testUpgrade(t, ThirdRelease) }

func testUpgrade(t *testing.T, release string) {
	t.Parallel()
	old, dir := Release(t, release), t.TempDir()
	runOld := func(args ...string) string {
		t.Helper()
		cmd := exec.CommandContext(t.Context(), old, append(args, "--json", "--config", filepath.Join(dir, "client.json"))...)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		Check(t, err)
		return string(out)
	}
	dev, stdout := background(t, old, "dev", "--dir", dir, "--port=0", "--shards=4", "--slots=256", "--page-records=16",
		"--nodes=3", "--memory=128MiB", "--epoch-interval="+EpochInterval.String())
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}

	// Each round overwrites and deletes, and writes enough for the nodes to flush their stores.
	load := []string{"bench", "--seed=1", "--records=3000", "--value-bytes=3000", "--rate=1000", "--read-rate=0"}
	var epochs []string
	for _, flags := range [][]string{{"--duration=0"}, {"--duration=2s", "--round=1"}, {"--duration=1s", "--round=2"}} {
		runOld(append(load, flags...)...)
		var root struct{ Epoch json.Number }
		Check(t, json.Unmarshal([]byte(runOld("root")), &root))
		epochs = append(epochs, root.Epoch.String())
	}
	runOld("pin", epochs[0])
	proven := func() (all []string) {
		for _, epoch := range epochs {
			all = append(all, runOld("range", "", "", "--epoch", epoch))
		}
		return all
	}
	want := proven()

	var processes []struct {
		PID     int
		Command []string
	}
	data, err := os.ReadFile(filepath.Join(dir, "processes.json"))
	Check(t, err)
	Check(t, json.Unmarshal(data, &processes))
	for _, p := range processes {
		Check(t, syscall.Kill(p.PID, syscall.SIGKILL))
	}
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())
	tables := filepath.Join(dir, "registry/machines/*/node-*/data/store/live/*.sst")
	if found, _ := filepath.Glob(tables); release == FirstRelease && len(found) < 3 {
		t.Fatalf("the old stores have only the tables %q", found)
	}

	dev, _ = startDev(t, dir)
	for i, got := range proven() {
		if got != want[i] {
			t.Errorf("answer %d ends in %q, want %q", i, got[max(0, len(got)-300):], want[i][max(0, len(want[i])-300):])
		}
	}
	// Old readers go on working, but operators need today's program.
	if out := Run(t, "", "pin", "--json", "--config", filepath.Join(dir, "client.json")); !strings.Contains(out.Stdout, `"epoch":`+epochs[0]+",") {
		t.Errorf("got %+v, want the pin of epoch %s", out, epochs[0])
	}
	if found, _ := filepath.Glob(tables); len(found) > 0 {
		t.Errorf("the old tables %q are still there", found)
	}
	seal(t, Open(t, filepath.Join(dir, "client.json")), 0, 20)
	if out := Run(t, "", "audit", "--full", "--config", filepath.Join(dir, "client.json")); out.Code != 0 {
		t.Errorf("audit: %+v", out)
	}
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())

	before := Files(t, filepath.Join(dir, "registry"))
	for _, command := range [][]string{{old, "dev", "--dir", dir}, processes[0].Command, processes[len(processes)-1].Command} {
		if out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("format version 6")) {
			t.Errorf("%q: got %v, %s; want a refusal", command, err, out)
		}
	}
	if !maps.Equal(Files(t, filepath.Join(dir, "registry")), before) {
		t.Errorf("%s changed an upgraded folder", release)
	}
}

func TestAnUnfinishedJoinIsFinishedAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	old, dir := Release(t, SecondRelease), t.TempDir()
	config := filepath.Join(dir, "client.json")
	dev, stdout := background(t, old, "dev", "--dir", dir, "--port=0", "--shards=4", "--slots=16",
		"--nodes=3", "--sealers=3", "--memory=128MiB", "--epoch-interval="+EpochInterval.String())
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	invitation, err := exec.CommandContext(t.Context(), old, "invite", "127.0.0.1", "--config", config,
		"--port", strconv.Itoa(devcluster.FreePorts(2)), "--replace", "sealer-3").Output()
	Check(t, err)
	newcomer := t.TempDir()
	join, obstacle := []string{"join", "--no-serve", newcomer, string(bytes.TrimSpace(invitation))}, filepath.Join(newcomer, "sealer-3")
	Check(t, os.Mkdir(obstacle, 0o700))
	Eventually(t, func() error {
		if out, _ := exec.CommandContext(t.Context(), old, join...).CombinedOutput(); !bytes.Contains(out, []byte("has joined, but")) {
			return errors.New(string(out))
		}
		return nil
	})
	others, err := filepath.Glob(filepath.Join(dir, "registry/machines/*/sealer-[12]"))
	Check(t, err)
	for _, folder := range others {
		Eventually(t, func() error {
			p, err := registry.ReadProcess(folder)
			if err == nil && p.Settings.Sealers[2].Tenure == 0 {
				err = errors.New(folder + " has not recorded the successor")
			}
			return err
		})
	}
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())

	machines, err := filepath.Glob(filepath.Join(dir, "registry/machines/*"))
	Check(t, err)
	for _, machine := range machines {
		Check(t, os.RemoveAll(filepath.Join(machine, "sealer-3")))
		Spawn(t, "serve", machine)
	}
	Check(t, os.Remove(obstacle))
	Run(t, "", join...).want(t, 0, "joined as sealer-3")
	Spawn(t, "serve", newcomer)
	awaitMachines(t, append(machines, newcomer)...)
	seal(t, Open(t, config), 0, 20)
}

// The old disks have no marks, so this one start compares the logs of all sealers that are not named as lost.
func TestAnUpgradeGoesOnWithoutADeadMachineOnceItsSealerIsNamed(t *testing.T) {
	t.Parallel()
	old, dir := Release(t, ThirdRelease), t.TempDir()
	config := filepath.Join(dir, "client.json")
	dev, stdout := background(t, old, "dev", "--dir", dir, "--port=0", "--shards=4", "--slots=16",
		"--nodes=4", "--sealers=3", "--memory=128MiB", "--epoch-interval="+EpochInterval.String())
	if line, err := stdout.ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("dev printed %q, %v", line, err)
	}
	var records []client.Write
	table := "key_hex,value_hex\n"
	for n := range 20 {
		records = append(records, record(n))
		table += fmt.Sprintf("%x,%x\n", records[n].Key, records[n].Value)
	}
	RunProgram(t, old, table, "--config", config, "import", "-").want(t, 0, "20 records sealed")
	Check(t, dev.Process.Signal(os.Interrupt))
	Check(t, dev.Wait())

	machines, err := filepath.Glob(filepath.Join(dir, "registry/machines/*"))
	Check(t, err)
	var stops []func()
	for _, machine := range machines {
		Check(t, errors.Join(os.RemoveAll(filepath.Join(machine, "sealer-3")), os.RemoveAll(filepath.Join(machine, "node-3"))))
	}
	folders, err := filepath.Glob(filepath.Join(dir, "registry/machines/*/*-[124]"))
	Check(t, err)
	start := func(folder string, flags ...string) func() {
		role, _, _ := strings.Cut(filepath.Base(folder), "-")
		return Spawn(t, append([]string{role, "--dir", folder, "--memory=128MiB"}, flags...)...)
	}
	for _, folder := range folders {
		stops = append(stops, start(folder))
	}
	awaitWaiting(t, config, "sealer-3, since an upgrade compares")
	for i, folder := range folders {
		if filepath.Base(folder) == "sealer-1" {
			stops[i]()
			start(folder, "--lost=sealer-3")
		}
	}
	c := Open(t, config)
	succeeds(t, "--config", config, "status")
	for _, w := range append(records, seal(t, c, 20, 40)...) {
		Check(t, prove(t, c, w))
	}
}
