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
	survey := &hold.Survey{Epochs: held, Pins: n.recovery.Pins(), FreeBytes: n.room.SpareBytes(), Margins: n.room.Margins()}
	survey.OutgrownBytes = n.room.OutgrownBytes()
	for _, s := range n.shards.All() {
		past := store.Past{Shard: s.Shard(), FromEpoch: held.First, ToEpoch: held.End}
		past.PinnedSeqs, past.PinnedEpochs = n.recovery.AgePins(s.Copy)
		leftover := s.Listed() && (!s.Follows() || s.State().Absorbed())
		survey.Shards = append(survey.Shards, hold.Shard{Past: past, Leftover: leftover, MemoryBytes: n.room.Weight(s)})
	}
	return survey
}
