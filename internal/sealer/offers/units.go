package offers

import "github.com/shardroot/shardroot/internal/crypto/commitment"

// This file checks the units that a seal subtracts (T6). There is a unit for nearly every offer, and few offers
// are dropped, so checking all of them ahead would be a third of the leader's work.

// An epoch's first fewUnits cost little, and are checked ahead. So the seal of a small registry waits for no check.
const fewUnits = 512

// After a false unit, all are checked ahead for waryEpochs. Liars can thus delay only one seal in so many.
const waryEpochs = 4096

// A UnitCheck is given some units of each of some shards, and returns the ascending indexes of those shards that have a false one.
type UnitCheck func(shards []uint32, units [][]commitment.Report) (bad []int)

// subtracted returns the units that the cut's second outcome needs.
func (f *offering) subtracted() []commitment.Report { return f.units }

func (f *offering) allUnits() (units []commitment.Report) {
	for _, unit := range f.list.Offers.Units {
		units = append(units, commitment.Report(unit.Open()))
	}
	return units
}

// misfitUnits returns the lists that have a false one among some of their units.
func misfitUnits(offerings []offering, some func(*offering) []commitment.Report, check UnitCheck) (failed []*List) {
	var lists []*List
	var shards []uint32
	var units [][]commitment.Report
	for i := range offerings {
		if f := &offerings[i]; !f.list.withUnits {
			if own := some(f); len(own) > 0 {
				lists, shards, units = append(lists, f.list), append(shards, f.cut.Shard), append(units, own)
			}
		}
	}
	if len(lists) == 0 {
		return nil
	}
	for _, i := range check(shards, units) {
		failed = append(failed, lists[i])
	}
	return failed
}
