package client

// Again returns w as it must be sent after it has ended as r: under the same request id, and in doubt if it ever
// was. It reports whether what stood in its way passes by itself, as a busy shard, a split or a failover do.
func (w Write) Again(r Result) (_ Write, passes bool) {
	if r.Outcome == Unknown || w.RetryOf != (RequestID{}) {
		w.RetryOf = r.ID
	}
	w.ResendOf = r.ID
	switch r.Reason {
	case Overloaded, RateLimited, Conflict, notPrimary:
		return w, true
	case IDTooOld:
		return w, r.Outcome == Refused // The primary may yet recall the ids.
	}
	return w, false
}
