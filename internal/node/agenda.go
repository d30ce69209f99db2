package node

import "github.com/shardroot/shardroot/internal/sys/machine"

// An agenda is what the loop's next pass has to do. It is how a stage of the
// pipeline hands a shard on without knowing the next stage.
type agenda struct {
	env     machine.Env
	pass    func()
	passDue bool
	touched []*shard
}

// soon asks for a pass after the events that are already waiting.
func (a *agenda) soon() {
	if !a.passDue {
		a.passDue = true
		a.env.Post(a.pass)
	}
}

// touch has the next pass advance s.
func (a *agenda) touch(s *shard) {
	if !s.touched {
		s.touched = true
		a.touched = append(a.touched, s)
		a.soon()
	}
}

// takeTouched returns the shards that were touched since the last call.
func (a *agenda) takeTouched() []*shard {
	touched := a.touched
	a.touched = nil
	for _, s := range touched {
		s.touched = false
	}
	return touched
}
