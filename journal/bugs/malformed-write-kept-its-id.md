# The API broke three small promises about ids, forms and dry runs

Found by: the review of d138f83.

**How it showed.** An id that got 400 for a mistyped field was saved later. A study could not be sent as a form, nor with a note. A dry run dated past the year 9999 got 500.

**Cause.** The request was refused before the service saw it. The types of a form's fields were a list that had fallen behind. A dry run never encoded its command.

**Fix.** A malformed write has its id withdrawn first. A form takes its types from the request's own fields. A dry run encodes as a write does.

**Test.** `internal/api/refusal_test.go`.

**Cost.** A malformed write with an id costs a write to the journal, and needs a quorum.
