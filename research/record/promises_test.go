package main

import "testing"

func TestTheManualStillMakesEveryPromiseThatIsChecked(t *testing.T) {
	if n := withdrawn("../.."); n > 0 {
		t.Errorf("the manual no longer has %d of the quotes in promises.go", n)
	}
}
