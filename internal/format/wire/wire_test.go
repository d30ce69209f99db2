package wire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bn254"
)

// fill gives every field under v a value other than zero.
func fill(v reflect.Value) {
	if p, ok := v.Addr().Interface().(*bn254.G1Affine); ok {
		_, _, *p, _ = bn254.Generators()
		return
	} else if set, ok := v.Addr().Interface().(*EpochSet); ok {
		*set = EpochSet{{1, 2}, {3, 4}}
		return
	} else if sheds, ok := v.Addr().Interface().(*Sheds); ok {
		*sheds = Sheds{{Queue: 0, Share: 2}, {Queue: Queues - 1, Share: ShedParts - 1, Salt: SaltLimit - 1}}
		return
	} else if unit, ok := v.Addr().Interface().(*Unit); ok {
		var m Commitment
		fill(reflect.ValueOf(&m).Elem())
		*unit = UnitOf(m)
		return
	} else if op, ok := v.Addr().Interface().(*Op); ok {
		defer func() { op.Withheld = nil }() // It has that or a value.
	}
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(uint64(IfValueHash))
	case reflect.Int, reflect.Int64:
		v.SetInt(300)
	case reflect.String:
		v.SetString("text")
	case reflect.Interface:
		v.Set(reflect.ValueOf(&Hello{Boot: 1}))
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i))
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() {
				fill(field)
			}
		}
	default:
		panic("wire: a message has a field of kind " + v.Kind().String())
	}
}

func samples() (all []Message) {
	for _, t := range typeOf {
		v := reflect.New(t)
		fill(v.Elem())
		all = append(all, v.Interface().(Message))
	}
	return all
}

func TestEveryFieldOfEveryMessageSurvivesEncoding(t *testing.T) {
	for _, want := range samples() {
		if got, err := Decode(Append(nil, want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%T: got %+v (%v), want %+v", want, got, err, want)
		}
	}
}

func TestNoCopiedMessageRefersToItsBuffer(t *testing.T) {
	for _, want := range samples() {
		buffer := Append(nil, want)
		got, err := DecodeCopy(buffer)
		if clear(buffer); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%T: got %+v (%v), want %+v", want, got, err, want)
		}
	}
}

func TestWritesHashTogetherAsTheyDoAlone(t *testing.T) {
	var writes []*Write
	var want [][2]Hash
	for i := range 2*hashedAtOnce + 3 {
		w := &Write{
			ID: RequestID{Epoch: uint64(i)}, Key: bytes.Repeat([]byte{1}, 1+i*i%MaxKeyBytes), Value: bytes.Repeat([]byte{byte(i)}, i%300),
			ValueHash: Hash{byte(i)}, Delete: i%5 == 0, Condition: Condition(i % 3),
		}
		writes, want = append(writes, w), append(want, [2]Hash{w.ValueSum(), w.Digest()})
	}
	HashWrites(writes)
	for i, w := range writes {
		if got := [2]Hash{w.valueSum, w.digest}; got != want[i] || !w.hashed {
			t.Errorf("write %d: got %x, want %x", i, got, want[i])
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		f.Add(Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Decode(data); err == nil && !bytes.Equal(Append(nil, m), data) {
			t.Errorf("%x is a second encoding of %+v", data, m)
		}
	})
}

func TestTheDigestCoversEveryFieldOfAWrite(t *testing.T) {
	for name, change := range map[string]func(*Write){
		"epoch":     func(w *Write) { w.ID.Epoch++ },
		"nonce":     func(w *Write) { w.ID.Nonce[15]++ },
		"boundary":  func(w *Write) { w.Key, w.Value = []byte("ke"), []byte("yvalue") },
		"value":     func(w *Write) { w.Value = []byte("valuf") },
		"hash":      func(w *Write) { w.ValueHash[0]++ },
		"delete":    func(w *Write) { w.Delete = true },
		"condition": func(w *Write) { w.Condition = IfAbsent },
	} {
		w := Write{Key: []byte("key"), Value: []byte("value"), Condition: IfValueHash}
		before := w.Digest()
		if change(&w); w.Digest() == before {
			t.Errorf("a changed %s went unnoticed", name)
		}
	}
}
