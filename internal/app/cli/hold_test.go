package cli

import (
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

func TestStatusSpeaksOfAHoldOnlyWhileThereIsOne(t *testing.T) {
	archives := []client.Archive{{Name: "archive-1"}, {Name: "archive-2"}}
	if got := describeHold(archives); got != "" {
		t.Errorf("got %q without a hold", got)
	}
	archives[1].HoldsWindow = true
	if got := describeHold(archives); !strings.Contains(got, "for archive-2,") || !strings.Contains(got, "retain --hold 0") {
		t.Errorf("got %q", got)
	}
}
