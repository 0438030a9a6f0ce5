package judge

import "testing"

func TestHealthyUsersDoNotNarrowTheSpread(t *testing.T) {
	t.Parallel()
	for _, total := range []int64{1 << 22, 30_000_000, 100_000_000, 5_000_000_000, 100_000_000_000} {
		for _, each := range []int64{1, 3, 24, 25, 1000} {
			for _, failing := range []int64{1, 2, 30, 4000} {
				users := failing * each
				exact := spread(users, failing*Square(each, each, 1), 1, 1)
				got := spread(users, failing*Square(each, each, total), 1, total)
				if got < exact || failing == 1 && got > total>>20 {
					t.Errorf("%d resolvers with %d of %d users each: a spread of %d, not %d", failing, each, total, got, exact)
				}
			}
		}
	}
}
