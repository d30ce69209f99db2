package keyshare

import (
	"fmt"
	"testing"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestNoDomainOrSiteHasAllCopiesOfASlice(t *testing.T) {
	for name, place := range map[string]func(*wire.PeerInfo, string){
		"domain": func(p *wire.PeerInfo, where string) { p.Domain = where },
		"site":   func(p *wire.PeerInfo, where string) { p.Site = where },
	} {
		const places = "aaabc"
		var sealers []wire.PeerInfo
		for i, where := range places {
			sealers = append(sealers, wire.PeerInfo{ID: wire.Sealer(i + 1), Addr: fmt.Sprintf("host%d:1", i)})
			place(&sealers[i], string(where))
		}
		for shard := range uint32(len(places)) {
			apart := map[byte]bool{}
			for _, custodian := range Custodians(sealers, shard) {
				apart[places[custodian.Number()-1]] = true
			}
			if len(apart) < 2 {
				t.Errorf("one %s has every copy of slice %d", name, shard)
			}
		}
	}
}
