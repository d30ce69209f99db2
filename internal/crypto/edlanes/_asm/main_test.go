package main

import (
	"os"
	"testing"
)

func TestAssemblyIsCurrent(t *testing.T) {
	got, err := os.ReadFile("../field_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != generate() {
		t.Error("field_amd64.s is stale; run go generate ./internal/crypto/edlanes")
	}
}
