package httpwire

import "slices"

// OmitKeys shortens an appeal, whose parts all list the same keys, by emptying those of all but the first.
func (m *Writes) OmitKeys() {
	for i := 1; i < len(m.Parts); i++ {
		ops := slices.Clone(m.Parts[i].Ops)
		for k := range ops {
			ops[k].Key = nil
		}
		m.Parts[i].Ops = ops
	}
}

// RestoreKeys reverses OmitKeys, without copying a key.
func (m *Writes) RestoreKeys() {
	if len(m.Parts) == 0 || m.Parts[0].Validate() != nil {
		return
	}
	first := m.Parts[0].Ops
	for _, part := range m.Parts[1:] {
		for k := range min(len(first), len(part.Ops)) {
			if len(part.Ops[k].Key) == 0 {
				part.Ops[k].Key = first[k].Key
			}
		}
	}
}
