package local

import "testing"

var first, second = NewKey[int](), NewKey[int]()

func TestEachKeyHasItsOwnValueInEachObject(t *testing.T) {
	var a, b Values
	*first.In(&a), *second.In(&a), *first.In(&b) = 1, 2, 3
	if got, want := [...]int{*first.In(&a), *second.In(&a), *first.In(&b), *second.In(&b)}, [...]int{1, 2, 3, 0}; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
	if allocations := testing.AllocsPerRun(10, func() { *first.In(&a)++ }); allocations != 0 {
		t.Errorf("a value that exists took %v allocations to find", allocations)
	}
}
