package objects

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
	"github.com/shardroot/shardroot/verify"
)

var (
	sealerKey   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	left, right = wire.KeyRange{Hi: []byte("m")}, wire.KeyRange{Lo: []byte("m")}
)

// A site is a store with made-up objects. It has the opening key, and the roots and a charter for 1,000 epochs.
type site struct {
	bucket.Store
	t      *testing.T
	key    *verify.RegistryKey
	ranges map[wire.Peer]wire.KeyRange

	mu sync.Mutex
	// onList and onOpen, unless nil, come before each request. The first may change its result.
	onList func(folder string, entries []bucket.Entry) ([]bucket.Entry, error)
	onOpen func(name string)
}

func newSite(t *testing.T, ranges ...wire.KeyRange) *site {
	setup := committest.New(t, committest.Small())
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{sealerKey.Public().(ed25519.PublicKey)})
	s := &site{Store: bucket.NewFolder(vfs.NewMem(), "bucket"), t: t, key: key, ranges: map[wire.Peer]wire.KeyRange{}}
	s.must(err)
	for i, keys := range ranges {
		s.ranges[wire.Archive(i+1)] = keys
	}
	s.furnish()
	return s
}

func (s *site) furnish() {
	s.put(KeyPrefix(s.key.ID()), ManifestLabel)
	for shard := range uint32(s.key.Params().Shards()) {
		s.put(KeyPrefix(s.key.ID()), SliceLabel(shard))
	}
	s.put(RootsPrefix(s.key.ID()), BlockLabel(wire.Epochs{End: 1000}))
	s.charter(1, 1000, 0)
}

func (s *site) List(ctx context.Context, folder string) ([]bucket.Entry, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	entries, err := s.Store.List(ctx, folder)
	if s.onList != nil && err == nil {
		return s.onList(folder, entries)
	}
	return entries, err
}

func (s *site) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.onOpen != nil {
		s.onOpen(name)
	}
	return s.Store.Open(ctx, name)
}

func (s *site) must(err error) {
	if err != nil {
		s.t.Helper()
		s.t.Fatal(err)
	}
}

func (s *site) put(folder, label string) {
	s.must(s.Put(s.t.Context(), folder+"/"+Named(label, nil), bytes.NewReader(nil)))
}

func (s *site) shelf(archive int) *Shelf {
	return NewShelf(nil, s, LastLog(s.key), wire.Archive(archive))
}

func (s *site) signed(epoch uint64, revocations int) *wire.SignedCharter {
	charter := &wire.Charter{RegistryKey: s.key.Bytes(), Revoked: make([]wire.Revocation, revocations)}
	signed := &wire.SignedCharter{Epoch: epoch, Text: codec.Append(nil, charter)}
	s.must(signed.Sign(charter, sealerKey))
	return signed
}

func (s *site) charter(archive int, epoch uint64, revocations int) {
	s.must(s.shelf(archive).PutCharter(s.t.Context(), s.signed(epoch, revocations)))
}

// run stores one with a segment for each epoch from first to last.
func (s *site) run(archive int, first, last uint64) *Run {
	r := s.shelf(archive).Run(RunName(first, 1))
	s.extend(r, first, last)
	return r
}

func (s *site) extend(r *Run, first, last uint64) {
	for epoch := first; epoch <= last; epoch++ {
		s.segment(r, epoch, epoch)
	}
}

func (s *site) segment(r *Run, first, last uint64) {
	b, keys := r.BuildAtHome(s.t.Context(), nil), s.ranges[r.ID().Archive]
	for epoch := first; epoch <= last; epoch++ {
		s.must(b.Begin(epoch, []byte("root"), Table{{Lo: keys.Lo, Hi: keys.Hi}}))
	}
	s.must(b.Flush())
}

// lose deletes the objects in a folder whose names begin with some text.
func (s *site) lose(folder, start string) {
	entries, err := s.Store.List(s.t.Context(), folder)
	s.must(err)
	for _, e := range entries {
		if strings.HasPrefix(e.Name, start) {
			s.must(s.Delete(s.t.Context(), folder+"/"+e.Name))
		}
	}
}

func (s *site) loseEpoch(r *Run, epoch uint64) { s.lose(r.path(segmentsFolder), epochLabel(epoch)) }

func (s *site) query() Query { return Query{Key: s.key, Ranges: s.ranges} }

