# The API replaced bytes that are not UTF-8, and saved the result

Found by: a tester (clients and connectors), as a lead.

**How it showed.** An inventory in Latin-1 was refused as a file, but saved as a form's text or inside JSON, with U+FFFD for each such letter. So an update could add a resolver in place of changing one.

**Cause.** JSON's encoder and decoder replace such bytes without a word.

**Fix.** A request or a form's text that is not UTF-8 gets status 400. A file is still read by its own rules, which allow UTF-16.

**Test.** `TestTextThatIsNotUTF8IsRefused`.

**Cost.** One more pass over each body. A note in Latin-1 is now refused too.
