package repair

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// loseBlock zeroes the hash of a value, and with it the block of rows that has it.
func (n node) loseBlock(value string) node {
	must(n, n.Close())
	hash := sha256.Sum256([]byte(value))
	for _, path := range n.files("") {
		if data, err := durable.ReadFile(n.fs, path); err == nil && bytes.Contains(data, hash[:]) {
			must(n, durable.WriteFile(n.fs, path, bytes.ReplaceAll(data, hash[:], make([]byte, len(hash)))))
		}
	}
	return newNode(n.TB, n.fs)
}

func TestAPageThatNoSourceHasIsPiecedTogether(t *testing.T) {
	const lost = 2500
	put := func(i int, value string) wire.Write { return puts(0, i, i+1, value)[0] }
	onlyIf := func(w wire.Write, was string) wire.Write {
		w.Condition, w.ValueHash = wire.IfValueHash, sha256.Sum256([]byte(was))
		return w
	}
	writes := func(all ...wire.Write) wire.Action { return &wire.Requests{Writes: all} }
	part := func(w wire.Write) wire.Txn { return wire.Txn{Ops: []wire.Op{{Key: w.Key, Value: w.Value}}} }
	plain := []wire.Write{put(lost-1, ""), onlyIf(put(lost+1, "new"), "old"), onlyIf(put(lost+2, "new"), "other")}
	version := wire.Write{Key: kept.Stamp{Epoch: 1}.Of(plain[1].Key), Value: plain[1].Value}
	for name, c := range map[string]struct {
		// The member that mends has these writes in its tables, and then these in its log.
		compacted, pending []wire.Write
		// The other has the first batch in its store, and these after it.
		logged []wire.Action
	}{
		"logged writes":               {compacted: plain, logged: []wire.Action{writes(plain...)}},
		"and an unsealed batch":       {compacted: plain, pending: puts(0, lost+3, lost+4, "last"), logged: []wire.Action{writes(plain...), writes(put(lost+4, "dead"))}},
		"rows that outlive the block": {pending: plain},
		"a delete in another block":   {compacted: []wire.Write{put(0, ""), put(4999, "new")}, pending: plain},
		"transactions with versions": {compacted: []wire.Write{plain[1], version}, logged: []wire.Action{
			&wire.Requests{Kept: kept.Prefixes{{Prefix: "\x01"}}, Parts: []wire.Txn{part(plain[1]), part(put(lost+2, "old")), part(put(lost+3, "refused"))}},
			&wire.Commit{Taken: wire.Bitmap{0b011}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			ahead, behind := newNodeOf(t, nil, []int{8, 8}, 5000, 1<<20), newNode(t, nil)
			for _, n := range []node{ahead, behind} {
				n.seal(0, puts(0, 0, 5000, "old"), puts(0, lost, lost+1, "lost"))
			}
			ahead.seal(0, slices.Clone(c.compacted))
			ahead.seal(0, puts(0, 1, 2, "old"))
			ahead.Prune(0, 3, nil)
			ahead.tidy()
			sealed := ahead.seal(0, slices.Clone(c.pending), puts(0, 1, 2, "old"))
			want := ahead.contents(sealed)
			if ahead = ahead.loseBlock("lost"); new(Unreplayed).Mend(ahead.Store, 0, nil) == nil {
				t.Fatal("it has lost nothing")
			}
			var batches []*wire.Batch
			for i, action := range c.logged {
				batches = append(batches, &wire.Batch{Seq: uint64(2 + i), Action: action})
			}
			var u Unreplayed
			u.Set(0, batches)
			must(t, new(Unreplayed).Mend(ahead.Store, 0, []Call{func(m wire.Message) (wire.Message, error) {
				reply, err := u.Serve(behind.Store, m.(*wire.RepairRequest))
				if err != nil {
					return nil, err
				}
				return wire.Decode(wire.Append(nil, reply))
			}}))
			ahead.holds(sealed, want)
		})
	}
}

func TestAMemberThatWasRepairedPastASplitMendsTheUpperHalf(t *testing.T) {
	ahead, behind := newNode(t, nil), newNode(t, nil)
	behind.seal(0, puts(0, 0, 100, "old"), puts(0, 80, 81, "lost"))
	v := ahead.seal(0, puts(0, 0, 100, "old"), puts(0, 80, 81, "lost"))
	lower, upper, err := ahead.Split(v, 2, puts(0, 50, 51, "")[0].Key, 1)
	must(t, err)
	must(t, ahead.Commit([]store.VersionEdit{{To: upper, Epoch: 2}, {To: lower, Epoch: 2}}))
	ahead.tidy()
	must(t, behind.repair(lower, ahead.peer(nil)))
	lo, hi := upper.Range()
	behind.KeepClues(0, []wire.KeyRange{{Lo: lo, Hi: hi}})
	behind.Prune(0, 3, nil)
	behind.tidy()
	must(t, new(Unreplayed).Mend(ahead.loseBlock("lost").Store, 1, []Call{behind.peer(nil)}))
}

func TestGuessesCombineWhatTheSourcesHave(t *testing.T) {
	put := func(seq uint64, former bool, keys string) (clues []wire.Clue) {
		for _, key := range []byte(keys) {
			clues = append(clues, wire.Clue{Key: []byte{key}, Seq: seq, Former: former})
		}
		return clues
	}
	rows := func(seq uint64, former bool, keys string) []wire.Clue {
		return append([]wire.Clue{{Kind: wire.ClueEmpty, Seq: seq, Former: former}}, put(seq, former, keys)...)
	}
	for name, c := range map[string]struct {
		stored, logs [][]wire.Clue
		want         string
	}{
		"one run lost and one deleted": {[][]wire.Clue{rows(1, true, "abcdef"), rows(5, false, "adf")}, nil, "abcdf"},
		"deleted since the split":      {[][]wire.Clue{rows(1, true, "abcde"), rows(5, false, "ad"), rows(5, false, "ce")}, nil, "acde"},
		"one log after another":        {[][]wire.Clue{rows(1, false, "a")}, [][]wire.Clue{put(3, false, "c"), append(put(2, false, "b"), put(3, false, "x")...)}, "abc"},
	} {
		var got []string
		for records := range guesses(slices.Concat(c.stored...), c.logs, wire.KeyRange{}) {
			var keys []byte
			for _, r := range records {
				keys = append(keys, r.Key...)
			}
			got = append(got, string(keys))
		}
		if !slices.Contains(got, c.want) {
			t.Errorf("%s: got %q, want %q among them", name, got, c.want)
		}
	}
}

// The member that is ahead does not know which rows its log has lost, and the other has missed a delete.
func TestAPageIsPiecedTogetherAfterTheLogOfRowsHasLostARecord(t *testing.T) {
	each := func(value string, keys ...int) (writes []wire.Write) {
		for _, i := range keys {
			writes = append(writes, puts(0, i, i+1, value)...)
		}
		return writes
	}
	var scattered []int
	for i := range 40 {
		scattered = append(scattered, 2500+2*i)
	}
	for name, lost := range map[string][]wire.Write{
		"an overwrite":      each("lost", 2501),
		"scattered inserts": each("lost", scattered...),
		"a delete too":      slices.Concat(each("lost", 2500, 2501), each("", 2505)),
	} {
		t.Run(name, func(t *testing.T) {
			ahead, behind := newNodeOf(t, nil, []int{8, 8}, 5000, 1<<20), newNode(t, nil)
			compaction := func() {
				ahead.seal(0, puts(0, 1, 2, "old"))
				ahead.Prune(0, wire.NoEpoch-1, nil)
				ahead.tidy()
			}
			for _, n := range []node{ahead, behind} {
				n.seal(0, puts(0, 0, 5000, "old"), each("", scattered...))
			}
			compaction()
			behind.seal(0, puts(0, 1, 2, "old"))
			for _, n := range []node{ahead, behind} {
				n.seal(0, slices.Clone(lost))
			}
			sealed := ahead.seal(0, each("", 2503, 2511))
			want := ahead.contents(sealed)
			ahead = ahead.loseBlock("lost")
			must(t, new(Unreplayed).Mend(ahead.Store, 0, []Call{behind.peer(nil)}))
			ahead.holds(sealed, want)
		})
	}
}
