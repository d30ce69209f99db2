package release

import "testing"

func greeting(oldest, newest, format Format) Greeting {
	return Greeting{Program: Program{"v", oldest, newest}, Format: format}
}

func TestWhoFits(t *testing.T) {
	for name, c := range map[string]struct {
		a, b Greeting
		want bool
	}{
		"the next release":                {greeting(4, 4, 4), greeting(4, 5, 4), true},
		"one has yet to hear of finalize": {greeting(4, 5, 5), greeting(4, 5, 4), true},
		"one missed the upgrade":          {greeting(4, 5, 5), greeting(4, 4, 4), false},
		"a finalize was skipped":          {greeting(5, 6, 4), greeting(4, 5, 4), false},
		"both wait to convert":            {greeting(4, 4, 3), greeting(4, 4, 1), true},
		"one is upgraded alone":           {greeting(4, 4, 3), Ungreeting, false},
	} {
		if got, back := c.a.Fits(c.b), c.b.Fits(c.a); got != c.want || back != c.want {
			t.Errorf("%s: got %v and %v, want %v", name, got, back, c.want)
		}
	}
}

func TestALaterReleasesGreetingIsRead(t *testing.T) {
	got, err := ParseGreeting([]byte(`{"release":"v","oldest_format":4,"newest_format":5,"format":4,"later":[1]}`))
	if want := greeting(4, 5, 4); got != want || err != nil {
		t.Errorf("got %#v, %v, want %#v", got, err, want)
	}
}

func FuzzParseGreeting(f *testing.F) {
	f.Add(greeting(4, 5, 4).Bytes())
	f.Add(greeting(5, 4, 6).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		g, err := ParseGreeting(data)
		if err != nil {
			return
		}
		if again, err := ParseGreeting(g.Bytes()); err == nil && again != g || !g.Fits(g) {
			t.Errorf("%#v came back as %#v, or does not fit itself", g, again)
		}
	})
}
