package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bn254"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Limits on the state.
const (
	MaxNodeNumber = 1 << 20
	// Operators can pin MaxPins epochs, and leases as many more, with MaxPins leases of each.
	MaxPins        = 64
	MaxInvitations = 4096
	// Past SharedRevocations each operator's name has OwnRevocations more for publishers, and as many
	// for operators, so that none can use up the right to revoke it. In format 4 no publishers
	// are taken past MaxRevocations, since a node's first notice then holds the list in one message.
	SharedRevocations = 1 << 18
	OwnRevocations    = 1024
	MaxRevocations    = 1 << 20
	// MaxUnsigned is low because every notice lists them.
	MaxUnsigned = 1024
	// maxRecent is how many amendments are remembered by their IDs.
	maxRecent = 1024
)

// A Ledger is a State that entries can be applied to.
type Ledger struct {
	State
	params  scheme.Params
	revoked map[wire.Hash]bool // the fingerprints in Revoked
	// A frozen State shares Shards and Nodes until they are next written.
	sharedShards, sharedNodes bool
	earlier                   bool // as in the Entry that is being applied
}

// Found returns the ledger of a new registry, at epoch 0, or that of a restored one at the start of its root log.
func Found(params scheme.Params, g *wire.Genesis) (*Ledger, error) {
	l := &Ledger{params: params}
	l.WindowEpochs, l.MapVersion, l.Format = g.WindowEpochs, 1, cmp.Or(g.Format, release.Newest)
	if g.Restored != nil {
		if err := l.beginLog(g); err != nil {
			return nil, err
		}
	}
	l.RegistryKey, l.Sealers, l.SealersVersion = g.RegistryKey, g.Sealers, l.MapVersion
	if l.Shards = make([]*Shard, params.Shards()); g.Merges {
		l.allowMerges(g.NoticedSeals()) // Later, it would take a restored shard for one that has just split.
	}
	if len(g.Shards) == 0 || len(g.Shards) > len(l.Shards) || len(g.Terms) != len(g.Shards) {
		return nil, fmt.Errorf("ledger: %d shards with %d lists of terms, for a key of %d shards", len(g.Shards), len(g.Terms), len(l.Shards))
	}
	for _, info := range g.Nodes {
		if !l.putNode(info) {
			return nil, fmt.Errorf("ledger: %v cannot be a node", info.ID)
		}
	}
	if err := page.CheckTiling(g.Shards, func(s wire.ShardState) (uint32, []byte, []byte) { return s.Shard, s.Lo, s.Hi }); err != nil {
		return nil, fmt.Errorf("ledger: %w", err)
	}
	var root bn254.G1Jac
	for i, s := range g.Shards {
		switch {
		case int(s.Shard) != i && (g.Restored == nil || i == 0 || int(s.Shard) >= len(l.Shards) || l.Shards[s.Shard] != nil):
			return nil, fmt.Errorf("ledger: shard %d is in the place of shard %d", s.Shard, i)
		case len(g.Terms[i]) != 1+len(params.Top):
			return nil, fmt.Errorf("ledger: shard %d has %d terms", i, len(g.Terms[i]))
		}
		if err := l.checkMembers(s.Members); err != nil {
			return nil, fmt.Errorf("ledger: shard %d: %w", i, err)
		}
		if g.Restored != nil {
			s.Cut, s.CutEpoch = wire.RestoredPosition(l.Epoch, s.Shard), l.Epoch
		}
		l.Shards[s.Shard] = &Shard{ShardState: s, Top: g.Terms[i][1:], MapVersion: l.MapVersion, ChangedEpoch: l.Epoch}
		root.AddMixed(&s.Data)
	}
	var used []*Shard
	for number, s := range l.Shards {
		if s == nil {
			l.Spare = append(l.Spare, uint32(number))
		} else {
			used = append(used, s)
		}
	}
	root.AddMixed(new(l.deeds(used...)))
	l.Committee = l.FirstCommittee()
	if l.Root = l.Sum.FromJacobian(&root).Bytes(); g.Restored != nil && l.Root != g.Restored.Base.Root {
		return nil, errors.New("ledger: the shards do not give the root of the hand-over's base")
	}
	return l, errors.Join(l.allowUnsigned(g.Unsigned, wire.Grantor{}), l.index())
}

