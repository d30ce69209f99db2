package protocol

import "slices"

// This file has the clients, and judges each root and answer by a plain array.

type failure string

type oracle struct {
	truth     [][keys]int // at each epoch
	attempts  int
	finished  bool
	fewValues bool
}

// A client is what the sender of a request knows.
type client struct {
	open      int  // attempts that were not refused
	settled   bool // it was told sealed, or that a condition failed
	never     bool // it has told its user that the request will never be applied
	liarHasIt bool
	appliedIn int
}

type attempt struct {
	*request
	number int
}

func (w *world) require(ok bool, otherwise string) {
	if !ok {
		panic(failure(otherwise))
	}
}

func (w *world) newRequest() {
	r := &request{id: len(w.requests) + 1, plain: w.random.IntN(4) == 0}
	n := 1
	if !r.plain {
		n = 2 + w.random.IntN(2)
	}
	read := w.truth[max(0, w.epoch-w.random.IntN(2))]
	for i, key := range w.random.Perm(keys)[:n] {
		o := op{key: key, value: 10*r.id + i, want: -1, writes: i == 0 || w.random.IntN(4) > 0}
		if w.fewValues {
			o.value = w.random.IntN(3) // so that a condition can come true again
		} else if w.random.IntN(4) == 0 {
			o.value = 0
		}
		if !o.writes || w.random.IntN(3) == 0 {
			o.want = read[key]
		}
		r.ops = append(r.ops, o)
	}
	for _, s := range w.shards {
		r.shards += min(1, len(s.cut.own(r)))
	}
	w.requests = append(w.requests, r)
	w.send(r, 10)
}

// resend repeats a request with its id, even a settled one: answers get lost.
func (w *world) resend() {
	if len(w.requests) > 0 {
		if r := w.requests[len(w.requests)-1-w.random.IntN(min(4<<w.random.IntN(4), len(w.requests)))]; !r.never || r.settled {
			w.Retries++
			w.send(r, 10)
		}
	}
}

func (w *world) send(r *request, loss int) {
	for _, s := range w.shards {
		if to := s.replicas[s.primary]; len(s.cut.own(r)) > 0 && w.random.IntN(100) >= loss {
			if w.random.IntN(100) < loss {
				to = s.replicas[w.random.IntN(3)]
			}
			w.attempts++
			r.open++
			if to.intake = append(to.intake, &attempt{r, w.attempts}); to.liar {
				to.heard, r.liarHasIt = append(to.heard, r), true
			}
		}
	}
}

// refuse is R6: the client gives up only if all its attempts were refused.
func (w *world) refuse(_ *replica, a *attempt) {
	if a.open--; a.open == 0 && !a.settled && !a.liarHasIt && w.random.IntN(2) == 0 {
		w.require(a.appliedIn == 0, "a request that was applied is called refused")
		a.never = true
		w.Refused++
	}
}

func (w *world) answer(_ *replica, a *attempt, o outcome) {
	if a.settled = true; o.failed {
		w.require(a.appliedIn == 0, "a request that was applied is said to have failed its condition")
		a.never = true
		w.Failed++
	} else {
		w.require(a.appliedIn == w.sealedIn[o.in], "a request is called sealed in the wrong epoch")
	}
}

