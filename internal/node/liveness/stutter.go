package liveness

import "time"

const (
	// A process stutters once a spell of pauses lasts for longSpell. The sealers would take one pause of that length for death.
	longSpell = 6 * time.Second
	// Running makes up for runWeight times as long a pause. A spell ends when all are made up for.
	runWeight = 4
)

// An Absence adds up a process's own pauses. One that runs only now and then, as when
// it swaps, is heard often enough to seem alive, and gets nothing done.
type Absence struct {
	owed     time.Duration // the pauses not yet made up for, within longSpell of zero either way
	spell    time.Duration
	stutters bool
}

// Pause notes a time in which the process did not run. One pause alone is no stutter, however long.
func (a *Absence) Pause(d time.Duration) {
	a.stutters = a.spell > 0 && a.spell+d >= longSpell
	a.spell, a.owed = a.spell+d, min(max(0, a.owed)+d, longSpell)
}

// Run notes a time in which it did.
func (a *Absence) Run(d time.Duration) {
	if a.owed = max(-longSpell, a.owed-runWeight*d); a.owed <= 0 {
		a.spell, a.stutters = 0, false
	}
}

// Stutters reports whether the process runs too seldom to lead.
func (a *Absence) Stutters() bool { return a.stutters }

// Steady reports whether its last spell ended so long ago that a peer which shared it has said so.
func (a *Absence) Steady() bool { return a.owed == -longSpell }
