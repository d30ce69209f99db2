package httpwire

import (
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// Annexed is a verify.SignedStatement with its verify.Annex.
type Annexed struct{ Statement, Annex []byte }

// Walk implements codec.Walker.
func (a *Annexed) Walk(c *codec.C) {
	c.Version(Version)
	c.Bytes(&a.Statement)
	c.Bytes(&a.Annex)
}

// StatementJSON is a statement as the node claims it. Only Statement shows it.
type StatementJSON struct {
	Epoch          uint64    `json:"epoch"`
	Time           time.Time `json:"time"`
	Beat           uint64    `json:"beat"`
	JudgedFromBeat uint64    `json:"judged_from_beat"`
	OldestID       uint64    `json:"oldest_id_epoch"`
	WindowStart    uint64    `json:"window_start"`
	Expired        uint64    `json:"expired_before"`
	Statement      []byte    `json:"statement"`
}

// StatementOf returns s, whose signed form is given, as JSON has it.
func StatementOf(s *verify.Statement, signed []byte) StatementJSON {
	return StatementJSON{s.Epoch, s.Time, s.Beat, s.JudgedFromBeat, s.OldestID, s.WindowStart, s.Expired, signed}
}

// AnnexJSON is a StatementJSON with its annex, of which it spells out the clocks' steps.
type AnnexJSON struct {
	StatementJSON
	StepsFrom uint64          `json:"steps_from"`
	Steps     []ClockStepJSON `json:"steps"`
	Annex     []byte          `json:"annex"`
}

// ClockStepJSON is a verify.ClockStep. TookMillis is nil if no timer ran.
type ClockStepJSON struct {
	Epoch      uint64    `json:"epoch"`
	Before     time.Time `json:"before"`
	After      time.Time `json:"after"`
	TookMillis *int64    `json:"took_ms,omitempty"`
}

// AnnexOf returns s and a, whose encodings are given, as JSON has them.
func AnnexOf(s *verify.Statement, a *verify.Annex, signed, annex []byte) AnnexJSON {
	out := AnnexJSON{StatementJSON: StatementOf(s, signed), StepsFrom: a.StepsFrom, Steps: make([]ClockStepJSON, len(a.Steps)), Annex: annex}
	for i, step := range a.Steps {
		if out.Steps[i] = (ClockStepJSON{Epoch: step.Epoch, Before: step.Before, After: step.After}); step.Timed {
			out.Steps[i].TookMillis = new(step.Took.Milliseconds())
		}
	}
	return out
}
