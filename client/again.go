package client

// Again returns w as it must be sent after it has ended as r: under the same request id if that was Unknown, and
// as a new write if it was Refused. It reports whether what stood in its way passes by itself, as a busy shard, a split, a failover or a restart of the sealers do.
func (w Write) Again(r Result) (_ Write, passes bool) {
	if w.RetryOf, w.ResendOf = (RequestID{}), (RequestID{}); r.Outcome != Refused {
		w.RetryOf = r.ID
	}
	switch r.Reason {
	case Overloaded, RateLimited, Conflict, Expired, NoRoot, notPrimary:
		return w, true
	case IDTooOld:
		return w, r.Outcome == Refused
	}
	return w, false
}
