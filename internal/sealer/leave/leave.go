// Package leave answers one question for ready, drain and remove: can these processes go now?
//
// [Facts.MayGo] goes through every duty that a machine can have, so that no command checks one and
// forgets another. It counts only what a process has said of itself. Silence is never a copy or a vote.
package leave

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// A Manner is how processes go.
type Manner uint8

const (
	// Stopped processes are to return, perhaps with empty disks. Roots, writes and reads must go on meanwhile.
	Stopped Manner = iota
	// Drained nodes may be switched off at any later time, so they must have no duty left.
	Drained
	// Removed ones never return, and the others take their duties over.
	Removed
)

// KeeperPatience is how long a keeper may leave a mark unanswered, and still be counted on.
const KeeperPatience = time.Second

// Facts are what one sealer knows at one moment.
type Facts struct {
	State *ledger.State
	// SilentKeepers have left its marks unanswered for KeeperPatience.
	SilentKeepers []wire.Peer

	// Stopped needs the next four. Sealers and Archives have the answers of those that gave one, and
	// Custodians each set of sealers that keeps some slice of the opening key.
	Status            *wire.Status
	Sealers, Archives map[wire.Peer]*wire.Readiness
	Custodians        [][]wire.Peer

	// Removed needs Expendable for a node that holds shards, and Vouched for an archive. That has
	// the reports which other archives have made since the removal was asked for.
	Expendable *wire.Expendable
	Vouched    map[wire.Peer]*wire.ArchiveReport
}

// A departure is one question about some Facts.
type departure struct {
	*Facts
	how   Manner
	peers []wire.Peer
}

func (d *departure) goes(p wire.Peer) bool  { return slices.Contains(d.peers, p) }
func (d *departure) stays(p wire.Peer) bool { return !d.goes(p) }

// MayGo returns why some processes cannot go together now, or nil.
func (f *Facts) MayGo(how Manner, peers ...wire.Peer) error {
	d := &departure{f, how, peers}
	for _, duty := range []func() error{d.sealers, d.keySlices, d.shards, d.pastEpochs, d.keepers, d.archives} {
		if err := duty(); err != nil {
			return err
		}
	}
	return nil
}

// NextMayGo returns why some failure domain cannot be stopped after that of last, which has just returned, or nil.
func (f *Facts) NextMayGo(last wire.Peer) error { return f.NextMayGoForAny()(last) }

// NextMayGoForAny returns NextMayGo for facts that no longer change. It goes through the
// domains only once, since after a power cut every machine asks.
func (f *Facts) NextMayGoForAny() func(last wire.Peer) error {
	awaited := map[string]error{}
	for _, e := range f.Status.Awaited {
		if domain := f.domainOf(e.Node); awaited[domain] == nil {
			awaited[domain] = uncopied(&e)
		}
	}
	needed := sync.OnceValue(f.firstNeeded)
	return func(last wire.Peer) error {
		if err := awaited[f.domainOf(last)]; err != nil {
			return err
		}
		for _, d := range needed() {
			if !slices.Contains(d.peers, last) {
				return d.why
			}
		}
		return nil
	}
}

// A neededDomain is one that cannot be stopped.
type neededDomain struct {
	peers []wire.Peer
	why   error
}

// firstNeeded returns up to two such domains, so that one is not the asker's own.
func (f *Facts) firstNeeded() (needed []neededDomain) {
	// Most shards lack nothing, and would be looked at once for each domain.
	few, status := *f, *f.Status
	status.Shards = slices.DeleteFunc(slices.Concat(status.Shards, status.Absorbed), func(s wire.ShardStatus) bool {
		return len(s.Unhealthy) == 0 && s.PinCopiesLacking == 0
	})
	few.Status, status.Absorbed = &status, nil
	for _, peers := range f.Domains() {
		if err := few.MayGo(Stopped, peers...); err != nil {
			if needed = append(needed, neededDomain{peers, fmt.Errorf("without %v, %w", wire.Names(peers), err)}); len(needed) == 2 {
				break
			}
		}
	}
	return needed
}

func (f *Facts) domainOf(p wire.Peer) string {
	info, _ := f.State.Peer(p)
	return cmp.Or(info.Domain, p.String())
}

// Domains returns the processes of each failure domain.
func (f *Facts) Domains() (domains [][]wire.Peer) {
	index := map[string]int{}
	add := func(p wire.Peer) {
		name := f.domainOf(p)
		if _, known := index[name]; !known {
			index[name], domains = len(domains), append(domains, nil)
		}
		domains[index[name]] = append(domains[index[name]], p)
	}
	for _, n := range f.State.Nodes {
		if n != nil && n.Standing != ledger.Gone {
			add(n.ID)
		}
	}
	for _, p := range f.State.Sealers {
		add(p.ID)
	}
	for i := range f.State.Archives {
		add(f.State.Archives[i].ID)
	}
	return domains
}

func those(peers []wire.Peer, pass func(wire.Peer) bool) []wire.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(p wire.Peer) bool { return !pass(p) })
}
