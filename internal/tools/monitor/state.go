package monitor

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// A state file is this line, the State's encoding, and the SHA-256 of both.
const stateMagic = "shardroot watch 1\n"

// A State is all that a monitor knows.
type State struct {
	Watching bool // it follows the records under Prefix, and not only roots
	Prefix   []byte
	Signed   *verify.SignedRoot // nil until the monitor has started

	pages []page // they tile the prefix, under Signed
}

// A page is the part of one slot's page that lies under the prefix.
type page struct {
	Shard   verify.Shard
	Slot    uint32
	Lo, Hi  []byte
	records []record
}

type record struct {
	key       []byte
	valueHash [sha256.Size]byte
}

func (p *page) add(records []verify.Record) {
	for _, r := range records {
		p.records = append(p.records, record{bytes.Clone(r.Key), r.ValueHash})
	}
}

func recordsOf(pages []page) (all []verify.Record) {
	for _, p := range pages {
		for _, r := range p.records {
			all = append(all, verify.Record{Key: r.key, ValueHash: r.valueHash})
		}
	}
	return all
}

// Records returns how many records the prefix has.
func (s *State) Records() (n int) {
	for _, p := range s.pages {
		n += len(p.records)
	}
	return n
}

// stored is a State with its root still in bytes.
type stored struct {
	*State
	signedRoot []byte
}

func (s *stored) Walk(c *codec.C) {
	c.Bool(&s.Watching)
	c.Bytes(&s.Prefix)
	c.Bytes(&s.signedRoot)
	codec.Each(c, &s.pages, func(c *codec.C, p *page) {
		codec.Uint(c, &p.Shard.Number)
		codec.Uint(c, &p.Slot)
		for _, bound := range []*[]byte{&p.Shard.Lo, &p.Shard.Hi, &p.Lo, &p.Hi} {
			c.Bytes(bound)
		}
		codec.Each(c, &p.records, func(c *codec.C, r *record) {
			c.Bytes(&r.key)
			c.Fixed(r.valueHash[:])
		})
	})
}

func (s *State) bytes() []byte {
	data := codec.Append([]byte(stateMagic), &stored{s, s.Signed.Bytes()})
	sum := sha256.Sum256(data)
	return append(data, sum[:]...)
}

// Save replaces the file at path durably.
func (s *State) Save(path string) error { return durable.WriteFile(vfs.Default, path, s.bytes()) }

// Load reads what Save wrote. Its root is checked by the client that is given it.
func Load(path string) (*State, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := parseState(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

func parseState(data []byte) (*State, error) {
	end := len(data) - sha256.Size
	if end < len(stateMagic) {
		return nil, errors.New("not a state file of watch")
	}
	if err := codec.Decode(data[:len(stateMagic)], codec.Func(func(c *codec.C) { c.Magic(stateMagic) })); err != nil {
		return nil, fmt.Errorf("not a state file of this release's watch: %w", err)
	}
	if sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return nil, errors.New("the state file is damaged")
	}
	s := stored{State: new(State)}
	err := codec.Decode(data[len(stateMagic):end], &s)
	if err == nil {
		s.Signed, err = verify.ParseSignedRoot(s.signedRoot)
	}
	return s.State, err
}
