package backup

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/verify"
)

// exportAt returns an export of some shards, which must be small.
func exportAt(t *testing.T, c *readstest.Cluster, epoch uint64, starts ...string) *Export {
	e := &Export{Dir: t.TempDir(), Signed: c.RootUnder(epoch, epoch), verifier: c.Verifier}
	for i, lo := range starts {
		q := verify.Question{Start: []byte(lo), End: []byte(append(starts, "g")[i+1])}
		segment, err := c.Nodes[0].Reads.Range(nil, epoch, proof.Question{Start: q.Start, End: q.End, Limit: 100})
		if err != nil {
			t.Fatal(err)
		}
		shown, err := c.Verifier.UncheckedSegment(q, segment)
		if err != nil {
			t.Fatal(err)
		}
		shard := shown.Shards[0]
		e.Shards = append(e.Shards, shard)
		if err := os.WriteFile(partPath(e.Dir, shard.Number), join(codec.Append(nil, &partHeader{e.Signed.Bytes(), shard}), segment), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return e
}

// The key is "1" in epoch 1, which the earlier export has, and changes in epochs 2 and 3. Its shard splits in epoch 4.
func TestAFilledKeyAgreesWithItsNewestVersion(t *testing.T) {
	key := []byte("a/k")
	for _, test := range []struct {
		values  []string // "" deletes
		splitAt uint64
		lost    uint32
		want    string
	}{
		{[]string{"2", "3"}, 2, 0, "key=2 2=2 1=1"},
		{[]string{"", "3"}, 2, 0, "2= 1=1"},
		{[]string{"2", "3"}, 1, 0, "key=1 1=1"},
		{[]string{"2", "3"}, 2, 1, "key=3 3=3 1=1"},
		{[]string{"2", "3"}, 3, 1, "key=3 4=3 1=1"},
		{[]string{"2", ""}, 3, 1, "4= 1=1"},
	} {
		c, epoch := readstest.New(t, readstest.Options{}), uint64(0)
		change := func(value string) {
			version := kept.Stamp{Epoch: epoch + 1, Deleted: value == ""}.Of(key)
			epoch = c.Seal(wire.Write{Key: key, Value: []byte(value), Delete: value == ""}, readstest.Put(string(version), value))
		}
		change("1")
		older := exportAt(t, c, epoch, "")
		change(test.values[0])
		change(test.values[1])
		seam := string(kept.UpTo(key, 0, test.splitAt))
		e := exportAt(t, c, c.Split(0, seam), "", seam)
		removal := os.Remove(partPath(e.Dir, e.Shards[test.lost].Number))
		spans, err := Plan(e, older)
		if err := errors.Join(removal, err, MendSeams(e, spans, kept.Prefixes{{Prefix: "a/", From: 1}})); err != nil {
			t.Fatal(err)
		}
		var got []string
		for i := range spans {
			for r, err := range spans[i].records() {
				if err != nil {
					t.Fatal(err)
				} else if _, stamp, isVersion := kept.Parse(r.Key); isVersion && stamp.Deleted == (len(r.Value) == 0) {
					got = append(got, fmt.Sprintf("%d=%s", stamp.Epoch, r.Value))
				} else {
					got = append(got, fmt.Sprintf("key=%s", r.Value))
				}
			}
		}
		if strings.Join(got, " ") != test.want {
			t.Errorf("%+v: got %q", test, got)
		}
	}
}
