package gate

import (
	"fmt"
	"slices"
	"strings"

	"halvard.example/rollcall/internal/base/input"
	"halvard.example/rollcall/plan"
)

// Loosenings words each way in which some limits allow more than earlier ones.
func Loosenings(before, after *plan.Limits) (words []string) {
	add := func(applies bool, format string, args ...any) {
		if applies {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	if before == nil {
		return words
	}
	share, duration := input.FormatShare, input.FormatDuration
	if after == nil {
		add(true, "removed the limits, which allowed %s of users to fail", share(before.UsersFailingPPB))
		return words
	}
	add(after.UsersFailingPPB > before.UsersFailingPPB, "raised the limit users_failing from %s to %s",
		share(before.UsersFailingPPB), share(after.UsersFailingPPB))
	add(after.Peak() > before.Peak(), "raised the limit peak from %s to %s",
		share(before.Peak()), share(after.Peak()))
	given := before.UsersExposedPPB != nil || after.UsersExposedPPB != nil
	add(given && after.UsersExposed() > before.UsersExposed(), "raised the limit users_exposed from %s to %s",
		share(before.UsersExposed()), share(after.UsersExposed()))
	add(after.After > before.After, "raised the limit after from %s to %s",
		duration(before.After), duration(after.After))
	add(after.For > before.For, "raised the limit for from %s to %s", duration(before.For), duration(after.For))
	already := func(cause string) bool { return slices.Contains(before.Except, cause) }
	excepted := slices.DeleteFunc(slices.Clone(after.Except), already)
	add(len(excepted) > 0, "changed the limits not to count %s", strings.Join(excepted, ", "))
	return words
}
