package registry

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWhatAFailedIssueLeftIsNoCredential(t *testing.T) {
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, IssuedDir), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(dir, IssuedDir, "00.pem"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if all, err := ListIssued(dir); err != nil || len(all) != 0 {
		t.Errorf("got %v, %v; want no credential and no error", all, err)
	}
}
