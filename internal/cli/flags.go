package cli

import (
	"cmp"
	"encoding/csv"
	"errors"
	"maps"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halvard.example/rollcall/internal/base/fault"
	"halvard.example/rollcall/internal/base/input"
)

// require marks flags that a command cannot do without.
func require(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// offer gives shell completion the values of a flag.
func offer(cmd *cobra.Command, flag string, values []string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag,
		cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// A parsedFlag is a flag that one of Rollcall's own parsers reads, so that a bad value is a usage error.
type parsedFlag[T any] struct {
	value *T
	parse func(string) (T, error)
	text  string
	adds  bool
}

func parsed[T any](value *T, parse func(string) (T, error)) *parsedFlag[T] {
	return &parsedFlag[T]{value: value, parse: parse}
}

// repeated is parsed for a flag that adds one value each time it is given.
func repeated[T any](values *[]T, parse func(string) (T, error)) *parsedFlag[[]T] {
	flag := parsed(values, func(text string) ([]T, error) {
		value, err := parse(text)
		return append(*values, value), err
	})
	flag.adds = true
	return flag
}

// pairsFlag collects NAME=VALUE. Several pairs in one value are separated by commas, as in a line of CSV.
func pairsFlag(pairs *map[string]string) pflag.Value {
	flag := &parsedFlag[map[string]string]{value: pairs, adds: true}
	flag.parse = func(text string) (all map[string]string, err error) {
		all = map[string]string{}
		maps.Copy(all, *pairs)
		list := []string{strings.Trim(text, `"`)}
		if strings.Count(text, "=") > 1 {
			list, err = csv.NewReader(strings.NewReader(text)).Read()
		}
		for _, pair := range list {
			err = cmp.Or(err, addPair(all, pair))
		}
		return all, err
	}
	return flag
}

// addPair refuses a second value for a name, which would silently take the place of the first.
func addPair(pairs map[string]string, pair string) error {
	name, value, ok := strings.Cut(pair, "=")
	if !ok {
		return errors.New("write it as NAME=VALUE")
	}
	if first, again := pairs[name]; again && first != value {
		return fault.BadInputf("%s is both %s and %s", input.Quote(name), input.Quote(first), input.Quote(value))
	}
	pairs[name] = value
	return nil
}

// checkRepeats refuses a flag of which a second value would silently take the place of the first.
func checkRepeats(cmd *cobra.Command, args []string) error {
	flags := pflag.NewFlagSet(cmd.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(cmd.Flags())
	given := map[pflag.Value]string{} // Two names may share a value.
	var refusal error
	err := flags.ParseAll(args, func(flag *pflag.Flag, text string) error {
		if first, again := given[flag.Value]; again && first != text && !takesSeveral(flag.Value) && refusal == nil {
			refusal = fault.BadInputf("--%s can be given only once, but is both %s and %s",
				flag.Name, input.Quote(first), input.Quote(text)).WithFix("leave one out")
		}
		given[flag.Value] = text
		return nil
	})
	return cmp.Or(refusal, err)
}

func takesSeveral(value pflag.Value) bool {
	_, isList := value.(pflag.SliceValue)
	own, isOwn := value.(interface{ addsEach() bool })
	return isList || isOwn && own.addsEach()
}

// or gives the flag a default, written as a user would.
func (f *parsedFlag[T]) or(text string) *parsedFlag[T] {
	cobra.CheckErr(f.Set(text))
	return f
}

func (f *parsedFlag[T]) Set(text string) (err error) {
	*f.value, err = f.parse(text)
	f.text = text
	return err
}

func (f *parsedFlag[T]) addsEach() bool { return f.adds }
func (f *parsedFlag[T]) String() string { return f.text }
func (f *parsedFlag[T]) Type() string   { return "value" }

// parseNatural reads a seed or a count. Unlike the flag package, it does not read 010 as 8.
func parseNatural[N uint64 | int](text string) (N, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || N(n) < 0 {
		return 0, errors.New("use a whole number, 0 or more")
	}
	return N(n), nil
}

// parseLength reads a duration that is more than zero, in seconds.
func parseLength(text string) (int64, error) {
	seconds, err := input.ParseDuration(text)
	if err == nil && seconds <= 0 {
		err = errors.New("use a duration of more than zero")
	}
	return seconds, err
}
