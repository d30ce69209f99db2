package handover

import (
	"fmt"
	"maps"
	"slices"
)

// Limits bound a search.
type Limits struct {
	Seals, Changes, Restores int
	// Appointed says that the registry starts with recovery keys.
	Appointed bool
	// BucketForgets lets the bucket lose its claims, and KeysCopied has every restore use an old copy of the keys' files.
	BucketForgets, KeysCopied bool
}

// A cluster is honest, and never learns of another. So an old one may come back at any time.
type cluster struct {
	chain chain
	log   []root
	keys  string // that are appointed
}

func (c cluster) charter() charter {
	return charter{c.chain, appointment{c.chain.last(), c.keys, c.chain.String()}}
}

type charter struct {
	chain       chain
	appointment appointment
}

// An attempt is one run of the restore, which may stop after any step.
type attempt struct {
	founded           cluster
	claimed, released bool
}

type world struct {
	left     Limits
	clusters []cluster
	attempts []attempt
	// The bucket has a charter, a log, and the claims.
	charter charter
	backup  []root
	claims  []charter
	notes   [3]int // the last log that each recovery key has signed
	// These are all that honest parties have signed, and the keys that have been given up.
	roots        []*signedRoot
	appointments []appointment
	retired      []string
	trace        []string
}

func newWorld(l Limits) world {
	first := cluster{log: []root{{0, "empty"}}}
	if l.Appointed {
		first.keys = "R"
	}
	w := world{left: l, clusters: []cluster{first}, charter: first.charter(), backup: first.log}
	w.sign(first)
	return w
}

func (w *world) sign(c cluster) {
	w.roots = append(w.roots, &signedRoot{log: c.log, by: c.chain.last(), chain: c.chain})
	w.appoint(c)
}

func (w *world) appoint(c cluster) {
	if a := c.charter().appointment; c.keys != "" && !slices.Contains(w.appointments, a) {
		w.appointments = append(w.appointments, a)
	}
}

func (w *world) id() string {
	var parts []string
	for _, c := range w.clusters {
		parts = append(parts, fmt.Sprint(c.chain.String(), c.log, c.keys))
	}
	for _, a := range w.attempts {
		parts = append(parts, fmt.Sprint(a.founded.chain.String(), a.founded.log, a.claimed, a.released))
	}
	return fmt.Sprint(w.left, parts, w.charter.appointment, w.backup, len(w.claims), w.notes, w.appointments)
}

// steps calls visit with each world that can come next.
func (w *world) steps(flaw Flaw, visit func(world)) {
	do := func(what string, change func(*world)) {
		n := *w
		n.clusters, n.attempts, n.trace = slices.Clone(n.clusters), slices.Clone(n.attempts), append(slices.Clip(n.trace), what)
		n.roots, n.appointments, n.retired, n.claims = slices.Clip(n.roots), slices.Clip(n.appointments), slices.Clip(n.retired), slices.Clip(n.claims)
		change(&n)
		visit(n)
	}
	for i := range w.clusters {
		w.clusterSteps(i, flaw, do)
	}
	for _, absent := range []int{0, 1, 2}[:min(1, w.left.Restores)*3] {
		if w.charter.appointment.keys != "" && w.backup[len(w.backup)-1].epoch/logEpochs <= w.newestCharter(None).chain.lastEpoch()/logEpochs {
			do(fmt.Sprintf("a restore signs without key %d", absent), func(n *world) { n.beginRestore(absent, flaw) })
		}
	}
	for i, a := range w.attempts {
		taken := slices.ContainsFunc(w.claims, func(c charter) bool { return claimName(c.chain, flaw) == claimName(a.founded.chain, flaw) })
		if !a.claimed && (!taken || flaw == NoClaim) {
			do(fmt.Sprintf("restore %d stores its claim", i), func(n *world) {
				n.attempts[i].claimed, n.claims = true, append(n.claims, a.founded.charter())
			})
		}
		if !a.released && (a.claimed || flaw == EarlyRelease) {
			do(fmt.Sprintf("restore %d starts its cluster", i), func(n *world) {
				n.attempts[i].released, n.clusters = true, append(n.clusters, a.founded)
				n.sign(a.founded)
			})
		}
	}
	if w.left.BucketForgets && len(w.claims) > 0 {
		do("the bucket forgets its claims", func(n *world) { n.claims = nil })
	}
}