// finds checks the two ends, whether the ranges are told or have to be read.
func (s *site) finds(end, recordsEnd uint64) (f *Findings) {
	s.t.Helper()
	for _, q := range []Query{s.query(), {Key: s.key}} {
		var err error
		f, err = Survey(s.t.Context(), s, q)
		if s.must(err); f.End != end || f.RecordsEnd != recordsEnd {
			s.t.Fatalf("got the ends %d and %d (%v), want %d and %d", f.End, f.RecordsEnd, f.Lack(), end, recordsEnd)
		}
	}
	return f
}

func TestAnEpochIsWholeOnlyWithAllThatARecoveryNeeds(t *testing.T) {
	s := newSite(t, left, right)
	s.run(1, 0, 20)
	s.finds(0, 0)
	behind := s.run(2, 0, 10)
	s.run(1, 15, 30)
	if f := s.finds(11, 11); len(f.Sources) != 2 || len(f.Beyond) != 2 || f.Beyond[0].End != 31 || f.Beyond[0].Fault != nil {
		t.Errorf("got the sources %v, and %v beyond", f.Sources, f.Beyond)
	}
	s.extend(behind, 11, 120)
	s.run(1, 25, 120)
	s.finds(121, 121)

	s.lose(s.shelf(1).prefix+"/"+registryFolder, "")
	s.finds(0, 121)
	s.charter(2, 10, 0)
	if f := s.finds(101, 121); len(f.CharterFaults) != 1 {
		t.Errorf("got %v, want that the first archive has no charter", f.CharterFaults)
	}
	s.charter(1, 120, 0)

	s.lose(RootsPrefix(s.key.ID()), "")
	s.finds(121, 121) // The segments have the roots.
	s.loseEpoch(s.shelf(1).Run(RunName(0, 1)), 7)
	s.loseEpoch(behind, 7)
	s.run(2, 100, 120)
	s.finds(7, 121)
	q := s.query()
	q.RootsGone = wire.EpochSet{{First: 7, End: 8}}
	if f, err := Survey(t.Context(), s, q); err != nil || f.End != 121 {
		t.Errorf("without a root that the sealers lack too: got %+v, %v", f, err)
	}

	s.lose(KeyPrefix(s.key.ID()), SliceLabel(3))
	s.finds(0, 121)
}

func TestALostObjectIsToldFromALagWhateverOtherRangesHave(t *testing.T) {
	s := newSite(t, left, right)
	s.run(2, 0, 60)
	broken := s.run(1, 0, 60)
	s.loseEpoch(broken, 19)
	f := s.finds(19, 19)
	if i := slices.IndexFunc(f.Beyond, func(b Surplus) bool { return b.Fault != nil }); i < 0 || f.Beyond[i].Run != broken.ID() || f.Beyond[i].BrokenAt != 19 {
		t.Errorf("got %+v beyond", f.Beyond)
	}
}

func TestAnEarlierRunMayGoOnForLonger(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	live, shelf := s.run(1, 0, 8), s.shelf(1)
	s.run(1, 5, 10)
	for _, last := range []uint64{9, 10, 11, 12} {
		s.extend(live, last, last)
		if f, err := shelf.Survey(t.Context(), s.query()); err != nil || f.End != max(last, 10)+1 {
			t.Errorf("at epoch %d: got %+v, %v", last, f, err)
		}
		s.finds(max(last, 10)+1, max(last, 10)+1)
	}
}

func TestAFailedRequestGivesNoLesserFindings(t *testing.T) {
	s := newSite(t, left, right)
	s.run(1, 0, 20)
	s.run(1, 15, 30)
	s.run(2, 0, 18)
	for passes := 0; ; passes++ {
		n := 0
		s.onList = func(_ string, entries []bucket.Entry) ([]bucket.Entry, error) {
			if n++; n == passes+1 {
				return nil, bucket.ErrSilent
			}
			return entries, nil
		}
		if f, err := Survey(t.Context(), s, Query{Key: s.key}); n <= passes {
			break
		} else if !errors.Is(err, bucket.ErrSilent) {
			t.Errorf("with a failure of listing %d: got %+v, %v", passes, f, err)
		}
	}
}

func TestSegmentsThatAreJoinedDuringAListingAreNoHole(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	s.run(1, 0, 30)
	s.onList = func(folder string, entries []bucket.Entry) ([]bucket.Entry, error) {
		if path.Base(folder) == segmentsFolder {
			s.onList = nil
			entries = slices.DeleteFunc(entries, func(e bucket.Entry) bool { return strings.HasPrefix(e.Name, epochLabel(20)) })
		}
		return entries, nil
	}
	s.finds(31, 31)
}

