package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/testing/known"
	"github.com/shardroot/shardroot/verify"
)

// searchBesideWrongClocks looks for each rightly dated root, when those from first to last are out by an offset.
func searchBesideWrongClocks(epochs, first, last uint64, offset time.Duration) error {
	fetch := func(epoch uint64) (*verify.SignedRoot, error) {
		root := new(verify.SignedRoot)
		if root.Epoch, root.Time = epoch, time.Unix(1e9+2*int64(epoch), 0); first <= epoch && epoch <= last {
			root.Time = root.Time.Add(offset)
		}
		return root, nil
	}
	for newest := last + 1; newest <= epochs; newest++ {
		latest, _ := fetch(newest)
		for epoch := uint64(1); epoch < newest; epoch++ {
			want, _ := fetch(epoch)
			if got, err := searchRoots(want.Time.Add(time.Second), latest, fetch); (epoch < first || epoch > last) && epoch+1 != first && (err != nil || got.Epoch != epoch) {
				return fmt.Errorf("epoch %d of %d was not found, when %d to %d are %v out", epoch, newest, first, last, offset)
			}
		}
	}
	return nil
}

func TestATimeIsFoundBesideMisdatedRoots(t *testing.T) {
	for _, offset := range []time.Duration{0, time.Hour, -time.Hour} {
		for _, wrong := range [][2]uint64{{1, 4}, {15, 15}, {15, 17}, {20, 45}} {
			if err := searchBesideWrongClocks(70, wrong[0], wrong[1], offset); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestATimeThatTwoRootsHaveLeadsToTheRightlyDatedOne(t *testing.T) {
	known.Bug(t, "at-misses-the-root-after-clocks-step-back", searchBesideWrongClocks(70, 20, 45, time.Minute))
}
