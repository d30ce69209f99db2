package repair

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

type changedPages = [][]store.Change

func onChanges(edit func(*changedPages)) func(wire.Message) error {
	return func(m wire.Message) error {
		reply, ok := m.(*wire.RepairChanges)
		if !ok {
			return nil
		}
		pages, err := new(pageReader).read(reply.Data)
		edit(&pages)
		var w pageWriter
		for _, page := range pages {
			for _, c := range page {
				w.add(c)
			}
			w.endPage()
		}
		reply.Data = w.pages()
		return err
	}
}

// behind returns a source, a replica that lacks its last two batches, and the source's version.
func behind(t *testing.T, value string) (source, n node, sealed *store.Version) {
	source, n = newNode(t, nil), newNode(t, nil)
	source.seal(0, puts(0, 0, 500, "old"))
	n.seal(0, puts(0, 0, 500, "old"))
	source.seal(0, puts(0, 0, 13, "between"), puts(0, 100, 200, ""), puts(0, 600, 610, "between"))
	return source, n, source.seal(0, puts(0, 0, 3, value), puts(0, 500, 540, "new"), puts(0, 600, 610, ""))
}

func TestAReplicaThatIsBehindIsSentNoPage(t *testing.T) {
	for name, compacted := range map[string]bool{"from the log": false, "from tables": true} {
		t.Run(name, func(t *testing.T) {
			source, n, sealed := behind(t, "new")
			if compacted {
				source.seal(0, puts(0, 0, 3000, strings.Repeat("later", 100)))
				source.tidy()
			}
			if got := source.Stats().Compactions > 0; got != compacted {
				t.Fatalf("compacted: %v", got)
			}
			fetched := 0
			must(t, n.repair(sealed, source.peer(func(m wire.Message) error {
				if _, ok := m.(*wire.RepairRecords); ok {
					return errors.New("it asked for whole pages")
				}
				return countValues(&fetched)(m)
			})))
			if n.holds(sealed, source.contents(sealed)); fetched != 53 {
				t.Errorf("fetched %d values, want the 53 that changed", fetched)
			}
		})
	}
}

func TestChangesThatFitNoReplyComeInRounds(t *testing.T) {
	source, n, sealed := behind(t, strings.Repeat("v", wire.MaxValueBytes))
	must(t, n.repair(sealed, source.peer(nil)))
	n.holds(sealed, source.contents(sealed))
}

func TestFalseChangesAreNotStored(t *testing.T) {
	for name, lie := range map[string]func(pages changedPages){
		"a wrong value":     func(p changedPages) { p[0][0].Value = []byte("false") },
		"a change left out": func(p changedPages) { p[0] = p[0][1:] },
		"a false deletion":  func(p changedPages) { p[0][0].Deleted = true },
		"out of order":      func(p changedPages) { slices.Reverse(p[0]) },
		"a key twice":       func(p changedPages) { p[0] = slices.Insert(p[0], 0, store.Change{Key: p[0][0].Key, Deleted: true}) },
		"another page's key": func(p changedPages) {
			p[0] = append(p[0], store.Change{Key: puts(0, 400, 401, "")[0].Key, Deleted: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			source, n, sealed := behind(t, "new")
			must(t, n.repair(sealed, source.peer(onChanges(func(p *changedPages) { lie(*p) }))))
			n.holds(sealed, source.contents(sealed))
		})
	}
}

func TestAPeerSaysWhetherItMayYetStoreACut(t *testing.T) {
	source, n, sealed := behind(t, "new")
	if err := newNode(t, nil).repair(sealed, n.peer(nil)); !TooEarly(err) {
		t.Errorf("a peer that is behind gave %v", err)
	}
	source.Prune(0, source.seal(0, puts(0, 0, 1, "later")).Seq(), nil)
	if err := n.repair(sealed, source.peer(nil)); err == nil || TooEarly(err) {
		t.Errorf("a peer that has pruned the cut gave %v", err)
	}
}
