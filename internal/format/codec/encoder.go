package codec

// An Encoder is the memory that Append allocates, for a caller that keeps it.
type Encoder struct{ c C }

// Append is the function of that name.
func (e *Encoder) Append(dst []byte, w Walker) []byte {
	e.c = C{buf: dst}
	w.Walk(&e.c)
	dst, e.c = e.c.buf, C{}
	return dst
}
