package pace

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestLevel(t *testing.T) {
	for _, test := range []struct {
		name    string
		demands []int64
		want    int64
	}{
		{"nobody", nil, 1000},
		{"one sender", []int64{5}, 1000},
		{"two loaders", []int64{1000, 600}, 500},
		{"a loader beside a crowd", []int64{10, 2000, 20, 70}, 900},
		{"two loaders beside a crowd", []int64{900, 100, 900, 100}, 400},
		{"room to spare", []int64{100, 100, 100}, 800},
		{"more senders than bytes", slices.Repeat([]int64{2}, 2000), 1},
	} {
		if got := levelOf(1000, test.demands); got != test.want {
			t.Errorf("%s: got %d, want %d", test.name, got, test.want)
		}
	}
}

func fill(a *Account, step int64) {
	for a.TryTake(step) {
	}
}

func TestSendersThatStartAtOnceStayNearTheWindowAndALightOneGetsIn(t *testing.T) {
	c := NewCredit(func() int64 { return 1000 })
	var all []*Account
	for i := range 20 {
		all = append(all, c.Open(fmt.Sprint(i)))
	}
	for _, a := range all[1:] {
		fill(a, 100)
	}
	if got := c.Held(); got != 1500 {
		t.Errorf("they hold %d, want 1500", got)
	}
	if fill(all[0], 10); all[0].Held() != 50 {
		t.Errorf("the light sender holds %d, want its twentieth", all[0].Held())
	}
}

func TestASecondLoaderGetsHalfAndTheFirstAllAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCredit(func() int64 { return 1000 })
		first, second := c.Open("first"), c.Open("second")
		epoch := func(senders ...*Account) {
			first.Return(first.Held())
			second.Return(second.Held())
			for _, a := range senders {
				fill(a, 10)
			}
			time.Sleep(2 * time.Second)
			c.Review(time.Duration(time.Now().UnixNano()))
		}
		epoch(first)
		epoch(first, second)
		if epoch(first, second); first.Held() != 500 || second.Held() != 500 {
			t.Errorf("together they hold %d and %d, want 500 each", first.Held(), second.Held())
		}
		for range 5 {
			epoch(first)
		}
		if first.Held() != 1000 {
			t.Errorf("alone it holds %d, want 1000", first.Held())
		}
	})
}

func TestAWaitEndsWithCreditOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCredit(func() int64 { return 1000 })
		a, results := c.Open(""), make(chan error, 2)
		if !a.TryTake(5000) {
			t.Fatal("an idle node refused a large write")
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { results <- a.Take(brief, 7) }()
		go func() { results <- a.Take(t.Context(), 9) }()
		if err := <-results; err == nil {
			t.Error("credit was taken beyond the level")
		}
		a.Return(5000)
		if c.Grant(); <-results != nil || c.Held() != 9 {
			t.Errorf("%d bytes are held, want 9", c.Held())
		}
	})
}

func TestAPublishersShareDoesNotGrowWithItsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := NewCredit(func() int64 { return 1600 })
		small, idle := c.Open("small"), c.Open("big")
		defer idle.Close()
		senders := []*Account{small}
		for range 8 {
			senders = append(senders, c.Open("big"))
		}
		for range 8 {
			for _, a := range senders {
				a.Return(a.Held())
			}
			for _, a := range slices.Backward(senders) {
				fill(a, 10)
			}
			time.Sleep(2 * time.Second)
			c.Review(time.Duration(time.Now().UnixNano()))
		}
		if big := c.Held() - small.Held(); small.Held() != 800 || big != 800 {
			t.Errorf("one connection holds %d, and eight of another publisher %d; want 800 each", small.Held(), big)
		}
	})
}

func TestACrowdNeedsFrequentReviewsOnlyBesideAHeavySender(t *testing.T) {
	c := NewCredit(func() int64 { return 1_000_000 })
	take := func(name string, bytes int64) {
		if !c.Open(name).TryTake(bytes) {
			t.Fatalf("%s got no credit", name)
		}
	}
	for i := range 1000 {
		take(fmt.Sprint(i), 600)
	}
	if c.Review(1) != CalmInterval {
		t.Error("light senders count as near their limit")
	}
	if take("heavy", 100_000); c.Review(2) != ReviewInterval {
		t.Error("a heavy sender does not")
	}
}

func TestASharedAccountOutlastsItsRequestsAndItsWrites(t *testing.T) {
	c := NewCredit(func() int64 { return 1000 })
	a, leave := c.Share("a", Writes)
	leave()
	c.Review(time.Minute)
	again, leave := c.Share("a", Writes)
	if c.Review(2 * time.Minute); again != a || !a.TryTake(1) {
		t.Fatal("the next request got another account, or no credit")
	}
	leave()
	if c.Review(3 * time.Minute); c.Review(4*time.Minute) == 0 {
		t.Error("an account was closed while it held credit")
	}
	if a.Return(1); c.Review(5*time.Minute) != 0 {
		t.Error("the reviews go on without a sender")
	}
}

func TestACrowdWhosePeaksComeApartIsNotHeldBack(t *testing.T) {
	c := NewCredit(func() int64 { return 1_000_000 })
	var crowd []*Account
	for i := range 1000 {
		crowd = append(crowd, c.Open(fmt.Sprint(i)))
	}
	// Each holds 300 or 1,500 bytes in turn, so together they use nine tenths of the window.
	for epoch := range 10 {
		for _, a := range crowd {
			a.Return(a.Held())
		}
		for i, a := range crowd {
			for range 1 + (i+epoch)%2*4 {
				if !a.TryTake(300) {
					t.Fatalf("epoch %d: a sender with %d bytes must wait, while all hold %d", epoch, a.Held(), c.Held())
				}
			}
		}
		c.Review(time.Duration(1+epoch) * interval)
	}
}
