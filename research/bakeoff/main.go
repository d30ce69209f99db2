// Command bakeoff measures the product's commitment beside its rivals, on one
// full-size shard, and prints the tables of journal/runs-v0.1.0/rivals.md.
//
//	taskset -c 0 go run .
//	GODEBUG=cpu.avx512ifma=off,cpu.avx512bw=off taskset -c 0 go run .
//	taskset -c 0 go run -tags purego .
//
// It needs 6 GB of memory and five minutes. Pinning it to one core matters to
// go-verkle, which otherwise spends CPU on splitting its work.
package main

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"strings"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
)

const (
	fullRecords = 366_000
	// A point of a setup is stored uncompressed.
	storedPointBytes = 64
)

// fullShapes have 12,288 shard numbers, for 8,192 shards and their splits. The
// first is the product's, two more have its 4,096 slots, and two have other page sizes.
var fullShapes = []scheme.Shape{
	{Top: []int{32, 24, 16}, Lower: []int{16, 16, 16}},
	{Top: []int{32, 24, 16}, Lower: []int{4, 32, 32}},
	{Top: []int{16, 12, 8, 8}, Lower: []int{8, 8, 8, 8}},
	{Top: []int{32, 24, 16}, Lower: []int{32, 32}},
	{Top: []int{32, 24, 16}, Lower: []int{16, 32, 32}},
}

func main() {
	rounds := flag.Int("rounds", 15, "how many times to measure each figure")
	if flag.Parse(); *rounds < 1 {
		log.Fatal("-rounds must be positive")
	}
	results, err := measure(entrants(fullShapes), fullRecords, *rounds)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%d records, %d rounds, %s, %d cores. Times are CPU microseconds, best / median.\n", fullRecords, *rounds, runtime.Version(), runtime.NumCPU())
	fmt.Print(tables(results))
}

// number gives x three significant digits, or all of them from 100 up.
func number(x float64) string {
	if x >= 99.5 {
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}

func (s series) String() string { return number(s.best()) + " / " + number(s.median()) }

func tables(results []*result) string {
	var out strings.Builder
	row := func(cells ...any) {
		for _, cell := range cells {
			fmt.Fprint(&out, "| ", cell, " ")
		}
		out.WriteString("|\n")
	}
	head := func(titles ...any) {
		out.WriteString("\n")
		row(append([]any{"Scheme"}, titles...)...)
		out.WriteString("|---" + strings.Repeat("|--:", len(titles)) + "|\n")
	}
	head("Write, 500 a batch", "Write, 6 a batch", "First proof", "Proof again", "Check a record", "Check an absence")
	for _, r := range results {
		row(r.name, r.large, r.small, r.record.first, r.record.again, r.record.check, r.absence.check)
	}
	head("Record bytes", "Absence bytes", "Memory, MB", "Setup for a shard, MB", "Whole setup, MB", "Shards add up")
	for _, r := range results {
		var shard, registry int
		if p, ok := r.scheme.(Preset); ok {
			shard, registry = p.SetupPoints()
		}
		row(r.name, number(r.record.bytes.mean()), number(r.absence.bytes.mean()), number(r.memoryBytes/1e6),
			number(float64(shard)*storedPointBytes/1e6), number(float64(registry)*storedPointBytes/1e6), map[bool]string{true: "yes", false: "no"}[r.combines])
	}
	head("Prove a range of 100", "Check it", "Bytes")
	for _, r := range results {
		if len(r.ranges.bytes) > 0 {
			row(r.name, r.ranges.first, r.ranges.check, number(r.ranges.bytes.mean()))
		}
	}
	return out.String()
}
