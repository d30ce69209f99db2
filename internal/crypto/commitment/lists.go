package commitment

import (
	"math/rand/v2"
	"slices"
)

// CheckLists is CheckReports for a list of reports from each of some shards. It returns the indexes of
// the lists that have a bad report, and does not look for which: a thousand bad ones cost as much as one.
func (c *Checker) CheckLists(shards []uint32, lists [][]Report, random *rand.ChaCha8) (bad []int) {
	var numbers []uint32
	var reports []Report
	var suspects, rows []int
	starts := []int{0} // in rows, of each suspect and of their end
	for i, list := range lists {
		if slices.ContainsFunc(list, func(r Report) bool { return !c.wellFormed(shards[i], r) }) {
			bad = append(bad, i)
			continue
		}
		for _, r := range list {
			numbers, reports, rows = append(numbers, shards[i]), append(reports, r), append(rows, len(rows))
		}
		suspects, starts = append(suspects, i), append(starts, len(rows))
	}
	var bisect func(first, end int)
	bisect = func(first, end int) {
		switch some := rows[starts[first]:starts[end]]; {
		case len(some) == 0 || c.reportsFit(some, numbers, reports, random):
		case end-first == 1:
			bad = append(bad, suspects[first])
		default:
			bisect(first, (first+end)/2)
			bisect((first+end)/2, end)
		}
	}
	bisect(0, len(suspects))
	slices.Sort(bad)
	return bad
}

func (c *Checker) wellFormed(shard uint32, r Report) bool {
	return int64(shard) < int64(c.params.Shards()) && len(r.Terms) == 1+len(c.top) && onCurve(r.Data) && onCurve(r.Terms...)
}
