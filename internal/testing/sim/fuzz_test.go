package sim_test

import (
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Nodes belong to many participants. Whatever bytes one backup sends, as a stream
// message or as a request, no other process panics or ends, and writes go on.
// The patch is sent by itself, and also written over each message that the backup
// really sent.
func FuzzABackupsMessages(f *testing.F) {
	const backup = wire.Peer(2)
	for _, m := range []wire.Message{
		&wire.EpochRequest{Epoch: 1, Shards: []uint32{0, 7, 8}, Key: []byte("k")},
		&wire.RootRequest{Epoch: 1, OldSize: 1, NewSize: 2},
		&wire.MapRequest{Since: 1},
		&wire.RepairRequest{Seq: 1, Part: wire.RecordsPart, Pages: []uint32{0}},
		&wire.Replicate{Batches: []wire.ProvenBatch{{Raw: []byte{1}}}, Resends: []wire.Resend{{}}},
	} {
		f.Add(uint16(0), wire.Append(nil, m))
	}
	f.Add(uint16(12), []byte{0x7f})
	f.Fuzz(func(t *testing.T, at uint16, patch []byte) {
		c := newCluster(t, 1, oneShard)
		c.twinned[backup] = true // A Hello may displace its own sender.
		forged, observe := [][]byte{patch}, c.Sent
		c.Sent = func(from, to wire.Peer, m wire.Message) {
			if observe(from, to, m); from == backup {
				data := wire.Append(nil, m)
				copy(data[int(at)%len(data):], patch)
				forged = append(forged, data)
			}
		}
		c.put(keys(0, 4)...)
		c.Sent = observe
		for _, data := range forged {
			for _, p := range c.all() {
				m, err := wire.Decode(slices.Clone(data))
				if target := p.Machine; err == nil && p.ID != backup {
					p.Go(func() { _, _ = target.Answer(backup, m) }, func() { target.Receive(backup, m) })
				}
			}
		}
		c.put(keys(0, 4)...)
	})
}
