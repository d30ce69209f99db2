package history

import "fmt"

// maxViolationsKept bounds the violations of one kind that a Report describes.
const maxViolationsKept = 10

// A Kind is a way of breaking the promises.
type Kind string

// The kinds of violation.
const (
	Unproven        Kind = "unproven"         // an acknowledged write had no proof at its epoch
	OneCopy         Kind = "one_copy"         // fewer than two replicas showed a write
	LostWrite       Kind = "lost_write"       // a proof at a write's epoch showed something else
	RefusedAppeared Kind = "refused_appeared" // a refused write was applied
	AppliedTwice    Kind = "applied_twice"    // one request id had two outcomes
	Order           Kind = "order"            // no order of a key's writes explains the answers
	Torn            Kind = "torn"             // an epoch showed a part of a transaction
	WrongHistory    Kind = "wrong_history"    // a key's versions differed from its writes or proofs
	Fork            Kind = "fork"             // an epoch had two roots, or the root log went back
	Misdated        Kind = "misdated"         // a root did not have the time at which it was sealed
	Gap             Kind = "gap"              // an epoch had no root
	WrongSum        Kind = "wrong_sum"        // commitments or records did not add up
	Guessed         Kind = "guessed"          // a shard without a quorum moved, or did not refuse
	BadProof        Kind = "bad_proof"        // an answer did not verify, or was for another epoch
	NoProgress      Kind = "no_progress"      // a healthy registry did not do its work
	LateRoot        Kind = "late_root"        // roots paused where service is promised
	RefusedWrite    Kind = "refused_write"    // a write was refused or left in doubt there
	RefusedRead     Kind = "refused_read"     // a read inside the window was refused there, or called outside it anywhere
	Unarchived      Kind = "unarchived"       // an archive did not catch up, or did not prove an epoch that it keeps
)

// A Violation is one broken promise.
type Violation struct {
	Kind   Kind   `json:"kind"`
	Detail string `json:"detail"`
}

// Outcomes counts how writes or transactions ended.
type Outcomes struct {
	Sealed           int `json:"sealed"`
	Superseded       int `json:"superseded"`
	ConditionsFailed int `json:"conditions_failed"`
	Refused          int `json:"refused"` // for any other reason
	Unknown          int `json:"unknown"`
	Retries          int `json:"retries"`

	MaxAckMs int64 `json:"max_ack_ms"` // from the first attempt
}

// A Report says what a check covered and found.
type Report struct {
	Violations int         `json:"violations"`
	Found      []Violation `json:"found,omitempty"` // the first few of each kind

	Outcomes     // of plain writes
	Transactions struct {
		Outcomes
		Sums int `json:"sums"` // epochs in which all the accounts were added up
	} `json:"transactions"`

	Keys            int `json:"keys"`
	Proofs          int `json:"proofs"`
	Versions        int `json:"versions,omitempty"`
	ReadsRefused    int `json:"reads_refused"`
	Epochs          int `json:"epochs"`
	Audits          int `json:"audits"`
	ShardsRecounted int `json:"shards_recounted"`

	MaxRootGapMs int64 `json:"max_root_gap_ms"` // by the sealers' clocks
	ServiceMs    int64 `json:"service_ms"`      // for how long service was demanded
	JudgedMs     int64 `json:"judged_ms"`       // of that, with no stall near
	Stalls       int   `json:"stalls"`          // of the machine, near each of which it was not judged

	kinds map[Kind]int
}

func (r *Report) violatef(kind Kind, format string, args ...any) {
	if r.kinds == nil {
		r.kinds = map[Kind]int{}
	}
	r.Violations++
	if r.kinds[kind]++; r.kinds[kind] <= maxViolationsKept {
		r.Found = append(r.Found, Violation{kind, fmt.Sprintf(format, args...)})
	}
}
