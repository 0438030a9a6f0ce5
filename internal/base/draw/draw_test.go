package draw

import (
	"math"
	"testing"
)

const samples = 400_000

var testKey = NewKey(7, []byte("resolver-1"))

func float(x Fixed) float64 { return float64(x) / float64(One) }

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s = %v, want %v ± %v", what, got, want, tolerance)
	}
}

func moments(sample func(n int64) float64) (mean, deviation float64) {
	var sum, squares float64
	for n := range int64(samples) {
		x := sample(n)
		sum, squares = sum+x, squares+x*x
	}
	mean = sum / samples
	return mean, math.Sqrt(squares/samples - mean*mean)
}

func TestArithmeticMatchesFloatingPoint(t *testing.T) {
	for n := range int64(20_000) {
		x := testKey.At(n)>>(n%64) | 1
		near(t, "Log2", float(Log2(x)), math.Log2(float64(x)), 2e-7)

		base, exponent := int64(x>>1), Fixed(testKey.Below(-n, int64(160*One)))-80*One
		want := min(float64(base)*math.Exp2(float(exponent)), float64(Huge))
		near(t, "Scale", float64(Scale(base, exponent)), want, 0.5+want*1e-7)
		near(t, "Mul", float(exponent.Mul(-3*One/2)), float(exponent)*-1.5, 1e-9)
	}
	near(t, "FromBillionths", float(FromBillionths(-12_345_000_000)), -12.345, 1e-9)
}

func TestExponential(t *testing.T) {
	mean, deviation := moments(func(n int64) float64 { return float64(testKey.Exponential(n, 1e6)) })
	near(t, "mean", mean, 1e6, 6e3)
	near(t, "deviation", deviation, 1e6, 1e4)
}

func TestLognormal(t *testing.T) {
	mean, deviation := moments(func(n int64) float64 {
		return math.Log(float64(testKey.Lognormal(n, 1e9, 3*One/2)) / 1e9)
	})
	near(t, "mean of logarithms", mean, 0, 0.01)
	near(t, "deviation of logarithms", deviation, 1.5, 0.01)
	if got := testKey.Lognormal(0, 86400, 0); got != 86400 {
		t.Errorf("without spread the draw is %d, want the median", got)
	}
}

func TestGeometric(t *testing.T) {
	for _, ppb := range []int64{1, 8, 2e6, Billion / 64, Billion/64 + 1, Billion / 2, Billion * 9 / 10, Billion} {
		mean, _ := moments(func(n int64) float64 { return float64(testKey.Geometric(n, ppb)) })
		want := float64(Billion-ppb) / float64(ppb)
		near(t, "mean", mean, want, want*0.02)
	}
}

var sink int64

func BenchmarkExponential(b *testing.B) {
	for n := range int64(b.N) {
		sink += testKey.Exponential(n, 86400)
	}
}

func BenchmarkLognormal(b *testing.B) {
	for n := range int64(b.N) {
		sink += testKey.Lognormal(n, 86400, One)
	}
}
