package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

func TestANewLeaderGetsTheReportsSinceTheLastSeal(t *testing.T) {
	var o Outbox
	health, complaint := &wire.Report{HasHealth: true}, &wire.Report{Complaints: make([]wire.Complaint, 1)}
	for i, step := range []struct {
		report *wire.Report // of the node whose number is the step's
		sealed bool
		leader wire.Peer
		want   []wire.Peer
	}{
		1: {report: health},
		2: {report: complaint, leader: 1, want: []wire.Peer{1, 2}},
		3: {report: health, leader: 1, want: []wire.Peer{3}},
		4: {leader: 2, want: []wire.Peer{1, 3}},
		5: {},
		6: {leader: 2, want: []wire.Peer{1, 3}},
		7: {report: health, sealed: true, leader: 3, want: []wire.Peer{7}},
	} {
		if step.report != nil {
			o.Add(wire.Relayed{Node: wire.Peer(i), Report: step.report})
		}
		if step.sealed {
			o.Sealed()
		}
		var got []wire.Peer
		o.Flush(step.leader, time.Duration(i)*interval, func(r *wire.Relay) {
			for _, m := range r.Messages {
				got = append(got, m.Node)
			}
		})
		if !slices.Equal(got, step.want) {
			t.Errorf("step %d: relayed the reports of %v, want %v", i, got, step.want)
		}
	}
}

func TestWhatWaitsForALeaderIsBounded(t *testing.T) {
	var o Outbox
	for range maxQueuedItems + 10 {
		o.Add(wire.Relayed{})
	}
	total, largest := 0, 0
	o.Flush(1, interval, func(r *wire.Relay) { total, largest = total+len(r.Messages), max(largest, len(r.Messages)) })
	if total != maxQueuedItems || largest != maxRelayItems || o.Waits() {
		t.Errorf("relayed %d messages, up to %d at once; want %d and %d", total, largest, maxQueuedItems, maxRelayItems)
	}
}

func TestAnOutboxKeepsToItsMemory(t *testing.T) {
	const reports, attestations = 100, 100
	o := Outbox{MemoryBytes: 10 * attestations * attestationBytes}
	m := wire.Relayed{Report: &wire.Report{Attestations: make([]wire.Attestation, attestations)}}
	var now time.Duration
	flush := func(leader wire.Peer) (sent int) {
		now += interval
		o.Flush(leader, now, func(r *wire.Relay) { sent += len(r.Messages) })
		return sent
	}
	for range reports {
		o.Add(m)
	}
	if sent := flush(1); sent == 0 || sent > 10 {
		t.Errorf("%d reports waited for a leader, in the room for 10", sent)
	}
	for range reports {
		if o.Add(m); flush(1) != 1 {
			t.Fatal("a report was not relayed to the leader")
		}
	}
	if sent := flush(2); sent == 0 || sent > 10 {
		t.Errorf("%d reports were kept for the next leader, in the room for 10", sent)
	}
}
