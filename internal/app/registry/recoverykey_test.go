package registry

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARecoveryKeySignsForEachRootLogOnce(t *testing.T) {
	path, ours, other := filepath.Join(t.TempDir(), "key"), [32]byte{1}, [32]byte{2}
	public, err := NewRecoveryKey(path)
	if err != nil {
		t.Fatal(err)
	} else if _, err := NewRecoveryKey(path); err == nil {
		t.Error("a key was replaced")
	} else if _, err := ReadPublicRecoveryKey(path); err == nil {
		t.Error("the private file passed for the public one")
	} else if _, err := ReadRecoveryKey(os.DevNull); err == nil || !strings.Contains(err.Error(), "not an ordinary file") {
		t.Errorf("a device gave %v", err)
	}
	for _, c := range []struct {
		registry [32]byte
		log      uint64
		signs    bool
	}{{ours, 2, true}, {ours, 2, false}, {ours, 1, false}, {other, 1, true}, {ours, 3, true}, {other, 1, false}} {
		key, err := ReadRecoveryKey(path)
		if err != nil || !public.Equal(key.private.Public()) {
			t.Fatalf("the file no longer has the key: %v", err)
		} else if err := key.noteSigning(c.registry, c.log); (err == nil) != c.signs {
			t.Errorf("for log %d of registry %d got %v", c.log, c.registry[0], err)
		}
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, append(text, "signed 01\n"...), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	} else if (&RecoveryKey{path: path}).noteSigning(ours, 9) == nil {
		t.Error("a key signed although a note was damaged")
	}
}
