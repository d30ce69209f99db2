package repair

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file guesses at what a store has lost without knowing it, with a record of its log of rows or with a table.
// Its rows may then be stale, and it lacks a record alike if that was lost and if its deletion was compacted away.

// maxChoices bounds the guesses at one page that are made here.
const maxChoices = 4096

// longShots is like guesses, for a page of which some doubtful rows were lost and others deleted.
func longShots(stored []wire.Clue, logs [][]wire.Clue, keys wire.KeyRange) iter.Seq[[]page.Record] {
	sure, doubtful := newestRows(stored)
	return func(yield func([]page.Record) bool) {
		for lost := range choices(doubtful) {
			for _, log := range withNone(logs) {
				if !yield(pageOf(keys, log, slices.Concat(sure, lost))) {
					return
				}
			}
		}
	}
}

// newestRows returns the last written of each key's rows. It is doubtful if a store that has come further has none for the key.
func newestRows(stored []wire.Clue) (sure, doubtful []wire.Clue) {
	var rows, empty []wire.Clue
	for _, c := range stored {
		if c.Kind == wire.ClueEmpty {
			empty = append(empty, c)
		} else {
			rows = append(rows, c)
		}
	}
	slices.SortStableFunc(rows, func(a, b wire.Clue) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), byAge(asWritten(b), asWritten(a)))
	})
	for len(rows) > 0 {
		n, newest := 1, asWritten(rows[0])
		for n < len(rows) && bytes.Equal(rows[n].Key, newest.Key) {
			n++
		}
		if newest.Kind == wire.CluePut && slices.ContainsFunc(empty, func(e wire.Clue) bool {
			return byAge(e, newest) > 0 && (wire.KeyRange{Lo: e.Key, Hi: e.End}).Has(newest.Key) &&
				!slices.ContainsFunc(rows[:n], func(c wire.Clue) bool { return byAge(c, e) == 0 })
		}) {
			doubtful = append(doubtful, newest)
		} else {
			sure = append(sure, newest)
		}
		rows = rows[n:]
	}
	return sure, doubtful
}

func asWritten(c wire.Clue) wire.Clue {
	c.Seq = c.Written
	return c
}

// choices yields the likeliest sets of doubtful rows to have been lost. What is lost together, or
// deleted together, is mostly a run in the order of writing or of keys. Few rows are tried in every way.
func choices(doubtful []wire.Clue) iter.Seq[[]wire.Clue] {
	return func(yield func([]wire.Clue) bool) {
		n, left := len(doubtful), maxChoices
		try := func(rows []wire.Clue) bool {
			left--
			return left >= 0 && yield(rows)
		}
		if n < 32 && 1<<n <= maxChoices {
			for mask := 0; mask < 1<<n; mask++ {
				var rows []wire.Clue
				for i, c := range doubtful {
					if mask>>i&1 == 1 {
						rows = append(rows, c)
					}
				}
				if !try(rows) {
					return
				}
			}
			return
		}
		written := inOrder(slices.Clone(doubtful))
		run := func(rows []wire.Clue, from, end int) bool {
			return try(rows[from:end]) && try(slices.Concat(rows[:from], rows[end:]))
		}
		between := func(i int) bool { return i == 0 || i == n || byAge(written[i-1], written[i]) != 0 }
		for end := range n {
			if !run(written, 0, end) {
				return
			}
		}
		for length := 1; length < n; length++ {
			for from := 0; from+length <= n; from++ {
				if (length == 1 || between(from) && between(from+length)) && !run(written, from, from+length) {
					return
				}
			}
		}
		for length := 2; length < n; length++ {
			for from := 0; from+length <= n; from++ {
				if !run(written, from, from+length) || !run(doubtful, from, from+length) {
					return
				}
			}
		}
	}
}
