package node

import (
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/hold"
	"github.com/shardroot/shardroot/internal/node/store"
)

// surveyHold returns what the hold's meter needs of the other parts, or nil if no epochs are held for archives.
func (n *Node) surveyHold() *hold.Survey {
	held := wire.Epochs{First: n.session.WindowStart(), End: n.session.Interims().Back(n.session.Epoch(), n.config.Settings.WindowEpochs)}
	if held.First >= held.End {
		return nil
	}
	survey := &hold.Survey{Epochs: held, Pins: n.recovery.Pins(), FreeBytes: n.upkeep.space.spareBytes, Margins: n.margins()}
	if n.outgrown != nil {
		survey.OutgrownBytes = n.headroom.need.ShardBytes - n.config.MaxShardBytes
	}
	for _, s := range n.shards.All() {
		past := store.Past{Shard: s.Shard(), FromEpoch: held.First, ToEpoch: held.End}
		past.PinnedSeqs, past.PinnedEpochs = n.recovery.AgePins(s.Copy)
		leftover := s.Listed() && (!s.Follows() || s.State().Absorbed())
		survey.Shards = append(survey.Shards, hold.Shard{Past: past, Leftover: leftover, MemoryBytes: tracked(s).weight.bytes})
	}
	return survey
}
