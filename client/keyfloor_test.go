package client

import (
	"fmt"
	"testing"
)

func TestAMirroredShardsKeysHaveFloorsOfTheirOwn(t *testing.T) {
	var (
		c Client
		f shardFloor
	)
	key := []byte("read")
	expect := func(when string, own, whole uint64, others int) {
		t.Helper()
		held := 0
		for i := range 1000 {
			if c.floorIn(&f, fmt.Append(nil, i)) == whole {
				held++
			}
		}
		if got, all := c.floorIn(&f, key), c.floorIn(&f, nil); got != own || all != whole || held < others || held > others+5 {
			t.Errorf("%s: the key's floor is %d, a range's %d, and %d other keys have that; want %d, %d and %d",
				when, got, all, held, own, whole, others)
		}
	}
	f.raise(key, 5, false)
	f.tellKeysApart(true)
	expect("after a read without mirrors", 5, 5, 1000)
	f.raise(key, 6, false)
	f.tellKeysApart(true)
	expect("after a read with mirrors", 6, 6, 0)
	f.tellKeysApart(false)
	expect("once the mirrors have gone", 6, 6, 1000)
	f.tellKeysApart(true)
	expect("once they are back", 6, 6, 1000)
	f.raise(key, 7, false)
	f.all.raise(8, false)
	expect("after a range", 8, 8, 1000)
}
