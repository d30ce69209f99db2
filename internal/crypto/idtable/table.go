package idtable

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// A leaf has three entries and a node 26 bytes, as in a page, so each hash of the tree is one block of SHA-256.
// Leaves and inner nodes need no tags, since the table's hash covers its size, and that decides its shape.
const leafEntries, nodeBytes = 3, 26

// Until format 6 a table's hash was that of its entries alone. The seventeenth byte of
// that input is an Outcome, which that of these tags is not, so neither can pose as the other.
const (
	tableTag = "shardroot table 1\n"
	takenTag = "shardroot taken 2\n"
)

// A Hash is a SHA-256.
type Hash = [sha256.Size]byte

type node [nodeBytes]byte

func hashNode(data []byte) node {
	sum := sha256.Sum256(data)
	return node(sum[:nodeBytes])
}

func leavesOf(entries int) int { return (entries + leafEntries - 1) / leafEntries }

// fewForLanes is the number of hashes below which it costs more to set up the lanes than they save.
const fewForLanes = 8

// appendHashes appends the hash of each piece of data. All but the last have pieceBytes.
func appendHashes(out []node, data []byte, pieceBytes int) []node {
	if len(data) >= fewForLanes*pieceBytes {
		h := page.NewLaneHasher(pieceBytes)
		for len(data) >= pieceBytes {
			n := min(page.Lanes, len(data)/pieceBytes)
			for lane := range n {
				data = data[copy(h.Message(lane), data):]
			}
			h.Hash(n)
			for lane := range n {
				out = append(out, node(h.Sum(lane)[:nodeBytes]))
			}
		}
		h.Release()
	}
	for piece := range slices.Chunk(data, pieceBytes) {
		out = append(out, hashNode(piece))
	}
	return out
}

// appendTree appends the tree of some entries level by level, from its leaves to its root.
// Each level pairs the nodes of the one below, and a node that is left over moves up as it is.
func appendTree(tree []node, es Entries) []node {
	width := leavesOf(len(es))
	tree = appendHashes(slices.Grow(tree, 2*width), es.Bytes(), leafEntries*EntryBytes)
	for ; width > 1; width = (width + 1) / 2 {
		level := tree[len(tree)-width:]
		tree = appendHashes(tree, unsafe.Slice(&level[0][0], width/2*2*nodeBytes), 2*nodeBytes)
		tree = append(tree, level[width/2*2:]...)
	}
	return tree
}

// A Table is entries with their hash. It is safe for concurrent use, and a nil Table is empty.
type Table struct {
	entries Entries
	root    node
	// tree is made for the first proof that leaves something out. Most tables never need it.
	tree     []node
	treeOnce sync.Once
}

var treeRooms spare.List[[]node]

// NewTable hashes es, which must not change while the table is in use.
func NewTable(es Entries) *Table {
	if len(es) == 0 {
		return nil
	} else if len(es) <= leafEntries {
		return &Table{entries: es, root: hashNode(es.Bytes())}
	}
	room := treeRooms.Get()
	defer treeRooms.Put(room)
	*room = appendTree((*room)[:0], es)
	return &Table{entries: es, root: (*room)[len(*room)-1]}
}

// Taken returns the table of the parts that a commit batch took.
func Taken(ids []Fingerprint) *Table {
	es := make([]Entry, len(ids))
	for i, id := range ids {
		es[i] = Entry{id, Sealed}
	}
	return NewTable(Sorted(es))
}

// Entries returns the table's entries, which must not be changed.
func (t *Table) Entries() Entries {
	if t == nil {
		return nil
	}
	return t.entries
}

// Hash returns the table's hash.
func (t *Table) Hash() Hash {
	if t == nil {
		return emptyHash
	}
	return hashTable(len(t.entries), &t.root)
}

// emptyHash is that of a table without entries, in every format.
var emptyHash = sha256.Sum256(nil)

func hashTable(entries int, root *node) Hash {
	var room [sha256.BlockSize]byte
	return sha256.Sum256(append(binary.BigEndian.AppendUint32(append(room[:0], tableTag...), uint32(entries)), root[:]...))
}

// CutHash returns what a cut adds to its shard's chain, given the hashes of its two tables. Members attest
// the first before the seal. The second has the parts that the sealers took, which only the seal decides.
func CutHash(attested, taken Hash) Hash {
	if taken == emptyHash {
		return attested
	}
	var room [len(takenTag) + 2*sha256.Size]byte
	return sha256.Sum256(append(append(append(room[:0], takenTag...), attested[:]...), taken[:]...))
}

// A Link binds all of a shard's cuts, up to the one that was sealed in Epoch.
type Link struct {
	Hash  Hash
	Epoch uint64
}

// Next returns the link after a cut with the given CutHash is sealed in epoch.
func (l Link) Next(epoch uint64, cut Hash) Link {
	var room [2 * (8 + sha256.Size)]byte
	in := binary.BigEndian.AppendUint64(append(room[:0], l.Hash[:]...), l.Epoch)
	return Link{sha256.Sum256(binary.BigEndian.AppendUint64(append(in, cut[:]...), epoch)), epoch}
}
