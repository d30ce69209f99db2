package shards

// An agenda is what the loop's next pass has to do. It is how one part of
// the node hands a shard on without knowing the next.
type agenda struct {
	post    func(func())
	pass    func()
	passDue bool
	touched []*Shard
}

// Soon asks for a pass after the events that are already waiting.
func (t *Table) Soon() {
	if !t.passDue {
		t.passDue = true
		t.post(t.pass)
	}
}

// Touch has the next pass advance s.
func (t *Table) Touch(s *Shard) {
	if !s.touched {
		s.touched = true
		t.touched = append(t.touched, s)
		t.Soon()
	}
}

// AnyTouched reports whether TakeTouched would return any shard.
func (t *Table) AnyTouched() bool { return len(t.touched) > 0 }

// TakeTouched returns the shards that were touched since the last call.
func (t *Table) TakeTouched() []*Shard {
	touched := t.touched
	t.touched = nil
	for _, s := range touched {
		s.touched = false
	}
	return touched
}
