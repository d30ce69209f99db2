package httpwire

// StepsBack lists the epochs up to Through whose roots are dated before the one before them.
type StepsBack struct {
	Through uint64   `json:"through"`
	Epochs  []uint64 `json:"epochs"`
	// Signatures are by the index of their sealers.
	Signatures map[uint8][]byte `json:"signatures"`
}
