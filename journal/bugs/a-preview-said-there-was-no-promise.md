# A preview said that there was no promise

**Found by** a script that asked `amend --dry-run` about a second promise.

**How it showed.** "mends: none -> [...]" for a record that had a promise. Outages and every other list of unnamed records read the same.

**Cause.** The items that both lists have were left out, but the path stayed that of the whole list.

**Fix.** Each item that differs has its own path, as in `mends.#2`. Lists with nothing in common are still given whole.

**Test.** `TestDocumentsDifferByTheirValues`.

**Cost.** Not measured.
