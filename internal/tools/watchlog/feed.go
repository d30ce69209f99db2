package watchlog

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
)

// This file keeps in the log what a reader needs to find a gap, so that it goes wherever the state goes.

// A feed has what an Offer has of the same names. It is zero until a run has made an offer, or has written a copy itself.
type feed struct {
	name                       string
	changedEnd, unconfirmedEnd uint64
	into                       string // the Confirmer.Target of that copy
}

func (f *feed) Walk(c *codec.C) {
	c.String(&f.name)
	codec.Uint(c, &f.changedEnd)
	codec.Uint(c, &f.unconfirmedEnd)
	c.String(&f.into)
}

// after returns the feed once the state has passed some steps, and those to the epochs before confirmedEnd are confirmed.
// Whoever confirms has found no gap at its start, so that settles the earlier runs' changes too.
func (f feed) after(steps []Step, confirmedEnd uint64) feed {
	for _, step := range slices.Backward(steps) {
		if step.Changes > 0 && f.name != "" {
			f.changedEnd, f.unconfirmedEnd = step.To.Epoch+1, step.To.Epoch+1
			break
		}
	}
	if confirmedEnd >= f.unconfirmedEnd {
		f.unconfirmedEnd = 0
	}
	return f
}

// setFeed records f between two steps. It does not save it.
func (l *Log) setFeed(f feed) error {
	if f == l.feed {
		return nil
	} else if l.end != l.recorded {
		panic("watchlog: a feed is recorded amid the parts of a step")
	}
	err := l.append(&entry{kind: kindFeed, feed: f})
	l.feed, l.recorded = f, l.end
	return err
}

// fresh is newLog for the log's state and its feed.
func (l *Log) fresh() (data []byte, stateBytes int) {
	if data, stateBytes = newLog(l.state); l.feed != (feed{}) {
		data = frame.Append(data, &entry{kind: kindFeed, feed: l.feed})
	}
	return data, stateBytes
}
