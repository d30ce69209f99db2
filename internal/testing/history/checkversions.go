package history

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/shardroot/shardroot/verify"
)

// This file judges the versions of keys under a kept prefix.

// A pedigree is all the versions that a key had at an epoch, newest first.
type pedigree struct {
	versions []sighting
	epoch    uint64
	line     int
}

// at returns what the versions say that the key was at an epoch.
func (p *pedigree) at(epoch uint64) value {
	if i := slices.IndexFunc(p.versions, func(v sighting) bool { return v.epoch <= epoch }); i >= 0 {
		return p.versions[i].value
	}
	return value{}
}

func (r *run) takeVersions(data []byte) {
	claim, err := r.allVersionsIn(data)
	if err != nil {
		r.violatef(BadProof, "line %d: a key's versions: %v", r.line, err)
		return
	}
	p := pedigree{epoch: claim.Signed.Epoch, line: r.line}
	for _, v := range claim.History.Versions {
		seen := sighting{epoch: v.Epoch}
		if !v.Deleted {
			seen.value = sha256.Sum256(v.Value)
		}
		p.versions = append(p.versions, seen)
	}
	r.Versions += len(p.versions)
	s := r.story(claim.History.Key)
	s.pedigrees = append(s.pedigrees, p)
}

func (r *run) allVersionsIn(data []byte) (*verify.Claim, error) {
	receipt, err := verify.ParseReceipt(data)
	if err != nil {
		return nil, err
	}
	claim, err := r.keptVerifier.CheckReceipt(receipt)
	if err == nil && (claim.History == nil || claim.History.AsOf != nil || claim.History.Since != 0 || !claim.Range.Complete) {
		err = errors.New("the receipt does not show them all")
	}
	return claim, err
}

// checkVersions comes once the story has all its writes and sightings. Each version must be a change, and no
// acknowledgement, proof or other reading may differ. It leaves to the key's order whether some write explains each.
func (r *run) checkVersions(s *story) {
	known := slices.Clone(s.sightings)
	for _, w := range s.writes {
		if w.fate == sealed {
			known = append(known, sighting{value: w.value, epoch: w.epoch})
		}
	}
	var versions []sighting
	for _, p := range s.pedigrees {
		for _, v := range p.versions {
			if !slices.Contains(versions, v) {
				versions = append(versions, v)
			}
		}
	}
	known, s.claims = append(known, versions...), append(s.claims, versions...)
	for _, p := range s.pedigrees {
		if i := slices.IndexFunc(p.versions, func(v sighting) bool { return v.epoch > p.epoch || v.value == p.at(v.epoch-1) }); i >= 0 {
			r.violatef(WrongHistory, "line %d: key %x has a version in epoch %d, which is no change up to %d: %v", p.line, s.key, p.versions[i].epoch, p.epoch, s)
		}
		if i := slices.IndexFunc(known, func(k sighting) bool { return k.epoch <= p.epoch && k.value != p.at(k.epoch) }); i >= 0 {
			epoch := known[i].epoch
			r.violatef(WrongHistory, "line %d: key %x was %v in epoch %d, and its versions say %v: %v", p.line, s.key, known[i].value, epoch, p.at(epoch), s)
		}
	}
}
