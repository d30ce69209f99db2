package backup

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/store"
)

func TestOnlyAPartsOwnBytesGetItBlamed(t *testing.T) {
	v, items := sample(t)
	const blamed, passing = "as it was last sealed", "will be tried again"
	withPart := func(data []byte) string {
		dir := t.TempDir()
		if err := os.WriteFile(partPath(dir, 0), data, 0o600); err != nil {
			t.Fatal(err)
		}
		return dir
	}
	// A link to itself fails for root too, which a folder without rights would not.
	unreadable := filepath.Join(t.TempDir(), "restore")
	if err := os.Symlink(unreadable, unreadable); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		dir     string
		outcome error
		want    string
	}{
		"another state":        {withPart(join(items...)), replica.ErrDiverged, blamed},
		"a part cut short":     {withPart(join(items...)[:500]), nil, blamed},
		"a full disk":          {withPart(join(items...)), store.ErrDiskFull, passing},
		"an unreadable folder": {unreadable, nil, passing},
		"no part":              {t.TempDir(), nil, "no exported part"},
		"no folder":            {filepath.Join(t.TempDir(), "missing"), errors.New("unused"), ""},
	} {
		var log strings.Builder
		s := &Spares{Dir: c.dir, Params: v.Key().Params(), Log: slog.New(slog.NewTextHandler(&log, nil))}
		for range 2 {
			if s.Repair(&wire.ShardState{Hi: []byte("g")}, func(repair.Call) error { return c.outcome }) {
				t.Errorf("%s: the repair succeeded", name)
			}
		}
		if got := log.String(); !strings.Contains(got, c.want) || strings.Count(got, "\n") != min(1, len(c.want)) {
			t.Errorf("%s: the log has %q, want %q once", name, got, c.want)
		}
	}
}
