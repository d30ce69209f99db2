package consensus

// Resign has a leader give way, for a reason that only its owner can see.
func (g *Group) Resign(why string) {
	if g.Leader() == g.Self {
		g.runClock()
		g.resign(why)
		g.advance()
	}
}
