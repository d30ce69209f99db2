// Package assert checks the program's own invariants. A process that has broken one cannot be trusted
// to keep its promises, so it ends, and starts again from its disk.
//
// Never assert anything that bytes from a peer, a client or a disk can make false.
package assert

// That panics unless ok. The invariant is a sentence that says what should have held.
func That(ok bool, invariant string) {
	if !ok {
		fail(invariant)
	}
}

// fail is apart, so that That is cheap enough to be inlined.
//
//go:noinline
func fail(invariant string) { panic("an invariant is broken: " + invariant) }
