package space

import "testing"

func TestAnOutgrownNodeSaysSoAgainWhileItsNeedGrows(t *testing.T) {
	need := func(bytes int64) *OutgrownError { return &OutgrownError{ShardBytes: bytes} }
	for _, c := range []struct {
		told, now *OutgrownError
		want      bool
	}{
		{nil, nil, false},
		{nil, need(1000), true},
		{need(1000), need(1010), false},
		{need(1000), need(1030), true},
		{need(1000), nil, true},
	} {
		if got := isNews(c.told, c.now); got != c.want {
			t.Errorf("%#v after %#v: got %v, want %v", c.now, c.told, got, c.want)
		}
	}
}
