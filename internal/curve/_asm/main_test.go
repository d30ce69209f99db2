package main

import (
	"os"
	"testing"
)

func TestCommittedFilesAreCurrent(t *testing.T) {
	for extension, want := range generate() {
		got, err := os.ReadFile("../ifma_amd64" + extension)
		if err != nil {
			t.Fatal(err)
		}
		if string(got) != want {
			t.Errorf("ifma_amd64%s is stale; run go generate in internal/curve", extension)
		}
	}
}
