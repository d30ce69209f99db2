package backup

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/verify"
)

// exportOf returns an export without parts, whose shards start at some keys.
func exportOf(t *testing.T, starts ...string) *Export {
	e := &Export{Dir: t.TempDir(), Signed: new(verify.SignedRoot)}
	for i, lo := range starts {
		e.Shards = append(e.Shards, verify.Shard{Number: uint32(i), Lo: []byte(lo), Hi: []byte(starts[(i+1)%len(starts)])})
	}
	return e
}

func TestAMissingPartIsFilledFromEveryEarlierShardThatHadItsKeys(t *testing.T) {
	e, older := exportOf(t, "", "c", "t"), exportOf(t, "", "g", "m")
	if err := os.WriteFile(partPath(e.Dir, 0), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	spans, err := Plan(e, older)
	var got []string
	for _, s := range spans {
		got = append(got, fmt.Sprintf("%s-%s %d %v", s.Lo, s.Hi, s.part.Number, s.From == older))
	}
	if want := []string{"-c 0 false", "c-g 0 true", "g-m 1 true", "m-t 2 true", "t- 2 true"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
