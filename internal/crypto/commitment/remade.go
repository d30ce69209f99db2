package commitment

import "sync"

// This file keeps the leaves and groups that readers of old states have lately had to make. A hot shard
// that is read at many epochs would otherwise make a leaf for each of its slots, and a group, which takes
// a millisecond, for each of its 256 (journal/hot-start.md).

const (
	// They take one part in remadeShare beyond a Budget's limit, at remadeBytes each. mostRemade are
	// those of a full shard in fifteen epochs.
	remadeShare, remadeBytes, mostRemade = 16, 3 << 10, 4096
)

// A nodeName names the children of a node in any state. Its U commits to the values under it, and those give the terms.
type nodeName struct {
	shard         uint32
	depth, number int
	u             Point
}

// remade forgets the oldest first.
type remade struct {
	mu    sync.Mutex
	all   map[nodeName]*keptLeaf // a group has only terms
	names []nodeName
	next  int // of names, to be replaced
}

func (r *remade) get(name nodeName) *keptLeaf {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[name]
}

func (r *remade) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all, r.names, r.next = nil, nil, 0
}

// keepRemade keeps terms that have added up to name.u.
func (b *Budget) keepRemade(name nodeName, made *keptLeaf) {
	r, most := &b.remade, int(min(mostRemade, b.limitBytes/remadeShare/remadeBytes))
	if most == 0 || b.pinched.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil {
		r.all = map[nodeName]*keptLeaf{}
	}
	switch {
	case r.all[name] != nil:
	case len(r.names) < most:
		r.names = append(r.names, name)
	default:
		delete(r.all, r.names[r.next])
		r.names[r.next], r.next = name, (r.next+1)%most
	}
	r.all[name] = made
}