func (w *world) clusterSteps(i int, flaw Flaw, do func(string, func(*world))) {
	c := w.clusters[i]
	next, name := c.log[len(c.log)-1].epoch+1, fmt.Sprintf("cluster %d ", i)
	if w.left.Seals > 0 {
		do(name+"seals", func(n *world) {
			n.left.Seals--
			n.clusters[i].log = append(slices.Clip(c.log), root{next, c.chain.last()})
			n.sign(n.clusters[i])
		})
	}
	succeed := func(n *world, sealers string) {
		n.clusters[i].chain = c.chain.with(link{epoch: next, sealers: sealers, by: c.chain.last()})
	}
	if w.left.Changes > 0 && c.chain.lastEpoch() < next {
		do(name+"replaces its sealers", func(n *world) {
			n.left.Changes--
			succeed(n, c.chain.last()+"'")
			n.retired = append(n.retired, c.chain.last())
			n.appoint(n.clusters[i])
		})
		if c.keys != "" {
			do(name+"changes its recovery keys", func(n *world) {
				if n.left.Changes--; flaw != QuietRotation {
					succeed(n, c.chain.last())
				}
				n.clusters[i].keys, n.retired = c.keys+"'", append(n.retired, c.keys)
				n.appoint(n.clusters[i])
			})
		}
	}
	if next-1 > w.backup[len(w.backup)-1].epoch {
		do(name+"backs up its epochs", func(n *world) { n.backup = c.log })
	}
	if c.chain.lastEpoch() >= w.charter.chain.lastEpoch() && c.charter().appointment != w.charter.appointment {
		do(name+"backs up its charter", func(n *world) { n.charter = c.charter() })
	}
}

// claimName returns the name under which a hand-over is stored. It is that of the log which it ends.
func claimName(c chain, flaw Flaw) int {
	if flaw == NamedByNewLog || flaw == ForgetsAttempts {
		return c.lastEpoch() / logEpochs
	}
	return c[:len(c)-1].lastEpoch() / logEpochs
}

func (w *world) newestCharter(flaw Flaw) charter {
	newest := w.charter
	for _, claim := range w.claims {
		if claim.chain.lastEpoch() > newest.chain.lastEpoch() && flaw != ForgetsAttempts {
			newest = claim
		}
	}
	return newest
}

func (w *world) beginRestore(absent int, flaw Flaw) {
	w.left.Restores--
	from := w.newestCharter(flaw)
	number := from.chain.lastEpoch() / logEpochs
	for key, signed := range w.notes {
		if key != absent {
			number = max(number, signed)
		}
	}
	number++
	for key := range w.notes {
		if key != absent && flaw != NoNote && !w.left.KeysCopied {
			w.notes[key] = number
		}
	}
	kept := slices.DeleteFunc(slices.Clone(w.backup), func(r root) bool { return from.chain.lost(r.epoch) })
	base, epoch := kept[len(kept)-1], number*logEpochs
	if flaw == NoJump {
		epoch = base.epoch + 1
	}
	sealers := fmt.Sprintf("N%d", len(w.attempts))
	founded := cluster{
		chain: from.chain.with(link{epoch: epoch, sealers: sealers, appointment: &from.appointment, base: base.epoch, signedBase: base.epoch, approvals: 2}),
		log:   append(kept, root{epoch, base.value}), keys: from.appointment.keys,
	}
	w.attempts = append(w.attempts, attempt{founded: founded})
}

