package rootlog

import (
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/verify"
)

// This file keeps leaf number E that of epoch E after a hand-over. The epochs between its base and
// the new log's start have empty leaves, whose hashes are computed, and which nobody stores.

// Lost has the runs of epochs that a registry key has declared lost.
type Lost []verify.Run

// Skip returns the first epoch from the given one on that is not lost.
func (lost Lost) Skip(epoch uint64) uint64 {
	for _, run := range lost {
		if run.First <= epoch && epoch < run.End {
			return run.End
		}
	}
	return epoch
}

// Has reports whether an epoch is lost.
func (lost Lost) Has(epoch uint64) bool { return lost.Skip(epoch) != epoch }

// Clip returns where the epochs from first up to end stop, if they may have none that is lost.
func (lost Lost) Clip(first, end uint64) uint64 {
	for _, run := range lost {
		if first < run.End {
			return max(first, min(end, run.First))
		}
	}
	return end
}

// Place returns how many numbers before the given one are not lost.
func (lost Lost) Place(number uint64) uint64 {
	place := number
	for _, run := range lost {
		place -= min(number, run.End) - min(number, run.First)
	}
	return place
}

// Last returns the runs that have the last so many epochs before an end, the newest first.
func (lost Lost) Last(epochs, end uint64) (runs []verify.Run) {
	for i := len(lost); ; i-- {
		var first uint64
		if i > 0 {
			first = lost[i-1].End
		}
		if n := min(epochs, end-min(end, first)); n > 0 {
			runs, epochs = append(runs, verify.Run{First: end - n, End: end}), epochs-n
		}
		if i == 0 {
			return runs
		}
		end = min(end, lost[i-1].First)
	}
}

// emptyTrees has the hash of a full tree of empty leaves, for each height.
var emptyTrees = sync.OnceValue(func() (hashes [64]tlog.Hash) {
	hashes[0] = tlog.RecordHash(nil)
	for level := 1; level < len(hashes); level++ {
		hashes[level] = tlog.NodeHash(hashes[level-1], hashes[level-1])
	}
	return hashes
})

// Fill returns the whole log, given one with the hashes that the other epochs have added.
func (lost Lost) Fill(stored tlog.HashReader) tlog.HashReader {
	return tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, err error) {
		hashes = make([]tlog.Hash, len(indexes))
		for i := 0; i < len(indexes) && err == nil; i++ {
			level, n := tlog.SplitStoredHashIndex(indexes[i])
			hashes[i], err = lost.subtree(stored, level, uint64(n))
		}
		return hashes, err
	})
}

func (lost Lost) subtree(stored tlog.HashReader, level int, n uint64) (tlog.Hash, error) {
	first, last := n<<level, (n+1)<<level-1
	if !lost.Has(last) {
		hashes, err := stored.ReadHashes([]int64{tlog.StoredHashIndex(level, int64(n))})
		if err != nil {
			return tlog.Hash{}, err
		}
		return hashes[0], nil
	} else if lost.Skip(first) > last {
		return emptyTrees()[level], nil
	}
	left, err := lost.subtree(stored, level-1, 2*n)
	if err != nil {
		return left, err
	}
	right, err := lost.subtree(stored, level-1, 2*n+1)
	return tlog.NodeHash(left, right), err
}

// FirstInclusion returns the inclusion proof of the first epoch of a log that goes on from a base.
// The base's root has been checked, and its checkpoint ends with it.
func FirstInclusion(base *verify.SignedRoot, start uint64) (tlog.RecordProof, error) {
	edge := NewTail(1)
	edge.Add(base)
	return tlog.ProveRecord(int64(start+1), int64(start), Lost{{First: base.Epoch + 1, End: start}}.Fill(edge))
}
