# Five kinds of healthy host were doubted or failed

Found by: a tester (the importer's fixes), with the real programs. The first four came with earlier fixes.

| How it showed | Cause | Fix |
|---|---|---|
| A Knot 5.7 that relays with `policy.STUB` failed with `validation-off`. | It had been tried only without an anchor for the root, when it serves forged answers. | With an anchor it is left out, like any relay that protects its users. |
| BIND with a log channel named `dnstap` was opaque. | The rule matched that word at any depth. | It looks only in `options` and `view`. |
| A comment such as `; in 2017` made Unbound opaque. | The semicolon passed for an owner's name. | It no longer does. |
| So did a no-break space in a comment. | Any in the file counted. | Only those outside comments count. |
| So did one in Lua's `--[[ ]]`, beside a configured anchor. | Only the comment's first line was passed over. | All of it is. |
| PowerDNS 4.8 failed although an `addTA` after its anchor file had the new key. | That release reads the file in place. | The key counts if the file is never read again. Otherwise a key that the file lacks is a doubt, unless the release is 5.2 or later. |

**Tests.** `TestARelayIsLeftOutOnlyIfItsUsersAreProtected`, `TestOnlyWhatTheProgramTakesCounts` and `together.txt`.

**Cost.** Knot 6 was not tried, so its relay still fails. The PowerDNS doubt rests on the daily re-reading of the file: the real 4.8 still had the key after 20 seconds, and was not watched for a day.
