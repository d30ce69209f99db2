package backup

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnExportsAgeGoesByItsFileServersClock(t *testing.T) {
	e := &Export{Dir: t.TempDir()}
	manifest, written := filepath.Join(e.Dir, manifestFile), time.Now().Add(-time.Hour)
	if err := os.WriteFile(manifest, nil, 0o600); err != nil {
		t.Fatal(err)
	} else if err := os.Chtimes(manifest, written, written); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(written) + 24*time.Hour) // This machine is now a day ahead of its files.
		if idle, err := e.Idle(); err != nil || idle.Round(time.Hour) != time.Hour {
			t.Errorf("got %v (%v), want an hour", idle, err)
		}
	})
}