// forgeries returns what can be made with a stranger's keys, one present recovery key, and all the keys that were given up.
func (w *world) forgeries() (all []*signedRoot) {
	const far = 9 * logEpochs
	starts := map[string]chain{"": nil}
	for _, s := range w.roots {
		for n := range len(s.chain) + 1 {
			starts[s.chain[:n].String()] = s.chain[:n]
		}
		if n := len(s.chain) - 1; n >= 0 && s.chain[n].appointment != nil && s.chain[n].base < s.chain[n].epoch-1 { // A node edits what was declared.
			edited := s.chain[n]
			edited.base = edited.epoch - 1
			all = append(all, &signedRoot{s.log, s.by, s.chain[:n].with(edited), true})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(starts)) {
		offers := slices.Clone(w.appointments)
		for _, by := range append([]string{"X"}, w.retired...) {
			offers = append(offers, appointment{by, "X", id})
		}
		for _, a := range offers {
			l := link{epoch: far, sealers: "X", appointment: &a, approvals: 1}
			if a.keys == "X" || slices.Contains(w.retired, a.keys) {
				l.approvals = 3
			}
			all = append(all, &signedRoot{[]root{{0, "empty"}, {far, "forged"}}, "X", starts[id].with(l), true})
		}
	}
	return all
}

// trusts reports whether a key still counts on some that were given up. The threat model leaves its reader to their holders.
func (w *world) trusts(key chain, flaw Flaw) bool {
	outdated := func(a appointment) bool { return a.over == key.String() && slices.Contains(w.retired, a.keys) }
	for _, s := range w.roots {
		if s.chain.startsWith(key) && len(s.chain) > len(key) && len(w.retired) > 0 {
			return true
		}
	}
	return slices.Contains(w.retired, key.last()) || flaw != QuietRotation && slices.ContainsFunc(w.appointments, outdated)
}

// check returns the first promise that is broken.
func (w *world) check(flaw Flaw) string {
	signed := slices.Clone(w.roots)
	for _, s := range w.roots {
		if s.tip().epoch%logEpochs == 0 && s.tip().epoch > 0 { // Whatever the first sealers sign.
			signed = append(signed, &signedRoot{log: []root{{0, "empty"}, {s.tip().epoch + 1, "old"}}, by: founders, forged: true})
		}
	}
	byEpoch := map[int]string{}
	for _, s := range signed {
		if _, ok := s.verifies(nil, flaw); ok {
			if other, seen := byEpoch[s.tip().epoch]; seen && other != fmt.Sprint(s.log) {
				return "an epoch has two roots"
			}
			byEpoch[s.tip().epoch] = fmt.Sprint(s.log)
		}
	}
	offers := slices.Concat(w.roots, w.forgeries())
	// A root decides what its reader becomes, so each pair of roots covers every order of them.
	for _, seen := range w.roots {
		r := reader{seen.chain, seen.log}
		for _, s := range offers {
			if broken := w.checkStep(r, s, flaw); broken != "" {
				return broken
			}
		}
	}
	// A reader's log may be on a fork of the old sealers', which copies of machines can cause.
	for _, s := range w.roots {
		if _, told, ok := (reader{nil, []root{{0, "forked"}}}).take(s, flaw); ok && !told {
			return "a loss is hidden"
		}
	}
	return ""
}

func (w *world) checkStep(r reader, s *signedRoot, flaw Flaw) string {
	next, told, ok := r.take(s, flaw)
	tip := r.log[len(r.log)-1]
	isLast := func(a attempt) bool { return a.released && a.founded.chain.last() == s.by }
	switch {
	case ok && s.forged && s.by != "X":
		return "a loss is hidden"
	case ok && s.forged && !w.trusts(r.key, flaw):
		return "a stranger takes the registry over"
	case s.forged:
	case ok && !told && !slices.Contains(next.log, tip) && s.tip().epoch >= tip.epoch:
		return "a loss is hidden"
	case ok && s.tip().epoch/logEpochs < tip.epoch/logEpochs:
		return "a reader goes back to an earlier log"
	case ok || s.tip().epoch/logEpochs <= tip.epoch/logEpochs || !slices.ContainsFunc(w.attempts, isLast):
	case s.chain.startsWith(r.key), w.left == (Limits{Seals: w.left.Seals, Restores: w.left.Restores, Appointed: true}) && len(w.retired) == 0:
		return "a reader is left behind"
	}
	return ""
}

// Explore visits every world within some limits. It returns their number, or a broken promise with the shortest way to it.
func Explore(l Limits, flaw Flaw) (worlds int, broken string, trace []string) {
	queue, seen := []world{newWorld(l)}, map[string]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		w := &queue[0]
		if broken := w.check(flaw); broken != "" {
			return len(seen), broken, w.trace
		}
		w.steps(flaw, func(n world) {
			if id := n.id(); !seen[id] {
				seen[id], queue = true, append(queue, n)
			}
		})
	}
	return len(seen), "", nil
}
