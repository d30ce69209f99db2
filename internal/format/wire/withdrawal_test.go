package wire

import "testing"

func TestAWithdrawalNamesOnlyWhatItTakesBack(t *testing.T) {
	w := Write{ID: RequestID{7, [16]byte{1}}, Key: []byte("a"), Value: []byte("1"), Condition: IfValueHash, ValueHash: Hash{2}}
	x := Txn{ID: w.ID, Ops: []Op{{Key: []byte("a"), Kind: OpCheck, Condition: IfAbsent}, {Key: []byte("bb"), Value: []byte("2")}}}
	for of, good := range map[Fingerprint]Write{w.Fingerprint(): w.Withdrawal(), x.Fingerprint(): x.Withdrawal(w.Key)} {
		if digest, err := good.Digest(), good.Validate(); err != nil || good.Fingerprint() != of || Fingerprint(digest[:]) == of {
			t.Errorf("%+v gives %v, lacks the fingerprint of its write, or has its digest too", good, err)
		}
		for name, change := range map[string]func(*Write){
			"an older id":  func(w *Write) { w.ID.Epoch-- },
			"another key":  func(w *Write) { w.Key = []byte("c") },
			"a longer key": func(w *Write) { w.Key = []byte("ab") },
			"a cut value":  func(w *Write) { w.Value = w.Value[:len(w.Value)-1] },
			"a long value": func(w *Write) { w.Value = append(w.Value, 0) },
		} {
			bad := good
			if change(&bad); bad.Validate() == nil {
				t.Errorf("a withdrawal with %s is valid", name)
			}
		}
		if good.AsPart().Validate() == nil {
			t.Error("a withdrawal is valid as a part")
		}
	}
}