// Restore returns the ledger whose State encodes as snapshot.
func Restore(params scheme.Params, snapshot []byte) (*Ledger, error) {
	l := &Ledger{params: params}
	if err := codec.Decode(snapshot, &l.State); err != nil {
		return nil, fmt.Errorf("ledger: snapshot: %w", err)
	}
	l.setPins(l.Pinned)
	return l, l.index()
}

// index fills in each node's Holds and the set of revocations, and checks what the other code relies on.
func (l *Ledger) index() error {
	l.indexRevocations()
	if len(l.Shards) != l.params.Shards() {
		return errors.New("ledger: the snapshot belongs to a registry of another shape")
	}
	for i, s := range l.Shards {
		if s == nil {
			continue
		}
		if int(s.Shard) != i || len(s.Top) != len(l.params.Top) {
			return fmt.Errorf("ledger: shard %d is malformed", i)
		}
		holders, caches := l.listed(s)
		for k, p := range slices.Concat(holders, caches) {
			if n := l.Node(p); n == nil {
				return fmt.Errorf("ledger: shard %d is held by the unknown %v", i, p)
			} else if k < len(holders) {
				n.Holds = append(n.Holds, s.Shard)
			} else {
				n.Cached = append(n.Cached, s.Shard)
			}
		}
	}
	return nil
}

// checkMembers tests that members are two or more known nodes, of which no two
// share a failure domain (R12).
func (s *State) checkMembers(members []wire.Peer) error {
	if len(members) < 2 {
		return errors.New("fewer than two members")
	}
	for i, p := range members {
		if s.Node(p) == nil {
			return fmt.Errorf("%v is unknown", p)
		}
		domain := s.Node(p).Domain
		for _, q := range members[:i] {
			if p == q || domain != "" && domain == s.Node(q).Domain {
				return fmt.Errorf("%v and %v share a failure domain", p, q)
			}
		}
	}
	return nil
}

// Freeze returns the present State, which later entries leave as it is.
func (l *Ledger) Freeze() *State {
	l.sharedShards, l.sharedNodes = true, true
	frozen := l.State
	return &frozen
}

// Fork returns a copy to which e can be applied while l stays as it is. It returns nil if e has
// an amendment, which may change the set of revocations in place.
func (l *Ledger) Fork(e *Entry) *Ledger {
	if !reflect.ValueOf(&e.Amendment).Elem().IsZero() {
		return nil
	}
	l.sharedShards, l.sharedNodes = true, true
	return new(*l)
}

// Effects say which parts of an Entry were applied.
type Effects struct {
	Granted []uint32 // shards
	Sealed  bool
	Refusal error // why the Amendment was not applied
}

// Apply takes the next committed entry. The ledger keeps its lists of points.
func (l *Ledger) Apply(e *Entry) Effects {
	l.earlier = e.earlier
	l.enter(e.format)
	if len(e.Staged) > 0 {
		l.stage(e.Staged)
		return Effects{}
	}
	effects := Effects{Refusal: l.amendOnce(&e.Amendment)}
	for _, r := range e.Registrations {
		if n := l.Node(r.Node); n != nil && n.Standing != Gone && r.Boot != 0 && r.Boot != n.Boot && r.Replaces == n.Boot {
			next := *n
			next.Boot, next.BootCount, next.BootEpoch = r.Boot, n.BootCount+1, l.Epoch
			l.setNode(&next)
		}
	}
	for i := range e.Grants {
		if l.grant(&e.Grants[i]) {
			effects.Granted = append(effects.Granted, e.Grants[i].Shard)
		}
	}
	if len(e.Bans) > 0 && l.Format >= release.Five {
		l.Bans = l.Bans.With(l.Epoch, e.Bans...)
	}
	if e.Seal != nil && e.Seal.Epoch == l.Epoch+1 && l.Reseating == nil {
		l.seal(e.Seal)
		l.expire()
		effects.Sealed = true
	}
	for i := range e.Reliefs {
		if l.relieve(&e.Reliefs[i]) {
			effects.Granted = append(effects.Granted, e.Reliefs[i].Shard)
		}
	}
	l.Committee = l.Committee.After(e.Committee)
	return effects
}

