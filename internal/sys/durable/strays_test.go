package durable

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderThatWasOnlyLookedAtIsEmpty(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{".DS_Store", "._.DS_Store", "desktop.ini", ".profile"} {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := MakeEmpty(dir); (err != nil) != (name == ".profile") {
			t.Errorf("with %s: got %v", name, err)
		}
	}
}
