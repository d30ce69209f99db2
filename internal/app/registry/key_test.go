package registry

import (
	"path/filepath"
	"testing"
)

func TestFiveMachinesAreDealtThreeCopiesOfTheOpeningKey(t *testing.T) {
	dir, spec := t.TempDir(), smallSpec()
	for _, host := range []string{"d.example", "e.example"} {
		spec.Machines = append(spec.Machines, Machine{Host: host, Port: DefaultPort, Sealers: 1})
	}
	if _, err := Create(t.Context(), dir, spec, nil); err != nil {
		t.Fatal(err)
	}
	copies, most := map[string]int{}, 0
	for i := range spec.Machines {
		files, _ := filepath.Glob(filepath.Join(spec.MachineDir(dir, i), "sealer-*", KeyDir, "slices", "*"))
		for _, file := range files {
			copies[filepath.Base(file)]++
		}
		most = max(most, len(files))
	}
	for shard, n := range copies {
		if n != 3 {
			t.Errorf("slice %s has %d copies, want 3", shard, n)
		}
	}
	if len(copies) < spec.Shards || most > len(copies)*3/5+2 {
		t.Errorf("there are %d slices, and a machine has %d", len(copies), most)
	}
}

func TestAFounderChoosesTheShardNumbers(t *testing.T) {
	spec := smallSpec()
	for _, spec.ShardNumbers = range []int{-1, spec.Shards - 1, maxShardNumbers + 1} {
		if spec.Validate() == nil {
			t.Errorf("%d numbers for %d shards were accepted", spec.ShardNumbers, spec.Shards)
		}
	}
	for numbers := 1; numbers <= maxShardNumbers; numbers++ {
		shape, err := ShapeFor(1, numbers, 16)
		if got := shape.Shards(); err != nil || shape.Validate() != nil || got < numbers || got > min(numbers*5/4+16, maxShardNumbers) {
			t.Fatalf("%d numbers got the shape %v (%v)", numbers, shape, err)
		}
	}
	spec.ShardNumbers = 324
	if key, err := Create(t.Context(), t.TempDir(), spec, nil); err != nil || key.Params().Shards() != 324 {
		t.Errorf("got the key %v (%v), want one of 324 numbers", key, err)
	}
}
