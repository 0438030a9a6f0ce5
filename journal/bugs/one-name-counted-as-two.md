# One name counted as two

Found by: a test of names in two Unicode forms, and reading UTS 46.

**How it showed.** A group or an owner was split in two, and a promise missed half of its owner's resolvers. An update added `xn--bcher-kva.example` beside `bücher.example`.

**Fix.** Owners are composed (NFC) as they are bound, so stored data needs no change. Groups of rows that differ only in form take one name as they are read: the stored or generated one, or else the composed one. A group that has only one form keeps it, since upstreams and generated ids name it exactly. `PlainID` maps host names with `x/net/idna`.

**Left as it is.** Two groups that an earlier release stored, or that YAML generates, stay two. An upstream that names a group in the form that gave way is refused as unknown.

**Tests.** `TestAGroupIsOneInEitherUnicodeForm`, `TestAnOwnerIsOneInEitherUnicodeForm`, `TestAHostNameIsOneInEverySpelling`.
