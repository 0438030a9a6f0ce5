# When a later row makes an earlier phase validate

Random histories add a row after a phase, and complain if the phase then validates. Six such cases of the package `facts` were traced.

| Case | Before | Why |
|---|---|---|
| 400204 | `fails` | [A silent program lost earlier signals](bugs/silent-program-lost-earlier-signals.md). Fixed. |
| 404290, 408695 | `unknown` | That, or [`updates` from signals had no past](bugs/signals-way-of-updating-had-no-past.md). Fixed. |
| 403967, 404443, 502937 | `unknown` | The row was opaque, since nothing settled how it updates. The later row says so, and every definite row and look supports `validates`. |

The last three erase no failure, so they are no bugs. The test still reports them, about once in 10,000, since an excuse for opaque rows could hide real ones.

Histories from the importers showed one more kind, which is fixed: [a program without a date had no past](bugs/undated-program-had-no-past.md).

The cases 7200426 and 7206532 also go from `unknown` to `validates`. A resolver that followed RFC 5011 at the date of its signal, and has fixed anchors now, gets a candidate that was stuck all along. A later row with `automatic` takes that away. That is read from the derived rows, and no fix was tried. The cases 7307949 and 7309864 do so too, and are not traced.

## Model 7

All seven cases were replayed as written, and again with one program throughout. As written, none validates any more, but only since their undated program now has a past. With one program:

| Case | Now | Why |
|---|---|---|
| 403967, 7200426, 7206532, 7309864 | Stays `unknown` | The later row turns fixed anchors into automatic updates. That is a [risky change](bounded-gaps.md), and its added course lasts. |
| 404443, 7307949 | Fixed | A known resolver was opaque on one date, and [the later row erased that](bugs/later-row-cleared-opaque-time.md). This was a wrong answer after all. |
| 502937 | Validates | A signal's import had only assumed how it updates. The operator says `automatic` before and after it, so the later row answers a question and erases no fact. |
