package reads

import (
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
)

// The store hashes no cell that is known, so a record that has rotted there must not pass for one.
func TestAKeptPageKnowsOnlyItsOwnCells(t *testing.T) {
	p := &page.Page{Records: []page.Record{{Key: []byte("a")}, {Key: []byte("c")}, {Key: []byte("e")}}}
	tree := p.Tree()
	kept := newKeptPage(&hashedPage{p, tree})
	for name, c := range map[string]struct {
		key       string
		valueHash [valueHashBytes]byte
		leaf      page.Hash
		want      bool
	}{
		"its cell":      {key: "c", leaf: tree.Subtree(1, 2), want: true},
		"another key":   {key: "b", leaf: tree.Subtree(1, 2)},
		"another value": {key: "c", valueHash: [valueHashBytes]byte{1}, leaf: tree.Subtree(1, 2)},
		"another leaf":  {key: "c", leaf: tree.Subtree(0, 1)},
	} {
		if got := kept.known()([]byte(c.key), &c.valueHash, &c.leaf); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
