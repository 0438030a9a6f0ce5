# Refusing what would be lost or misread

## The problem

Three kinds of slip went unnoticed. An output could replace a plan or the journal. An inventory could gain a row (totals,
a footer) or lose some (a stray quote, headings sorted into the middle), which moves the failing share. And 100,000 groups
through 64 steps, both within the stated limits, passed 9 GiB. Small inputs showed each.

## Outputs

One guard writes a draft beside the target and then names it. For a folder, `--force` could mean three things:

| Option | Harm |
|---|---|
| Delete whatever is there | `--letters . --force` destroys a project |
| Write over files of the same name | An earlier run's letters mix with the new ones |
| Replace it only if every file matches the command's own patterns (76e6ec1) | `2027-01-11-minutes.txt` passed for a letter, and was deleted |
| **Replace only what a hidden list of hashes vouches for** | A folder that an earlier release wrote has no list, and is refused |

We had written "None found" beside the patterns. A name cannot show who wrote a file, or that nobody has edited it since.

A data folder is known by what it holds, not by `--data`, so a link or another cluster's folder is safe too.

## Rows

| Test for a row of totals | Fails on |
|---|---|
| A word such as `Total` in any cell | An owner of that name; any language not listed |
| Users equal to the sum of the others | Three honest resolvers with 500, 500 and 1,000 |
| **Such a word in the id; or the sum, in a last row whose id is unlike all others** | Subtotals under an unknown word; a last `backup` after `ns1` and `ns2` with exactly their sum |

A wrong guess: the first rule for captions refused any row that had only an id with a space in it. A test of upstreams had
such a resolver. The rule now needs every other row to have a field and a one-word id.

## Groups

Peak memory for 100,000 groups of one resolver, embedded, on 8 cores:

| Design | 65 phases | 20 phases |
|---|---|---|
| Counts for every cause in every group | over 9 GiB | not measured |
| Only the causes that occur | 3.0 GiB | 1.2 GiB |

The second is kept, with groups times phases limited to two million. Packing finished groups into bytes might lift the limit.
It was not built: a report lists only 50 groups.

## What fuzzing found

A minute or so on each of eleven readers found two panics, both in backups. It missed the worst input, which was written by
hand: 4,000 aliases of one short-form list, 200 KB that took 12 GiB. Small mutations do not find what needs to be large.
