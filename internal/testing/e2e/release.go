package e2e

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
)

// The commits of the releases with formats 1 (v0.1.0) to 5. Not every clone has the tags.
const (
	FirstRelease  = "167632a"
	SecondRelease = "4e21f80"
	ThirdRelease  = "b9282241"
	FourthRelease = "bcc03b26"
	FifthRelease  = "3a833e14"
)

// Release builds the program of a release from this repository's history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	Binary(t)
	source, err := exec.Command("git", "-C", "../../..", "archive", commit).Output()
	if err != nil {
		Lacks(t, "the commit "+commit, err)
	}
	dir := t.TempDir()
	// Without its folder's name, one build serves every test from the cache.
	build := exec.Command("sh", "-c", "tar -x && go build -trimpath -o shardroot ./cmd/shardroot")
	build.Dir, build.Stdin = dir, bytes.NewReader(source)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", commit, err, out)
	}
	return filepath.Join(dir, "shardroot")
}
