package ledger

import (
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

// This file gives a process its failure domain and site.

// locateBeside is locate for a joiner that has found the given keys in its machine's folder.
func (l *Ledger) locateBeside(place wire.PeerInfo, beside []wire.Hash, unixMilli int64) (_ wire.PeerInfo, err error) {
	if place.Domain, err = placement.DomainBeside(placement.LocationOf(place), l.neighbours(beside, place.ID), l.locations(place.ID)); err != nil {
		return place, err
	}
	return l.locate(place, unixMilli)
}

// locate gives place its failure domain and site, among the processes and the open
// invitations. Of those, a later one corrects an earlier.
func (l *Ledger) locate(place wire.PeerInfo, unixMilli int64) (wire.PeerInfo, error) {
	if l.earlier {
		return place, nil // It was admitted as it is.
	}
	// A sealer lends its successor a domain, but does not hold it to one.
	var leftOut wire.Peer
	if place.Domain != "" {
		leftOut = place.ID
	}
	var expected []placement.Location
	for _, i := range slices.Backward(l.Invitations) {
		if !i.used() && i.Machines == 0 && i.ExpiresUnixMilli >= unixMilli {
			expected = append(expected, placement.LocationOf(i.Place))
		}
	}
	asked := placement.LocationOf(place)
	settled := l.locationsOf(func(p wire.PeerInfo) bool {
		// An archive elsewhere that has no site does not excuse a node from naming one.
		return p.ID != leftOut && (!p.ID.IsArchive() || p.Site != "" || placement.SameHost(placement.LocationOf(p).Host, asked.Host))
	})
	at, err := placement.LocateJoiner(asked, settled, expected)
	place.Domain, place.Site = at.Domain, at.Site
	return place, err
}

// locations returns where the processes are, but for one sealer.
func (s *State) locations(leftOut wire.Peer) []placement.Location {
	return s.locationsOf(func(p wire.PeerInfo) bool { return p.ID != leftOut })
}

// neighbours returns where the processes are that a joiner has found on its machine, but for the sealer that it replaces.
func (s *State) neighbours(beside []wire.Hash, replaced wire.Peer) []placement.Location {
	return s.locationsOf(func(p wire.PeerInfo) bool {
		return p.ID != replaced && p.Key != wire.Hash{} && slices.Contains(beside, p.Key)
	})
}

func (s *State) locationsOf(chosen func(wire.PeerInfo) bool) (all []placement.Location) {
	for _, n := range s.Nodes {
		if n != nil && n.Standing != Gone && chosen(n.PeerInfo) {
			all = append(all, placement.LocationOf(n.PeerInfo))
		}
	}
	for _, p := range s.Sealers {
		if chosen(p) {
			all = append(all, placement.LocationOf(p))
		}
	}
	// Before format 6 an archive may be in another domain than the nodes on its host, which then decide.
	for _, a := range s.Archives {
		at := placement.LocationOf(a.PeerInfo)
		if s.Format >= release.Five && chosen(a.PeerInfo) && !slices.ContainsFunc(all, func(o placement.Location) bool { return placement.SameHost(o.Host, at.Host) }) {
			all = append(all, at)
		}
	}
	return all
}

// checkMove returns why p cannot go to the host of to, if it cannot. before is the state at the request's start.
// Archives hold only each other to a domain. In format 4 a node may have joined beside one of another domain,
// and once either has moved, nothing shows that the two are one machine.
func (s *State) checkMove(p, to wire.PeerInfo, before *State) error {
	from, host := placement.LocationOf(p), placement.LocationOf(to).Host
	notArchive := func(o wire.PeerInfo) bool { return !o.ID.IsArchive() }
	others := s
	if p.ID.IsArchive() && s.Format >= release.Six {
		others = before // It may follow its machine's node, whichever of the two the request names first.
	}
	err := placement.CheckMove(from, host, before.locationsOf(notArchive), others.locationsOf(notArchive))
	if i := s.archive(p.ID); err == nil && i >= 0 && s.Format >= release.Five {
		keys := s.Archives[i].Keys
		err = placement.CheckMove(from, host, before.archivesOf(keys), s.archivesOf(keys))
	}
	return err
}

// settleMoves follows the moves of one request. An archive that has come to share a host with others takes their failure
// domain, so that the machine counts once. It is refused if its own has other hosts too, since one of the two must be wrong.
func (l *Ledger) settleMoves(moved []wire.PeerInfo) error {
	var hosts []string
	for _, p := range moved {
		hosts = append(hosts, placement.LocationOf(p).Host)
	}
	for _, host := range hosts {
		for _, domain := range l.settleHost(host) {
			if i := slices.IndexFunc(l.locations(0), func(o placement.Location) bool { return o.Domain == domain }); i >= 0 {
				return fmt.Errorf("%s would have an archive of the failure domain %q, which also has %s, beside a process of another: readdress or remove that first",
					host, domain, l.locations(0)[i].Host)
			}
		}
	}
	return nil
}

// settleHost gives the archives on a host the domain and site of its nodes and sealers, or else of its oldest archive.
// It returns the domains that they have left.
func (l *Ledger) settleHost(host string) (left []string) {
	onHost := func(p wire.PeerInfo) bool { return placement.SameHost(placement.LocationOf(p).Host, host) }
	if !slices.ContainsFunc(l.Archives, func(a Archive) bool { return onHost(a.PeerInfo) }) {
		return nil
	}
	machine, ok := placement.Machine(l.locationsOf(onHost))
	for i, a := range l.Archives {
		if ok && onHost(a.PeerInfo) && a.Domain != machine.Domain {
			left = append(left, a.Domain)
			settled := l.editArchive(i)
			settled.Domain, settled.Site = machine.Domain, machine.Site
		}
	}
	return left
}

// archivesOf returns where the archives are that follow any of keys.
func (s *State) archivesOf(keys wire.KeyRange) (all []placement.Location) {
	for _, a := range s.Archives {
		if a.Keys.Overlaps(keys.Lo, keys.Hi) {
			all = append(all, placement.LocationOf(a.PeerInfo))
		}
	}
	return all
}