func TestARepeatedSurveyFollowsJoinsAndNoticesAnEmptiedPlace(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	r, shelf := s.run(1, 0, 20), s.shelf(1)
	ends := func(want uint64) {
		t.Helper()
		if f, err := shelf.Survey(t.Context(), s.query()); err != nil || f.End != want {
			t.Fatalf("got %+v and %v, want the end %d", f, err, want)
		}
	}
	ends(21)
	s.lose(r.path(segmentsFolder), "")
	s.segment(r, 0, 25)
	ends(26)
	s.extend(r, 26, 27)
	ends(28)
	s.loseEpoch(r, 27)
	ends(27)
	s.loseEpoch(r, 0)
	s.extend(r, 27, 28)
	ends(0)
}

// The server makes up the segments of a month, in pages as large as S3's.
func TestASurveyOfAMonthListsOnlyTheNewestRuns(t *testing.T) {
	const month, runs, pageKeys = 30 * 43_200, 100, 1000
	s, server, all := newSite(t, left, right), buckettest.InMemory(t), map[string]wire.Epochs{}
	s.Store = server.Store(t, "")
	s.furnish()
	s.charter(1, month, 0)
	for archive := 1; archive <= 2; archive++ {
		for first := uint64(0); first < month; first += month / runs {
			all[s.run(archive, first, first).path(segmentsFolder)+"/"] = wire.Epochs{First: first, End: min(month, first+month/runs+10)}
		}
	}
	var pages atomic.Int64
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		prefix := r.URL.Query().Get("prefix")
		epochs, ok := all[prefix]
		if path.Base(prefix) == partsFolder {
			t.Error("the parts are listed")
		}
		if strings.Contains(r.URL.Path, segmentsFolder) {
			return
		} else if !ok {
			next.ServeHTTP(w, r)
			return
		}
		pages.Add(1)
		from, _ := strconv.ParseUint(cmp.Or(r.URL.Query().Get("continuation-token"), path.Base(r.URL.Query().Get("start-after"))), 10, 64)
		from = max(from, epochs.First)
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", from+pageKeys < epochs.End, from+pageKeys)
		for epoch := from; epoch < min(epochs.End, from+pageKeys); epoch++ {
			fmt.Fprintf(w, "<Contents><Key>%s%s</Key></Contents>", prefix, path.Base(name{first: epoch, last: epoch}.String()))
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})
	store, err := bucket.NewS3(server.Place(""), nil)
	s.must(err)
	shelf, q := NewShelf(nil, store, LastLog(s.key), wire.Archive(1)), s.query()
	q.RootsGone = wire.EpochSet{{End: month}}
	for _, most := range []int64{2 * (runs + month/runs/pageKeys), 2} {
		if f, err := shelf.Survey(t.Context(), q); err != nil {
			t.Fatal(err)
		} else if f.End != month || pages.Load() > most {
			t.Errorf("got the end %d after %d pages of segments, want at most %d", f.End, pages.Load(), most)
		}
		pages.Store(0)
	}
}

func TestACharterThatIsReplacedMeanwhileIsNotMissing(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	for replacements := range uint64(4) {
		last := 2000 + 10*replacements
		s.charter(1, last, 0)
		s.onOpen = func(string) {
			s.onOpen = nil
			for i := range replacements {
				s.charter(1, last+1+i, 0)
			}
		}
		if got, err := s.shelf(1).Charter(t.Context(), s.key); err != nil || got.Epoch < last {
			t.Errorf("after %d replacements: got %v, %v", replacements, got, err)
		}
		if all, _ := s.shelf(1).charters(t.Context()); len(all) != keptCharters {
			t.Errorf("got the charters %q", all)
		}
	}
}

func TestTheCharterThatWasStoredLastIsTheOneThatIsRead(t *testing.T) {
	s := newSite(t, wire.KeyRange{})
	for revocations := range 8 {
		s.charter(1, 1000, revocations)
		if got, err := s.shelf(1).Charter(t.Context(), s.key); err != nil || !bytes.Equal(got.Text, s.signed(0, revocations).Text) {
			t.Errorf("of %d charters of one epoch, got another than the last, and %v", revocations+1, err)
		}
	}
	if err := s.shelf(1).PutCharter(t.Context(), s.signed(999, 0)); err == nil {
		t.Error("one of an earlier epoch has passed for the newest")
	}
	if got, err := s.shelf(1).Charter(t.Context(), s.key); err != nil || got.Epoch != 1000 {
		t.Errorf("got %v and %v after that", got, err)
	}
}