// relieve adds the caches that fit to a shard that has none. No cut is tested against them.
func (l *Ledger) relieve(r *FirstCaches) bool {
	s := l.Shard(r.Shard)
	if s == nil || len(s.Caches) > 0 {
		return false
	}
	next := *s
	for _, p := range r.Caches {
		l.addCache(&next, p)
	}
	if len(next.Caches) == 0 {
		return false
	}
	l.place(&next)
	next.ChangedEpoch = l.Epoch + 1
	return true
}

// grant applies R8. From here on the old generation's cuts no longer fit.
func (l *Ledger) grant(g *Grant) bool {
	s := l.Shard(g.Shard)
	if s == nil || s.Generation != g.Generation || s.Cut != g.Holds || !l.twoMembers(s, g.To, g.Supporter) {
		return false
	}
	if g.Accused {
		l.convict(s.Primary, g)
	}
	next := *s
	next.Generation++
	next.Primary, next.PrimaryBoot = g.To.Node, l.Node(g.To.Node).Boot
	l.place(&next)
	next.ChangedEpoch = l.Epoch + 1
	return true
}

func (l *Ledger) putNode(info wire.PeerInfo) bool {
	if info.ID == 0 || info.ID > MaxNodeNumber {
		return false
	}
	var next Node
	if n := l.Node(info.ID); n != nil {
		if n.Domain != info.Domain && len(n.Holds) > 0 {
			return false // Its shards were placed by its domain (R12).
		}
		if n.Standing == Gone {
			return false
		}
		next = *n
	}
	if next.PeerInfo != info {
		l.MapVersion++
		next.PeerInfo, next.MapVersion = info, l.MapVersion
		l.setNode(&next)
	}
	return true
}

func (l *Ledger) setNode(n *Node) {
	if l.sharedNodes {
		l.Nodes, l.sharedNodes = slices.Clone(l.Nodes), false
	}
	if missing := n.ID.Number() + 1 - len(l.Nodes); missing > 0 {
		l.Nodes = append(l.Nodes, make([]*Node, missing)...)
	}
	l.Nodes[n.ID.Number()] = n
}

func (l *Ledger) setShard(s *Shard) {
	if l.sharedShards {
		l.Shards, l.sharedShards = slices.Clone(l.Shards), false
	}
	s.ChangedEpoch = l.Epoch
	l.Shards[s.Shard] = s
}

// place stores a shard whose route or holders may have changed.
func (l *Ledger) place(s *Shard) {
	var before []wire.Peer
	if old := l.Shards[s.Shard]; old != nil {
		before = slices.Concat(old.Holders(), old.Caches)
	}
	l.list(s, before)
	l.MapVersion++
	s.MapVersion = l.MapVersion
	l.setShard(s)
}

// list brings the Holds and Cached of a shard's nodes up to date, and of those that it had before.
func (l *Ledger) list(s *Shard, before []wire.Peer) {
	holders, caches := l.listed(s)
	set := func(shards *[]uint32, wanted bool) (changed bool) {
		i, has := slices.BinarySearch(*shards, s.Shard)
		if wanted && !has {
			*shards = slices.Concat((*shards)[:i], []uint32{s.Shard}, (*shards)[i:])
		} else if has && !wanted {
			*shards = without(*shards, s.Shard)
		}
		return has != wanted
	}
	for _, p := range slices.Concat(before, holders, caches) {
		next := *l.Node(p)
		if holds, cached := set(&next.Holds, slices.Contains(holders, p)), set(&next.Cached, slices.Contains(caches, p)); holds || cached {
			l.setNode(&next)
		}
	}
}
