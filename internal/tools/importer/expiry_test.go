package importer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// A timetable is a registry whose seals come at set times.
type timetable struct {
	times    []time.Time
	interims wire.Interims
	lags     bool // its first root is the oldest that will do
	lies     bool // it calls each id that is sent again expired
}

func (r *timetable) epoch() (epoch uint64) {
	for !r.times[epoch+1].After(time.Now()) {
		epoch++
	}
	return epoch
}

func (r *timetable) oldestID() uint64 {
	return r.interims.Back(r.epoch(), (&wire.Settings{EpochInterval: 2 * time.Second}).IDSeals())
}

func (r *timetable) RootFrom(_ context.Context, epoch uint64) (*verify.SignedRoot, error) {
	if time.Sleep(time.Until(r.times[epoch])); !r.lags {
		epoch = r.epoch()
	}
	r.lags = false
	return &verify.SignedRoot{Header: verify.Header{Epoch: epoch, Time: r.times[epoch]}}, nil
}

func (r *timetable) Write(_ context.Context, writes ...client.Write) ([]client.Result, error) {
	if epoch := writes[0].RetryOf.Epoch; epoch > 0 && (r.lies || epoch < r.oldestID()) {
		return []client.Result{{Reason: client.IDTooOld}}, nil
	}
	time.Sleep(time.Until(r.times[r.epoch()+1]))
	return []client.Result{{Outcome: client.Refused, Reason: client.ConditionFailed, Epoch: r.epoch()}}, nil
}

func TestTheWaitForExpiryOutlastsEveryEarlierID(t *testing.T) {
	for name, test := range map[string]struct {
		timetable
		gapsMillis []time.Duration // before each seal, over and over; negative before an interim one
	}{
		"steady seals":             {gapsMillis: []time.Duration{2000}},
		"interim seals":            {gapsMillis: []time.Duration{2000, 2000, 2000, -400, 1600}},
		"late seals":               {gapsMillis: []time.Duration{3000}},
		"a node that lags":         {timetable{lags: true}, []time.Duration{2000}},
		"a liar and pauses":        {timetable{lies: true}, []time.Duration{2000, 2000, 20_000}},
		"a liar and interim seals": {timetable{lies: true}, []time.Duration{2000, 2000, 2000, -400, 1600}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := &test.timetable
			r.times = []time.Time{time.Now()}
			for i := range 400 {
				gap := test.gapsMillis[i%len(test.gapsMillis)] * time.Millisecond
				if r.times = append(r.times, r.times[i].Add(gap.Abs())); gap < 0 {
					r.interims = append(r.interims, uint64(i+1))
				}
			}
			time.Sleep(time.Minute)
			signedAt := r.epoch()
			if err := AwaitExpiry(t.Context(), r, []byte("k")); err != nil || r.oldestID() <= signedAt {
				t.Errorf("%s: got %v while ids from epoch %d are good, want those of %d expired", name, err, r.oldestID(), signedAt)
			}
		})
	}
}
