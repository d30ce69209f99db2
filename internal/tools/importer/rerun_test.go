package importer

import (
	"errors"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/testing/known"
)

// rerun returns after how many records the import had to wait, or -1.
func rerun(t *testing.T, folder, registry, rows string, ending Summary) int {
	source, err := Open(strings.NewReader("key,value\n"+rows), Options{})
	if err != nil {
		t.Fatal(err)
	}
	trace, passed, read, waitedAt := LeaveTrace(folder, registry), make(chan struct{}), 0, -1
	defer trace.End(ending)
	source = trace.Guard(source, func() error {
		select {
		case <-passed:
		case <-t.Context().Done():
		}
		return t.Context().Err()
	}, func() { waitedAt = read; close(passed) })
	for _, err = source.Next(); err == nil; _, err = source.Next() {
		read++
	}
	if !isEnd(err) || read != strings.Count(rows, "\n") {
		t.Fatalf("got %d records and %v", read, err)
	}
	return waitedAt
}

const twice, once = "a,1\nb,1\na,2\nb,2\n", "a,1\nb,1\n"

func TestASecondLineWaitsOnlyAfterAnImportThatLeftWritesUnderWay(t *testing.T) {
	folder := t.TempDir()
	for _, run := range []struct {
		name, folder, registry, rows string
		ending                       Summary
		want                         int
	}{
		{"the first", folder, "r", twice, Summary{}, -1},
		{"after one that ended well", folder, "r", twice, Summary{Unknown: 1}, -1},
		{"into another registry", folder, "other", twice, Summary{}, -1},
		{"with no key twice", folder, "r", once, Summary{}, -1},
		{"after one that did not", folder, "r", twice, Summary{}, 2},
		{"once that has been outlasted", folder, "r", twice, Summary{}, -1},
		{"without a home folder", "", "r", twice, Summary{}, 2},
	} {
		if got := rerun(t, run.folder, run.registry, run.rows, run.ending); got != run.want {
			t.Errorf("%s: it waited after %d records, want %d", run.name, got, run.want)
		}
	}
}

func TestKnownASecondLineWaitsAfterAnImportFromElsewhere(t *testing.T) {
	rerun(t, t.TempDir(), "r", twice, Summary{Unknown: 1})
	var shown error
	if rerun(t, t.TempDir(), "r", twice, Summary{}) < 0 {
		shown = errors.New("a key's last line was sent while the other import's first could still be applied")
	}
	known.Bug(t, "rerun-elsewhere-can-be-overwritten", shown)
}
