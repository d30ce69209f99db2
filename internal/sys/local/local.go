// Package local lets several packages keep private state in one shared object, much as threads keep
// thread-local storage. The state lasts as long as the object, and only the package that has its [Key] can reach it.
package local

// Values is a field of the shared object. The zero value is empty. It is not safe for concurrent use.
type Values struct{ list []any }

// A Key names one T in every Values.
type Key[T any] struct{ index int }

var keyCount int

// NewKey returns a key that differs from all others. It may be called only to initialize a package's variable.
func NewKey[T any]() Key[T] {
	keyCount++
	return Key[T]{keyCount - 1}
}

// In returns the key's value, which is a zero T at first.
func (k Key[T]) In(v *Values) *T {
	if v.list == nil {
		v.list = make([]any, keyCount)
	}
	value, ok := v.list[k.index].(*T)
	if !ok {
		value = new(T)
		v.list[k.index] = value
	}
	return value
}
