package repair

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// catchUp repairs a replica that has passed its check since the start, or has not.
func (n node) catchUp(sealed *store.Version, checked bool, call Call) (*store.Version, error) {
	t := Target{Sound: checked, Shard: sealed.Shard(), Seq: sealed.Seq(), Epoch: sealed.Seq()}
	t.Lo, t.Hi = sealed.Range()
	return Run(n.Store, t, func(commitment.Vector) error { return nil }, call)
}

// scattered returns writes to keys that lie all over shard 0.
func scattered(first, last int, value string) (writes []wire.Write) {
	for i := first; i < last; i++ {
		key := sha256.Sum256(binary.AppendUvarint(nil, uint64(i)))
		key[0] = 1
		writes = append(writes, wire.Write{Key: key[:], Value: []byte(value), Delete: value == ""})
	}
	return writes
}

// filled returns a node whose tables have most of so many records.
func filled(tb testing.TB, records, pageRecords int, memoryBytes int64) node {
	n := newNodeOf(tb, nil, []int{32, 32}, pageRecords, memoryBytes)
	n.seal(0, scattered(0, records, string(make([]byte, 200))))
	n.tidy()
	return n
}

func TestACheckedReplicaReadsOnlyThePagesThatChanged(t *testing.T) {
	source := filled(t, 50_000, 128, 1<<20)
	sealed := source.seal(0, scattered(0, 3, "new"), scattered(3, 6, ""), scattered(-4, 0, "added"))
	readBytes := map[bool]uint64{}
	for _, checked := range []bool{false, true} {
		n := filled(t, 50_000, 128, 1<<20)
		before := n.Stats().ReadBytes
		v, err := n.catchUp(sealed, checked, source.peer(nil))
		must(t, err)
		readBytes[checked] = n.Stats().ReadBytes - before
		if v.Records() != sealed.Records() || v.Bytes() != sealed.Bytes() {
			t.Errorf("got %d records of %d bytes, want %d of %d", v.Records(), v.Bytes(), sealed.Records(), sealed.Bytes())
		}
		_, _, err = n.Load(0)
		must(t, err)
	}
	if readBytes[true]*20 >= readBytes[false] {
		t.Errorf("ten writes cost %d bytes of reads, and the whole shard %d", readBytes[true], readBytes[false])
	}
}

func TestCatchingUpFromANewCopyDoesNotCopyTheShard(t *testing.T) {
	const records = 50_000
	source, learner := filled(t, records, 128, 1<<20), newNodeOf(t, nil, []int{32, 32}, 128, 1<<20)
	sealed := source.seal(0, scattered(0, 50, "new"), scattered(50, 60, ""))
	must(t, learner.repair(sealed, source.peer(nil)))
	for _, checked := range []bool{false, true} {
		n, sentBytes := filled(t, records, 128, 1<<20), 0
		before := n.Stats().WrittenBytes
		v, err := n.catchUp(sealed, checked, learner.peer(func(m wire.Message) error {
			sentBytes += len(wire.Append(nil, m))
			return nil
		}))
		must(t, err)
		if written := int64(n.Stats().WrittenBytes - before); written > sealed.Bytes()/50 || int64(sentBytes) > sealed.Bytes()/5 {
			t.Errorf("60 writes to a shard of %d bytes took %d from the peer, and %d to the disk", sealed.Bytes(), sentBytes, written)
		}
		if _, _, err = n.Load(0); err != nil || v.Records() != sealed.Records() {
			t.Errorf("got %d records and %v, want %d", v.Records(), err, sealed.Records())
		}
	}
}

func TestAnUnchangedPageIsReadIfAnAbandonedRepairWroteToIt(t *testing.T) {
	source, n := filled(t, 2000, 16, 1<<20), filled(t, 2000, 16, 1<<20)
	// One page gets its new key, and the repair ends at the other.
	between := source.seal(0, scattered(-2, 0, "passing"))
	_, err := n.catchUp(between, true, source.peer(func(m wire.Message) error {
		if _, ok := m.(*wire.RepairRecords); ok {
			return errors.New("the peer is gone")
		}
		return onChanges(func(pages *changedPages) {
			for _, changes := range *pages {
				if len(changes) > 0 {
					changes[0].Value = nil
					return
				}
			}
		})(m)
	}))
	if err == nil {
		t.Fatal("the first repair ended")
	}
	sealed := source.seal(0, scattered(-2, 0, ""))
	_, err = n.catchUp(sealed, true, source.peer(nil))
	must(t, err)
	_, _, err = n.Load(0)
	must(t, err)
}

func TestACheckedReplicaCountsItsRecordsDespiteFalseChanges(t *testing.T) {
	source, n, sealed := behind(t, "new")
	v, err := n.catchUp(sealed, true, source.peer(onChanges(func(p *changedPages) { (*p)[0] = nil })))
	if must(t, err); v.Records() != sealed.Records() || v.Bytes() != sealed.Bytes() {
		t.Errorf("got %d records of %d bytes, want %d of %d", v.Records(), v.Bytes(), sealed.Records(), sealed.Bytes())
	}
	n.holds(sealed, source.contents(sealed))
}

// BenchmarkLoad times the check of R10, on a disk in memory and with no room to cache the pages.
func BenchmarkLoad(b *testing.B) {
	const records = 80_000
	n := filled(b, records, 160, 4<<20)
	n.Lead(func(uint32) bool { return false })
	for b.Loop() {
		_, _, err := n.Load(0)
		must(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*records), "ns/record")
}
