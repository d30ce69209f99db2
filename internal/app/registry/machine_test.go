package registry

import (
	"errors"
	"os"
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
			if all, err := ExpectedOn(machine); err != nil || len(all) != 3 || all[1].Dir != node {
				t.Errorf("a supervisor got %d processes, %v; want all three", len(all), err)
			}
		})
	}
}
