package placement

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// This file keeps one failure domain or site from going by two names. Placement compares names byte for byte, so
// "rack-1" and "Rack 01" could hold a quorum together. Folding them would change registries that already run.
// The ledger must not call this, since Unicode's tables differ between releases.

// CheckSpellings returns an error if a domain or site of the added locations is new, and reads like another.
func CheckSpellings(settled, added []Location) error {
	domains, sites := newSpellings("failure domains"), newSpellings("sites")
	for _, l := range settled {
		domains.note(l.Domain, SameHost(l.Domain, l.Host))
		sites.note(l.Site, false)
	}
	for _, l := range added {
		if err := domains.add(l.Domain, SameHost(l.Domain, l.Host)); err != nil {
			return err
		}
		if err := sites.add(l.Site, false); err != nil {
			return err
		}
	}
	return nil
}

// spellings has the names of one kind.
type spellings struct {
	kind  string
	known map[string]bool
	// These have one name for each skeleton: of all names, and of those that are more than a host's own.
	all, chosen map[string]string
}

func newSpellings(kind string) *spellings {
	return &spellings{kind: kind, known: map[string]bool{"": true}, all: map[string]string{}, chosen: map[string]string{}}
}

func (s *spellings) note(name string, isHost bool) {
	if s.known[name] {
		return
	}
	s.known[name], s.all[skeleton(name)] = true, name
	if !isHost {
		s.chosen[skeleton(name)] = name
	}
}

// add notes a name, unless it is new and reads like another. Two hosts are two machines, however alike their names are.
func (s *spellings) add(name string, isHost bool) error {
	if s.known[name] {
		return nil
	}
	rivals := s.all
	if isHost {
		rivals = s.chosen
	}
	if other, taken := rivals[skeleton(name)]; taken {
		return fmt.Errorf("%+q and %+q would be two %s: spell them alike if they are one, and more differently if not", other, name, s.kind)
	}
	s.note(name, isHost)
	return nil
}

// toLatin replaces the Cyrillic and Greek letters that look like Latin ones in either case.
var toLatin = strings.NewReplacer(
	"а", "a", "в", "b", "с", "c", "е", "e", "н", "h", "і", "i", "к", "k", "м", "m", "о", "o", "р", "p", "ѕ", "s", "т", "t", "х", "x", "у", "y",
	"α", "a", "β", "b", "ε", "e", "η", "h", "ι", "i", "κ", "k", "μ", "m", "ν", "n", "ο", "o", "ρ", "p", "τ", "t", "χ", "x", "υ", "y", "ζ", "z",
)

// skeleton returns what is left of a name without its case, width, accents, spaces, punctuation and leading zeros.
// Numbers stay apart, so that "r1-11" differs from "r11-1".
func skeleton(name string) string {
	var out strings.Builder
	inNumber, significant := false, false
	for _, r := range toLatin.Replace(cases.Fold().String(norm.NFKD.String(PlainHost(name)))) {
		switch {
		case unicode.IsDigit(r):
			if !inNumber {
				out.WriteByte('#')
				inNumber, significant = true, false
			}
			digit := asciiDigit(r)
			if significant = significant || digit != '0'; significant {
				out.WriteRune(digit)
			}
		case unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point), 0x300 <= r && r <= 0x36f: // It is invisible, or an accent.
		case unicode.IsLetter(r), unicode.IsMark(r):
			out.WriteRune(r)
			inNumber = false
		default:
			inNumber = false
		}
	}
	return out.String()
}

// asciiDigit returns the ASCII form of a digit of any script. Unicode has those in runs of ten, from zero up.
func asciiDigit(r rune) rune {
	zero := r
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return '0' + (r-zero)%10
}
