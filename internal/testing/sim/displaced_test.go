package sim_test

import (
	"slices"
	"strings"
	"testing"
)

// These tests take files from under running nodes.

var displacements = map[string]func([]byte) []byte{
	"deleted":  func([]byte) []byte { return nil },
	"replaced": func(data []byte) []byte { return data[:len(data)/2] },
}

// The stores lag, so the WALs have the only copies of the write.
func TestAWALThatIsTakenAwayIsWrittenAnew(t *testing.T) {
	t.Parallel()
	for name, change := range displacements {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			c.seals(2)
			old := c.nodes[0].walNumbers()
			for _, p := range c.nodes {
				c.edit(p, ".wal", change)
				p.slowStore(5 * c.interval)
			}
			w := c.put(keyName(1))[0]
			c.Run(c.interval / 2)
			// One segment takes the append that found the loss, and a checkpoint starts the next.
			if now := c.nodes[0].walNumbers(); len(old) != 1 || slices.Max(now) != 3 {
				t.Errorf("the WAL went from %v to %v, want two more segments", old, now)
			}
			for _, p := range c.nodes {
				if p.node().Status().Damaged == 0 {
					t.Errorf("%v counts no damage", p.ID)
				}
				p.stop()
				p.slowStore(0)
			}
			c.finish()
			c.serves(c.nodes[0], c.keyAt(c.epoch(), w.Key))
		})
	}
}

func TestANodeEndsWhenALogOfItsStoreIsTakenAway(t *testing.T) {
	t.Parallel()
	for name, change := range displacements {
		t.Run(name, func(t *testing.T) {
			c := scenario(t, oneShard)
			p := c.nodes[2]
			exit := p.expectExit()
			c.edit(p, ".steps", change)
			w := c.put(keyName(1))[0]
			if c.seals(2); *exit == nil {
				t.Fatal("the node goes on")
			}
			c.finish()
			c.serves(p, c.keyAt(c.epoch(), w.Key))
		})
	}
}

func TestALogThatIsDeletedOnEveryMemberIsPutBack(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".steps", ".rows"} {
		t.Run(suffix, func(t *testing.T) {
			c := scenario(t, oneShard)
			c.put(keys(0, 5)...)
			c.seals(130) // The WALs let those batches go.
			for _, p := range c.nodes {
				p.expectExit()
			}
			c.put(keyName(5))
			c.seals(2)
			for _, p := range c.nodes {
				c.edit(p, suffix, displacements["deleted"])
			}
			c.put(keyName(6))
			c.seals(2)
			c.finish()
		})
	}
}

func TestTheScrubFindsThatAnOpenFileIsGone(t *testing.T) {
	c := scenario(t, oneShard)
	p := c.nodes[2]
	c.seals(40) // The scrub opens the files, and no more writes come.
	exit := p.expectExit()
	c.edit(p, ".rows", displacements["deleted"])
	// The repair that follows writes to the same file.
	if c.seals(40); *exit == nil {
		t.Fatal("the node has noticed nothing")
	}
	c.finish()
	c.serves(p, c.keyAt(c.epoch(), keyName(0)))
}

// expectExit lets p end itself for a file that was taken away, and returns where that error will be.
func (p *process) expectExit() *error {
	exit, exited := new(error), p.Exited
	p.Exited = func(err error) {
		if err != nil && strings.Contains(err.Error(), "deleted or replaced") {
			*exit, err = err, nil
		}
		exited(err)
	}
	return exit
}
