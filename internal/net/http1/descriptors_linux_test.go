package http1

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheTableOfDescriptorsGrowsAheadOfItsUse(t *testing.T) {
	const count = 1000
	ExpectConnections(count)
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var size int
	_, field, _ := strings.Cut(string(status), "FDSize:")
	if _, err := fmt.Sscan(field, &size); err != nil || size < count {
		t.Errorf("got a table of %d and %v, want at least %d", size, err, count)
	}
}
