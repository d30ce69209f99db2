package watchlog

import (
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
)

// This file keeps in the log what a reader needs to find a gap, so that it goes wherever the state goes.

// A feed has what an Offer has of the same names. It is zero until a run has made an offer, or has written a copy itself.
type feed struct {
	name                       string
	changedEnd, unconfirmedEnd uint64
	into                       string // the Confirmer.Target of that copy
	// Release 17d23150 wrote none of the rest.
	leapEnd, beginEnd uint64
	mark              string
	afterFiles        bool
}

func (f *feed) Walk(c *codec.C) {
	c.String(&f.name)
	codec.Uint(c, &f.changedEnd)
	codec.Uint(c, &f.unconfirmedEnd)
	if c.String(&f.into); c.Decoding() && c.Left() == 0 {
		return
	}
	codec.Uint(c, &f.leapEnd)
	codec.Uint(c, &f.beginEnd)
	c.String(&f.mark)
	c.Bool(&f.afterFiles)
}

// after returns the feed once the state has passed some steps, and a reader has confirmed a mark, which may be zero.
// Whoever confirms has found no gap at its start, so that settles the earlier runs' changes too.
func (f feed) after(steps []Step, confirmed *mark) feed {
	if f.name == "" {
		return f
	}
	leapEnd := f.leapEnd
	for _, step := range steps {
		end := step.To.Epoch + 1
		if step.Changes > 0 {
			f.changedEnd, f.unconfirmedEnd = end, end
		}
		if step.To.Epoch > step.From.Signed.Epoch+1 {
			f.leapEnd = end
		}
	}
	// Steps of one epoch without changes leave the feed as it is, so they cost no entry.
	if confirmed.end > 0 && confirmed.end >= f.unconfirmedEnd && (f.unconfirmedEnd > 0 || f.mark == "" || f.leapEnd > leapEnd) {
		if f.unconfirmedEnd = 0; confirmed.target != (targetID{}) {
			f.mark = string(codec.Append(nil, confirmed))
		}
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
