package space

import (
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/intake"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A core computes about 50,000 sorted inserts a second, as their primary and for two others.
func TestAmpleMemoryLetsACoreTakeAnEpochOfSortedInserts(t *testing.T) {
	const epochBytes = 2 * 50_000 * 256
	a := intake.NewAllowance(2*time.Second, 1, memory.Fixed(1<<30))
	a.FinishedBytes = epochBytes
	if a.SizeWindow(0); a.Window() <= epochBytes {
		t.Errorf("the window is %d bytes, want room beyond the %d that wait for their seal", a.Window(), epochBytes)
	}
}

func TestTheWindowNarrowsOnlyWhereItsInsertsCouldPassTheLimit(t *testing.T) {
	const limitBytes, bytesPerPage = 32 << 20, 800
	a := intake.NewAllowance(2*time.Second, 1, memory.Fixed(8<<20))
	a.FinishedBytes = 8 << 20
	a.SizeWindow(0)
	unlimited, need := a.Window(), &OutgrownError{ShardBytes: limitBytes, bytesPerPage: bytesPerPage}

	a.FittingWrites = fittingWrites(need, limitBytes, 128, 0)
	if a.SizeWindow(0); a.Window() != unlimited {
		t.Errorf("with pages of 128 records the window is %d bytes, want %d", a.Window(), unlimited)
	}
	a.FittingWrites = fittingWrites(need, limitBytes, 2, 0)
	a.SizeWindow(0)
	if addedBytes := 3 * float64(a.Window()) / a.Speed.WriteBytes() * bytesPerPage; addedBytes > limitBytes/16 {
		t.Errorf("with a page for each insert, three windows add %.0f bytes", addedBytes)
	}
}

func TestFinishedWritesMakeNoRoomWhileTheSealIsLate(t *testing.T) {
	a := intake.NewAllowance(2*time.Second, 1, memory.Fixed(1<<30))
	a.FinishedBytes = 1 << 20
	a.SizeWindow(0)
	before := a.Window()
	a.SealLate, a.FinishedBytes = true, 2<<20
	if a.SizeWindow(0); a.Window() != before {
		t.Errorf("the window went from %d to %d bytes", before, a.Window())
	}
}

func TestWritesUnderWayTakeALargePageLittlePastItsLimit(t *testing.T) {
	const limitBytes, writeBytes, entryBytes = 32 << 20, 1100, rows.EntryBytes + wire.MaxKeyBytes
	for pageBytes := int64(1 << 20); pageBytes <= limitBytes/4; pageBytes += 1 << 20 {
		need := &OutgrownError{LargestPageBytes: pageBytes, ShardBytes: 4 * pageBytes, bytesPerPage: 600}
		afterBytes := 4 * (pageBytes + entryBytes*fittingWrites(need, limitBytes, 128, writeBytes))
		if afterBytes < limitBytes || afterBytes > limitBytes+limitBytes/15 {
			t.Errorf("a page of %d bytes may come to need %d, and the limit is %d", pageBytes, afterBytes, limitBytes)
		}
	}
}
