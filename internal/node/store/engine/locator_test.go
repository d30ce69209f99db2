package engine

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// peeked returns how many of the rows that have a value Peek finds and misses.
func peeked(db *DB, rows map[string]string) (found, missed int) {
	db.current.locator.catchUp()
	var buf []byte
	for key, value := range rows {
		tag, tagged := tagOf(key[0], []byte(value))
		accept := func(guess []byte) bool { return string(guess) == value }
		if db.Peek([]byte(key[:prefix([]byte(key))]), tag, &buf, accept) {
			found++
		} else if tagged {
			missed++
		}
	}
	return found, missed
}

func TestPeekFollowsRowsFromTableToTable(t *testing.T) {
	fs, want := filled(t)
	db := open(t, fs, nil)
	want["k99999"] = string(bytes.Repeat([]byte("long"), 10*peekBytes))
	must(t, set(db, []byte("k99999"), []byte(want["k99999"])))
	must(t, db.Flush())
	for _, when := range []string{"opening", "compacting"} {
		// Two tags in one bucket look alike about once in 10,000 rows.
		if found, missed := peeked(db, want); found < 1000 || missed > 1 {
			t.Errorf("after %s, Peek found %d rows and missed %d", when, found, missed)
		}
		must(t, compact(db))
	}
	db.current.locator.catchUp()
	if got, want := len(db.current.locator.stretches), int(db.Metrics().Total().TablesCount); got != want {
		t.Errorf("%d tables are open, want the %d that Pebble has", got, want)
	}
}

func TestPeekKeepsToItsMemory(t *testing.T) {
	fs, want := filled(t)
	options := open(t, vfs.NewMem(), nil).options
	options.PlacesBytes = 1
	db, err := Open(fs, "db", options)
	must(t, err)
	defer db.Close()
	if found, missed := peeked(db, want); found == 0 || missed == 0 {
		t.Errorf("Peek found %d rows and missed %d, want those of one table found", found, missed)
	}
}
