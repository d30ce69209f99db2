package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/tools/bench"
)

func TestABatchNamesEachKeyOnceAndKeepsTheLastWrite(t *testing.T) {
	put := func(key string, size int) bench.Op { return bench.Op{Key: []byte(key), ValueSize: size} }
	lane := []bench.Op{put("a", 1), put("a", 2), {Kind: bench.Delete, Key: []byte("b")}, put("a", 3)}
	var got []string
	for r := range requests(slices.Values(lane), 2) {
		text := ""
		for _, op := range r.ops {
			text += fmt.Sprintf("%s:%v:%d ", op.KeyBytes(), op.IsPut(), len(op.ValueBytes()))
		}
		got = append(got, text)
	}
	if want := []string{"a:true:2 b:false:0 ", "a:true:3 "}; !slices.Equal(got, want) {
		t.Errorf("batches = %q, want %q", got, want)
	}
}
