package offers

import (
	"github.com/shardroot/shardroot/internal/crypto/curve"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// PretendManyUnits makes the coming epoch's lists count as later ones of a large registry.
func (b *Book) PretendManyUnits() { b.unitsAhead = fewUnits }

// Choose takes the three steps of a choice.
func (b *Book) Choose(s *ledger.State, seal *ledger.Seal, granting func(*ledger.Shard) bool, check UnitCheck) {
	c := b.Gather(s, seal, granting)
	c.Make(check, curve.Sums)
	b.Adopt(c)
}
