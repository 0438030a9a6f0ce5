# The API replaced bytes that are not UTF-8, and saved the result

Found by: a tester (clients and connectors), as a lead.

**How it showed.** An inventory in Latin-1 was refused as a file, but saved as a form's text or inside JSON, with U+FFFD for each such letter. So an update could add a resolver in place of changing one.

**Cause.** JSON's encoder and decoder replace such bytes without a word.

**Fix.** A request or a form's text that is not UTF-8 gets status 400. The first fix missed an escape such as `\udcfc`, as a tester (the gate) showed. A file is still read by its own rules, which allow UTF-16.
The command line saved a `--note` or `--reason` in Latin-1 in the same way, and now exits 2.

**Tests.** `TestTextThatIsNotUTF8IsRefused`, `TestAnEscapeThatIsNoCharacterIsRefused`, `TestWordsThatAreNotUTF8AreRefused`.

**Cost.** A note in Latin-1 is refused too.
