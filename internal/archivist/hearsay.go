package archivist

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds out what has expired while no sealer tells of new epochs, from other archives and from nodes.
// Their word only stops reads, and only until one does, so a false one deletes nothing.

// contactsFile lies beside the volumes, from format 5 on. It is one frame.
const contactsFile = "contacts"

// contactedNodes is how many nodes an archive remembers.
const contactedNodes = 8

// contacts are whom to ask, and the retention that the sealers last named.
type contacts struct {
	peers     []wire.PeerInfo
	retention time.Duration
	// raisedAt is the last epoch of the last shorter one that they named, which has been applied.
	raisedAt uint64
}

func (k *contacts) Walk(c *codec.C) {
	c.Version(1)
	codec.List(c, &k.peers)
	codec.Int(c, &k.retention)
	codec.Uint(c, &k.raisedAt)
}

// hearsay is that the epochs before first have expired, but for the leased ones.
type hearsay struct {
	first  uint64
	leased wire.EpochSet
}

func (h *hearsay) rulesOut(epoch uint64) bool {
	return h != nil && epoch < h.first && !h.leased.Has(epoch)
}

// answerArchives passes on the sealers' last word.
func (a *Archive) answerArchives() (wire.Message, error) {
	d := a.directory.Load()
	if d == nil {
		// It has started without sealers too, and has only its limits.
		first := a.expiredBefore.Load()
		d = &wire.Archives{Retention: wire.Retention{For: wire.Forever}, Shorter: []wire.PastRetention{{Until: first}}}
		d.All = []wire.ArchiveInfo{{PeerInfo: wire.PeerInfo{ID: a.cfg.Self}, ArchiveReport: wire.ArchiveReport{Expired: first}}}
	}
	return d, nil
}

func (a *Archive) noteNodes(nodes []wire.PeerInfo) {
	a.cfg.Learn(nodes)
	a.nodes.Store(new(nodes[:min(len(nodes), contactedNodes)]))
}

// saveContacts tries again in the next round if it fails.
func (u *upkeep) saveContacts() {
	d := u.directory.Load()
	now := contacts{retention: d.Retention.For}
	for _, r := range d.Shorter {
		now.raisedAt = r.Until
	}
	for i := range d.All {
		now.peers = append(now.peers, d.All[i].PeerInfo)
	}
	if nodes := u.nodes.Load(); nodes != nil {
		now.peers = append(now.peers, *nodes...)
	}
	if encoded := codec.Append(nil, &now); !bytes.Equal(encoded, u.savedContacts) && u.save(contactsFile, &now) {
		u.savedContacts = encoded
	}
}

// keepAskingAround asks at the start in any case, since a sealer that answers may be cut off itself.
func (a *Archive) keepAskingAround(ctx context.Context) {
	for ctx.Err() == nil {
		a.askAround()
		a.endAsking()
		select {
		case <-ctx.Done():
		case <-a.doubt:
		}
	}
}

// askAround asks all contacts at once. A retention that it has not heard of counts by epochs
// alone, since the roots that would date it may be out of reach.
func (a *Archive) askAround() {
	var known contacts
	if !a.load(contactsFile, &known) {
		return
	}
	replies := make([]*wire.Archives, len(known.peers))
	var asking sync.WaitGroup
	for i, peer := range known.peers {
		if peer.ID != a.cfg.Self {
			asking.Go(func() { replies[i], _ = ask[*wire.Archives](a, peer.ID, &wire.ArchivesRequest{}) })
		}
	}
	asking.Wait()
	var heard hearsay
	if before := a.hearsay.Load(); before != nil {
		heard = *before
	}
	for _, d := range slices.DeleteFunc(replies, func(d *wire.Archives) bool { return d == nil }) {
		heard.first, heard.leased = max(heard.first, d.Expired()), wire.SetOf(slices.Concat(heard.leased, d.Leased)...)
		for _, r := range append([]wire.PastRetention{{For: d.Retention.For, Until: d.Epoch}}, d.Shorter...) {
			if r.For < known.retention && r.Until > known.raisedAt {
				heard.first = max(heard.first, r.First(a.cfg.Settings.EpochInterval))
			}
		}
	}
	a.hearsay.Store(&heard)
}
