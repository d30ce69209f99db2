package sim_test

import "testing"

// The forged version agrees with its own digests, so only the sealed commitment can tell.
func TestAPinnedCutThatIsNotTheSealedOneIsReplaced(t *testing.T) {
	c := scenario(t, shortWindow())
	pin, p := c.pinNew(keyName(1)), c.nodes[2]
	c.seals(62) // The WAL lets go of it.
	p.stop()
	c.forge(p)
	c.put(keyName(1))
	p.resume()
	c.awaitPins()
	c.seals(4)
	c.membersProve(pin)
	for _, other := range c.nodes[:2] {
		if found := other.node().Status().Damaged; found > 0 {
			t.Errorf("%v found damage %d times in a sound store", other.ID, found)
		}
	}
}
