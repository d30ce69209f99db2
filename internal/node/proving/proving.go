// Package proving makes the proofs and listings of one shard at one epoch, for nodes and archives alike.
//
// It decides which pages and records go into an answer, and where the answer ends. Its caller finds the shard,
// bounds the work, and words the refusals. A Source gives the pages, openings and values, and checks them (R15).
package proving

import (
	"bytes"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
)

// A Source reads one shard as it was at one epoch. The keys that it is given lie in the shard.
type Source interface {
	// Slot returns the slot of the page that holds key.
	Slot(key []byte) uint32
	// Page returns that page with its tree, checked against the slot's value.
	Page(key []byte) (*page.Page, page.Tree, error)
	// Records is Page for a caller that needs no tree.
	Records(key []byte) (*page.Page, error)
	// Open gives each page the opening of its slot, which lasts until the next call.
	Open(pages []proof.Opened) error
	// Expect says that the values of records will soon be asked for.
	Expect(records []page.Record)
	// EachValue lends yield the values of records, each checked against its hash, until that returns false.
	EachValue(records []page.Record, yield func(value []byte) bool) error
}

// A Shard is one shard at one epoch, for one read.
type Shard struct {
	Source Source
	Number uint32
	Lo, Hi []byte
	Top    commitment.Opening
	Values commitment.Vector // of its slots

	// Sized says that the records' mean size is known, and is MeanBytes. Then an answer takes the pages that will probably
	// fit, and reads all their values together. Otherwise it reads each page's values in turn, and an error after its first
	// record only ends it there: the reader asks for the rest, which another copy may have.
	Sized     bool
	MeanBytes int

	// Read is what a range or a listing has read, in records and in bytes of keys and values.
	Read struct{ Records, Bytes int }
}

// opened returns the page that holds key, without its opening.
func (s *Shard) opened(key []byte) (o proof.Opened, err error) {
	o = s.placed(key)
	o.Page, o.Tree, err = s.Source.Page(key)
	return o, err
}

// placed is opened without the page.
func (s *Shard) placed(key []byte) proof.Opened {
	return proof.Opened{Shard: s.Number, Slot: s.Source.Slot(key), DeedLo: s.Lo, DeedHi: s.Hi}
}

// A Found is the answer to a read of one key.
type Found struct {
	Proof   []byte
	Present bool
	Value   []byte
}

// A Lookup asks for one key at one epoch, and holds the answer or the refusal.
type Lookup struct {
	Epoch uint64
	Key   []byte

	Found
	Err error
}

// Keys answers lookups of the shard's keys, until one fails. Neighbours in one page share it.
// admit is told the size of each proof, and its error refuses that.
func (s *Shard) Keys(lookups []*Lookup, admit func(bytes int) error) error {
	pages := make([]proof.Opened, len(lookups))
	for i, l := range lookups {
		pages[i] = s.placed(l.Key)
	}
	err := s.Source.Open(pages)
	if err != nil {
		return err
	}
	var o proof.Opened
	for i, l := range lookups {
		if i == 0 || o.Slot != pages[i].Slot {
			o = pages[i]
			if o.Page, o.Tree, err = s.Source.Page(l.Key); err != nil {
				return err
			}
		}
		record := o.Page.Cell(o.Page.Find(l.Key)).Record
		if l.Present = bytes.Equal(record.Key, l.Key); l.Present {
			r := reading{shard: s, records: []page.Record{record}}
			if err := r.read(1); err != nil {
				return err
			}
			l.Value = r.values[0]
		}
		made := proof.AppendKey(nil, &o, l.Key, l.Value)
		if err := admit(len(made)); err != nil {
			return err
		}
		l.Proof = made
	}
	return nil
}
