package httpwire

// StepsBack lists the epochs whose roots are dated before the one before them. Nobody signs it.
type StepsBack struct {
	Epochs []uint64 `json:"epochs"`
}
