package recovery

import (
	"slices"
	"time"
)

// stages times a mirror's start, from its grant to its first chance to serve. The
// loop and the mirror's repair use it in turn. A nil one times nothing.
type stages struct {
	now          func() time.Duration
	began, ended time.Duration
	fields       []any // for the log: names and lengths
}

func newStages(now func() time.Duration) *stages {
	return &stages{now: now, began: now(), ended: now()}
}

// end notes that the stage of the given name is over. One that is repeated keeps its last length.
func (t *stages) end(name string) {
	if t == nil {
		return
	}
	i, now := slices.Index(t.fields, any(name)), t.now()
	if i < 0 {
		i, t.fields = len(t.fields), append(t.fields, name, nil)
	}
	t.fields[i+1], t.ended = (now - t.ended).Round(time.Millisecond), now
}

// logStart says how long each stage took, if c is a new mirror that has begun to serve.
func (m *Manager) logStart(c *Copy) {
	if t := c.start; t != nil {
		t.end("catch_up")
		m.env.Log().Info("a mirror serves", append([]any{"shard", c.Shard(), "after", (t.now() - t.began).Round(time.Millisecond)}, t.fields...)...)
		c.start = nil
	}
}
