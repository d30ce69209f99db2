// Package protocol is a randomized model of transactions (T1 to T9) and of history (H1, H2).
//
// It has three replicas for each shard, batches, attestations, a leader's pool, a ledger,
// and clients that retry. Messages are lost, late and repeated. Replicas crash, lose their
// disks and are repaired, primaries change, shards split, and one replica of a shard may lie.
// A commitment is a sum of page hashes modulo 2^64, which adds as the real one does.
//
// batches.go, replicas.go and sealers.go are the protocol, and world.go runs it. oracle.go knows nothing of it, and judges every root.
package protocol

// A Flaw weakens one rule.
type Flaw string

// The flaws.
const (
	None             Flaw = ""
	NoApplyTest      Flaw = "T6: the ledger skips an unfit cut, but keeps its partners' offers"
	NoNeeds          Flaw = "T5: an offer is taken without the earlier one on its page"
	OnePass          Flaw = "T5: the leader drops transactions in one pass, not to a fixed point"
	CountShards      Flaw = "T5: the leader counts the shards that the client named, not operations"
	NoKeyConflicts   Flaw = "T3: offers may share a key"
	NoCheckConflicts Flaw = "T3: a key that is only checked conflicts with nothing"
	OverPlain        Flaw = "T3: an offer may overwrite a plain write of its cut"
	LateOffers       Flaw = "T4: an offer stays good after its epoch"
	EarlyOffers      Flaw = "T4: an offer is good before its epoch"
	KeepsPages       Flaw = "T7: a commit batch keeps the pages that its offers had cut"
	StandingOffers   Flaw = "T4: an offer is added to a later batch than its own"
	UnattestedOffers Flaw = "T4: backups do not attest the list of offers"
	AttestCommit     Flaw = "T7: a backup attests a commit batch that the sealers did not make"
	ForgetTaken      Flaw = "T8: taken transactions are not in the table of ids"
	ForgetFailed     Flaw = "T8: a failed condition is not in the table of ids"
	ChildForgets     Flaw = "T8: the upper half of a split does not inherit those ids"
	TrustReplay      Flaw = "T8: backups do not look parts up in the table of ids"
	RefuseOffered    Flaw = "T9: a primary refuses a part before the notice of its epoch"
	ArrivalOrder     Flaw = "T2: primaries order parts by arrival"
	StampPlain       Flaw = "H2: a plain batch stamps versions with the judged epoch plus one"
)

// Flaws has all but None.
var Flaws = []Flaw{NoApplyTest, NoNeeds, OnePass, CountShards, NoKeyConflicts, NoCheckConflicts, OverPlain, LateOffers, EarlyOffers, KeepsPages,
	StandingOffers, UnattestedOffers, AttestCommit, ForgetTaken, ForgetFailed, ChildForgets, TrustReplay, RefuseOffered, ArrivalOrder, StampPlain}
