package cli

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestBenchTakesEachLineForOneName(t *testing.T) {
	b := benchFlags{keys: filepath.Join(t.TempDir(), "names")}
	if err := os.WriteFile(b.keys, []byte("New York\r\n\r\n \r\nLima\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := b.chooseKeys(&app{}); err != nil {
		t.Fatal(err)
	}
	names := map[string]bool{}
	for n := range uint64(100) {
		name, _, _ := strings.Cut(string(b.spec.Keys(1, n)), "@")
		names[name] = true
	}
	if got := slices.Sorted(maps.Keys(names)); !slices.Equal(got, []string{"Lima", "New York"}) {
		t.Errorf("the keys have the names %q", got)
	}
}
