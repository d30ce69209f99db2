package repair

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// A repair has no WAL that would write its rows again.
func TestAValueThatACrashToreIsFetchedAgain(t *testing.T) {
	value := strings.Repeat("torn", 100)
	for name, tear := range map[string]func(log []byte, at int) []byte{
		"a kill":      func(log []byte, at int) []byte { return log[:at+10] },
		"a power cut": func(log []byte, at int) []byte { clear(log[at+10 : at+50]); return log },
	} {
		source, n := newNode(t, nil), newNode(t, nil)
		source.seal(0, puts(0, 0, 100, "old"))
		n.seal(0, puts(0, 0, 100, "old"))
		sealed := source.seal(0, puts(0, 5, 6, value))
		steps := n.files(".steps")
		n = n.restart()
		must(t, n.repair(sealed, source.peer(nil)))
		// The crash came before the repair's step, and before its rows were synced.
		must(t, n.fs.Remove(n.files(".steps")[len(steps)]))
		log := slices.Max(n.files(".rows"))
		data, err := durable.ReadFile(n.fs, log)
		must(t, errors.Join(err, durable.WriteFile(n.fs, log, tear(data, bytes.Index(data, []byte(value))))))
		n = n.restart()
		must(t, n.repair(sealed, source.peer(nil)))
		if _, err := n.Scrub(sealed, nil, 1<<30); err != nil {
			t.Errorf("after %s and another repair: %v", name, err)
		}
	}
}

func (n node) files(suffix string) (paths []string) {
	names, err := n.fs.List("store")
	must(n, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, "store/"+name)
		}
	}
	return paths
}