// judge tests a new root, given the batches that it sealed.
func (w *world) judge(sealed []*batch) {
	var shown [keys]int
	for _, s := range w.shards {
		w.require(s.data == s.cut.commitment(s.cut.shard), "the root is not the sum of the shards' commitments")
		copy(shown[s.cut.lo:s.cut.hi], s.cut.values[s.cut.lo:s.cut.hi])
	}
	var plain, transactions []*request
	ops, shards := map[*request]int{}, map[*request]int{}
	for _, b := range sealed {
		for _, r := range b.applied {
			if b.source == nil {
				plain = append(plain, r)
			} else if ops[r] == 0 {
				transactions = append(transactions, r)
			}
			ops[r] += len(b.own(r))
			shards[r]++
		}
	}
	for _, r := range slices.Concat(plain, transactions) {
		w.require(r.appliedIn == 0 && ops[r] <= len(r.ops), "a request is applied twice")
		w.require(ops[r] == len(r.ops), "a root shows half a transaction")
		w.require(!r.never, "a request is applied after it was finally refused")
		r.appliedIn = w.epoch
	}
	// The epoch must equal its plain writes, and then its transactions one at a time, in any order.
	for range 3 {
		state := w.truth[w.epoch-1]
		w.random.Shuffle(len(transactions), func(i, j int) { transactions[i], transactions[j] = transactions[j], transactions[i] })
		for _, r := range slices.Concat(plain, transactions) {
			for _, o := range r.ops {
				w.require(o.want < 0 || state[o.key] == o.want, "the epoch is not serializable")
			}
			for _, o := range r.ops {
				if o.writes {
					state[o.key] = o.value
				}
			}
		}
		w.require(state == shown, "the epoch is not serializable")
	}
	// Members attest the plain writes' outcomes before the seal, so no transaction may change them.
	var last [keys]*op
	for _, r := range plain {
		last[r.ops[0].key] = &r.ops[0]
	}
	for k, o := range last {
		w.require(o == nil || shown[k] == o.value, "a plain write is sealed, and the root does not show it")
	}
	for _, r := range transactions {
		w.Commits++
		w.CrossShard += min(1, shards[r]-1)
	}
	w.truth = append(w.truth, shown)
	// The newest root's versions must give the value at every earlier epoch.
	for _, s := range w.shards {
		for k := max(s.cut.lo, historyFrom); k < s.cut.hi; k++ {
			for epoch := range w.truth {
				value := 0
				for _, v := range s.cut.history[k] {
					if v.epoch <= epoch {
						value = v.value
					}
				}
				w.require(value == w.truth[epoch][k], "the history disagrees with an earlier root")
			}
		}
	}
}

// drain ends the faults. Each epoch must then seal every waiting plain write, and all requests must end.
func (w *world) drain() {
	for _, s := range w.shards {
		for _, r := range s.replicas {
			r.liar = false
		}
		s.mustSplit = false
	}
	w.calm = true
	w.seal()
	for range 3 {
		for _, s := range w.shards {
			for _, r := range s.replicas {
				w.crash(s, r, false)
				w.Crashes--
			}
		}
		w.round(0, 0)
	}
	w.round(0, 0)
	// One transaction has lost its client, with one part sent. That part is offered in every epoch.
	half := &request{id: len(w.requests) + 1, ops: []op{{key: 0, value: 1, want: -1, writes: true}, {key: keys - 1, value: 1, want: -1, writes: true}}, shards: 2}
	w.requests = append(w.requests, half)
	for i := range 3 {
		first := w.shards[0].replicas[w.shards[0].primary]
		first.intake = append(first.intake, &attempt{half, 0})
		half.open++
		r := &request{id: len(w.requests) + 1, plain: true, ops: []op{{key: i % 2, value: 2 + i, want: -1, writes: true}}}
		w.requests = append(w.requests, r)
		w.send(r, 0)
		w.round(0, 0)
		w.require(r.appliedIn == w.epoch, "a plain write was held up by a transaction")
	}
	// The others are sent again, and reach each shard in another order.
	open := slices.DeleteFunc(slices.Clone(w.requests), func(r *request) bool { return r.never || r.settled })
	for _, r := range open {
		w.send(r, 0)
	}
	for _, s := range w.shards {
		intake := s.replicas[s.primary].intake
		w.random.Shuffle(len(intake), func(i, j int) { intake[i], intake[j] = intake[j], intake[i] })
		for _, a := range intake {
			w.attempts++
			a.number = w.attempts
		}
	}
	for range 3*len(open) + 3 {
		w.round(0, 0)
		// The parts of one that has failed a condition elsewhere wait out their patience.
		for _, s := range w.shards {
			r := s.replicas[s.primary]
			w.notice(s, r)
			r.intake = slices.DeleteFunc(r.intake, func(a *attempt) bool { return a.never })
		}
		if !slices.ContainsFunc(open, func(r *request) bool { return !r.settled }) {
			return
		}
	}
	w.require(false, "transactions block each other for ever")
}
