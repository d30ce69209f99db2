package registry

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFolderWithoutItsVolumeIsNotPassedOver(t *testing.T) {
	for name, leave := range map[string]func(path string) error{
		"an empty mount point": func(path string) error { return os.Mkdir(path, 0o700) },
		"a link to nothing":    func(path string) error { return os.Symlink("nowhere", path) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, spec := t.TempDir(), smallSpec()
			if _, err := Create(t.Context(), dir, spec, nil); err != nil {
				t.Fatal(err)
			}
			machine := spec.MachineDir(dir, 0)
			err := errors.Join(os.Mkdir(filepath.Join(machine, "lost+found"), 0o700), os.WriteFile(filepath.Join(machine, "notes"), nil, 0o600))
			if all, readErr := ReadMachine(machine); err != nil || readErr != nil || len(all) != 3 {
				t.Fatalf("beside other files, got %d processes, %v, %v", len(all), err, readErr)
			}
			node := filepath.Join(machine, "node-2")
			if err := errors.Join(os.RemoveAll(node), leave(node)); err != nil {
				t.Fatal(err)
			}
			if _, err := ReadMachine(machine); err == nil || !strings.Contains(err.Error(), "node-2 cannot run") {
				t.Errorf("got %v, want an error that names node-2", err)
			}
			if all, _, err := ExpectedOn(machine); err != nil || len(all) != 3 || all[1].Dir != node {
				t.Errorf("a supervisor got %d processes, %v; want all three", len(all), err)
			}
		})
	}
}

func TestACopyNeverRunsInPlaceOfItsOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		script       string // run in the machine's folder
		runs, refuse string
	}{
		"copies":                   {script: "cp -a node-1 node-1.bak; cp -a node-1 a; cp -a sealer-1 old", runs: "node-1 node-2 sealer-1"},
		"a link":                   {script: "mv node-1 disk; ln -s disk node-1", runs: "node-1 node-2 sealer-1"},
		"no volume, and a copy":    {script: "mv node-1 node-1.bak; mkdir node-1", runs: "node-1 node-2 sealer-1"},
		"another with these ports": {script: "sed s/node-1/node-7/ node-1/process.json >p; mkdir node-7.bak; mv p node-7.bak/process.json", runs: "node-1 node-2 sealer-1"},
		"only renamed":             {script: "mv node-1 disk", runs: "disk node-2 sealer-1"},
		"renamed and copied":       {script: "mv node-1 a; cp -a a b", refuse: "only one can run"},
		"in another's place":       {script: "rm -r node-2; cp -a node-1 node-2", refuse: "only one can run"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, spec := t.TempDir(), smallSpec()
			if _, err := Create(t.Context(), dir, spec, nil); err != nil {
				t.Fatal(err)
			}
			change := exec.CommandContext(t.Context(), "sh", "-ec", test.script)
			change.Dir = spec.MachineDir(dir, 0)
			if out, err := change.CombinedOutput(); err != nil {
				t.Fatalf("%s: %v", out, err)
			}
			all, _, err := ExpectedOn(change.Dir)
			var runs []string
			for _, p := range all {
				runs = append(runs, filepath.Base(p.Dir))
			}
			if strings.Join(runs, " ") != test.runs || (err != nil) != (test.refuse != "") || err != nil && !strings.Contains(err.Error(), test.refuse) {
				t.Errorf("got %v, %v; want %q, %q", runs, err, test.runs, test.refuse)
			}
		})
	}
}
