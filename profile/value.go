package profile

import (
	"slices"
	"strconv"
	"strings"

	"halvard.example/rollcall/dnskey"
	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// value reads and writes one field of a profile as text.
type value interface {
	Set(text string) error
	String() string
}

type flag struct{ field *bool }

func (f flag) String() string { return strconv.FormatBool(*f.field) }

func (f flag) Set(text string) (err error) {
	*f.field, err = input.ParseBool(text)
	return err
}

type duration struct {
	field       *int64
	least, most int64
}

func (d duration) String() string { return input.FormatDuration(*d.field) }

func (d duration) Set(text string) (err error) {
	*d.field, err = parseWithin(text, d.least, d.most, input.SumDuration, input.FormatDuration)
	return err
}

type share struct {
	field *int64
	most  int64
}

func (s share) String() string { return input.FormatShare(*s.field) }

func (s share) Set(text string) (err error) {
	*s.field, err = parseWithin(text, 0, s.most, input.ParseShare, input.FormatShare)
	return err
}

type number struct {
	field       *int
	least, most int64
}

func (n number) String() string { return strconv.Itoa(*n.field) }

func (n number) Set(text string) error {
	parsed, err := parseWithin(text, n.least, n.most, input.ParseInt, func(i int64) string {
		return strconv.FormatInt(i, 10)
	})
	*n.field = int(parsed)
	return err
}

func parseWithin(
	text string, least, most int64, parse func(string) (int64, error), format func(int64) string,
) (int64, error) {
	parsed, err := parse(text)
	if err == nil && (parsed < least || parsed > most) {
		err = fault.BadInputf("%s is out of range", input.Quote(text)).
			WithFix("use %s to %s", format(least), format(most))
	}
	return parsed, err
}

// choice is an enumeration whose names are in the order of its constants.
type choice[T ~uint8] struct {
	field *T
	names []string
}

func oneOf[T ~uint8](field *T, names ...string) value { return choice[T]{field, names} }

func (c choice[T]) String() string { return c.names[*c.field] }

func (c choice[T]) Set(text string) error {
	name, ok := input.Match(text, c.names)
	if !ok {
		return input.Unknown("choice", text, c.names)
	}
	*c.field = T(slices.Index(c.names, name))
	return nil
}

type algorithms struct{ field *Algorithms }

func (a algorithms) String() string {
	var names []string
	for number := range dnskey.Other + 1 {
		if a.field.Has(number) {
			names = append(names, dnskey.AlgorithmName(number))
		}
	}
	return strings.Join(names, " ")
}

func (a algorithms) Set(text string) error {
	*a.field = 0
	for name := range strings.FieldsSeq(text) {
		number, err := dnskey.ParseAnyAlgorithm(name)
		if err != nil {
			return err
		}
		*a.field |= 1 << number
	}
	return nil
}
