package wire

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
)

// Releases up to 17d23150 hold units as commitments.
func TestUnitsAreSentAndHashedAsCommitments(t *testing.T) {
	var o Offers
	fill(reflect.ValueOf(&o).Elem())
	units := []Commitment{o.Units[0].Open(), o.Units[1].Open()}
	sent := codec.Append(nil, codec.Func(func(c *codec.C) { codec.List(c, &units) }))
	hashed := codec.Append(nil, codec.Func(func(c *codec.C) {
		codec.List(c, &o.List)
		c.Point(&o.All.Data)
		codec.Each(c, &units, func(c *codec.C, unit *Commitment) { c.Point(&unit.Data) })
	}))
	if len(units[0].Terms) == 0 || !bytes.HasSuffix(codec.Append(nil, &o), sent) || o.Sum() != sha256.Sum256(hashed) {
		t.Error("the encoding or the hash of offers has changed")
	}
}

// An older leader would drop its link to a home that relayed one.
func TestAHomeRefusesAUnitOffTheCurveAndALeaderCannotUseOne(t *testing.T) {
	var o Offers
	fill(reflect.ValueOf(&o).Elem())
	o.Units[1][len(o.Units[1])-1]++
	report := &Report{Attestations: []Attestation{{Offers: &o}}}
	if _, err := Decode(Append(nil, report)); err == nil {
		t.Error("a home takes it")
	}
	relay, err := As[*Relay](Decode(Append(nil, &Relay{Messages: []Relayed{{Report: report}}})))
	if err != nil {
		t.Fatal(err)
	}
	if units := relay.Messages[0].Report.Attestations[0].Offers.Units; units[0].Open().Terms == nil || units[1].Open().Terms != nil {
		t.Error("the false unit has terms, or the true one has none")
	}
}
