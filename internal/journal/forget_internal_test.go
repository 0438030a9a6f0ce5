package journal

import (
	"errors"
	"fmt"
	"testing"

	"halvard.example/rollcall/internal/base/testsize"
)

func TestNewRandomIDsAreTakenHoweverManyWereForgotten(t *testing.T) {
	testsize.Long(t)
	const many = 700_000
	l := NewLedger()
	for _, format := range []int{3, CommandFormat} {
		l.format = format
		for i := range map[int]int{3: 1000, CommandFormat: many}[format] {
			l.receipts[fmt.Sprint(format, " old ", i)] = receipt{Run: withdrawn, Version: l.version}
		}
		l.version += 2 * rememberedVersions
		l.forget()
		l.Checkpoint()
	}
	if err := l.Restore(l.records); err != nil {
		t.Fatal(err)
	}
	for i := range 5000 {
		if outcome, ok := l.Recall(Command{RequestID: fmt.Sprint("new ", i)}); ok {
			t.Fatalf("new id number %d gives %v", i, outcome.Err)
		}
		for _, id := range []string{fmt.Sprint("3 old ", i%1000), fmt.Sprint(CommandFormat, " old ", i)} {
			if outcome, _ := l.Recall(Command{RequestID: id}); !errors.Is(outcome.Err, ErrForgotten) {
				t.Fatalf("the id %q gives %v", id, outcome.Err)
			}
		}
	}
}
