# A name passed for a reserved word

Found by: a case with a group called `none`, and then a search for every word that a cell gives a meaning.

**How it showed.** `upstream: none` forwarded to the group `none`, so a bank without TCP validated.

**Cause.** The binder looked the name up before it read the word. A test even demanded that for a resolver called `none`, and is gone.

**Fix.** `none` alone is always the empty list. The other words:

| Word | Was | Is |
|---|---|---|
| `none`, `null` as a host's or key's name | Importers wrote it bare, so it read as the word. | They write `["none"]`. |
| `None` as a key's name | The population's writer compared with case, and its reader without. | Both ask `value.IsNone`. |
| `other` as a key's name | An importer's word for a foreign anchor then meant that key of the plan. | No plan file or request may bring it in. A saved plan keeps it. |
| `baseline` as a step, `null` in a written population | Refused, and guarded by an apostrophe | The same |

**Tests.** `TestNoneAloneIsNeverAName`, `TestAKeyCannotBeCalledOther`, `TestNoRequestCallsANewKeyOther`, `TestAListOfNamesQuotesReservedWords`.
