# Bugs

One file for each bug that was fixed after d138f83: who found it, how it showed, its cause, the fix, its test and its cost.
Those that are still open are the [known issues](../../README.md#known-issues).

They are grouped by cause. A bug with several causes is listed once, under the main one.

- [One rule written twice](#one-rule-written-twice)
- [A shortcut with a list of exceptions](#a-shortcut-with-a-list-of-exceptions)
- [One value stood for two things](#one-value-stood-for-two-things)
- [A guess passed for a fact](#a-guess-passed-for-a-fact)
- [Later evidence cleared earlier time](#later-evidence-cleared-earlier-time)
- [A rule read the wrong time](#a-rule-read-the-wrong-time)
- [A verdict rested on one draw](#a-verdict-rested-on-one-draw)
- [A doubt or a cause got lost](#a-doubt-or-a-cause-got-lost)
- [The real program does otherwise](#the-real-program-does-otherwise)
- [A fast path or an estimate was not exact](#a-fast-path-or-an-estimate-was-not-exact)
- [Input was misread or dropped](#input-was-misread-or-dropped)
- [The gate weighed only part of the record](#the-gate-weighed-only-part-of-the-record)
- [An answer did not say what was known](#an-answer-did-not-say-what-was-known)
- [A race, a repeat or a late copy](#a-race-a-repeat-or-a-late-copy)
- [A node or a folder had forgotten, or not heard](#a-node-or-a-folder-had-forgotten-or-not-heard)
- [A fixed deadline](#a-fixed-deadline)
- [Work or memory without a bound](#work-or-memory-without-a-bound)
- [Damage, a full disk or a write left half done](#damage-a-full-disk-or-a-write-left-half-done)
- [An earlier release did not fit](#an-earlier-release-did-not-fit)
- [The test was wrong](#the-test-was-wrong)
- [Other causes](#other-causes)

## One rule written twice

Each command, route or page had its own copy of a rule, and the copies differed or one was missing. The cure is one function that all of them call, as for [seeds, days and owners](../one-answer.md).

| File | Bug |
|---|---|
| [a-caches-owner-was-let-off](a-caches-owner-was-let-off.md) | A cache's owner was let off |
| [cancel-missed-a-served-search](cancel-missed-a-served-search.md) | `cancel` missed a search of the console or the API |
| [checkpoint-hid-approvals](checkpoint-hid-approvals.md) | A checkpoint hid standing approvals |
| [diff-and-backout-miscount](diff-and-backout-miscount.md) | `diff` passed over a forecast, and `diff` and `backout` did not count as the manual says |
| [dry-run-hid-a-saved-lag](dry-run-hid-a-saved-lag.md) | The dry run of a reversible step hid a saved lag |
| [each-interface-chose-for-itself](each-interface-chose-for-itself.md) | Each interface chose its own seed, day and owners |
| [each-objection-had-its-own-margin](each-objection-had-its-own-margin.md) | Each objection had a margin of its own |
| [early-seal-skipped-the-check-of-luck](early-seal-skipped-the-check-of-luck.md) | An early seal skipped the check of luck |
| [force-guarded-only-its-own-kind](force-guarded-only-its-own-kind.md) | `--force` guarded a record only against its own kind |
| [forecasts-made-a-client-opaque](forecasts-made-a-client-opaque.md) | A client's forecasts made it opaque in one drawing and not in another |
| [given-date-skipped-the-checks-of-observed](given-date-skipped-the-checks-of-observed.md) | An `observed_at` from `--owners` or `--set` skipped the checks of `--observed` |
| [go-api-takes-too-many-users](go-api-takes-too-many-users.md) | The Go API took more users than can be judged |
| [inputs-lacked-the-effort](inputs-lacked-the-effort.md) | A finding or a study over HTTP was refused for every real rollover |
| [interrupted-command-printed-no-document](interrupted-command-printed-no-document.md) | An interrupted command printed no document for `--json` |
| [letter-to-a-group-hid-its-troubles](letter-to-a-group-hid-its-troubles.md) | The letter of `remedy` to a group without an owner hid that its resolvers fail |
| [malformed-write-kept-its-id](malformed-write-kept-its-id.md) | The API broke three small promises about ids, forms and dry runs |
| [neighbour-hid-missed-probes](neighbour-hid-missed-probes.md) | A neighbour's signal hid an address's missed probes |
| [objections-were-listed-twice](objections-were-listed-twice.md) | The report and `approve` knew fewer objections than the gate |
| [one-name-had-two-spellings](one-name-had-two-spellings.md) | A signal missed its resolver, whose id was spelt in another way |
| [other-site-could-post](other-site-could-post.md) | Another web site could upload blobs and withdraw requests |
| [owners-missed-signals](owners-missed-signals.md) | `owners` missed signals, or kept them too long |
| [pages-disagree-with-the-decision](pages-disagree-with-the-decision.md) | Pages used another seed, ranking or past than the decision |
| [panic-in-a-request-ended-the-replica](panic-in-a-request-ended-the-replica.md) | A panic in a request's goroutines would have ended the replica |
| [prefix-and-address-missed-each-others-signals](prefix-and-address-missed-each-others-signals.md) | A prefix and an address missed each other's signals |
| [remedy-amend-is-refused](remedy-amend-is-refused.md) | `amend` refused the plans of `remedy` and `size` before a real rollover's first step |
| [remedy-asks-for-the-past](remedy-asks-for-the-past.md) | `remedy` asked for something in the past |
| [remedy-json-hid-a-missed-deadline](remedy-json-hid-a-missed-deadline.md) | `remedy --json` did not say that a deadline had passed |
| [restore-revived-approvals](restore-revived-approvals.md) | A restore revived approvals |
| [retired-authority-still-revoked](retired-authority-still-revoked.md) | A retired authority's revocation was saved late |
| [rotation-outran-a-removal](rotation-outran-a-removal.md) | A rotation gave a removed node a new key |
| [same-result-had-three-meanings](same-result-had-three-meanings.md) | "The same result" had three meanings |
| [seal-of-a-reversible-step-was-ignored](seal-of-a-reversible-step-was-ignored.md) | A reversible step or a correction was saved whatever seal it named |
| [seed-hid-amendments](seed-hid-amendments.md) | A seed's run and its branches showed no amendment |
| [seed-run-disagrees-with-its-run](seed-run-disagrees-with-its-run.md) | A seed's run showed performed steps as a forecast |
| [seeds-give-several-answers](seeds-give-several-answers.md) | With several seeds, each view had its own decision and step |
| [sources-are-matched-three-ways](sources-are-matched-three-ways.md) | Logs, captures and updates match a source in three ways |
| [the-asker-noted-the-signer](the-asker-noted-the-signer.md) | The asker, and not the host, noted an export's signer |
| [tools-counted-on-silent-nodes](tools-counted-on-silent-nodes.md) | Tools counted on nodes that could not work |
| [trial-opened-on-its-pasts-seed](trial-opened-on-its-pasts-seed.md) | A trial opened on the seed of its past, and the gate's objections were out of sight |
| [uncompared-still-called-unchanged](uncompared-still-called-unchanged.md) | A phase that was not compared was called unchanged |
| [undated-program-was-predicted](undated-program-was-predicted.md) | Deriving a row predicted whether an undated program could fail |
| [views-disagreed-in-small-ways](views-disagreed-in-small-ways.md) | Views disagreed with the record in small ways |
| [wait-for-another-models-report](wait-for-another-models-report.md) | Commands waited for ever for a report of an earlier model |
| [watch-omitted-clients-users](watch-omitted-clients-users.md) | `watch` counted a cache without its clients |
| [what-if-offered-a-plan-that-amend-refuses](what-if-offered-a-plan-that-amend-refuses.md) | What if offered a plan that `amend` refuses |
| [written-inventory-is-not-read-back](written-inventory-is-not-read-back.md) | Rollcall refused inventories that it wrote, or wrote formulas into them |

## A shortcut with a list of exceptions

A list said which cases need care, and whatever it forgot passed as harmless. The cure is a rule whose gaps err to the safe side: [only a replay clears a large resolver](../luck-without-a-list.md), for one.

| File | Bug |
|---|---|
| [a-large-set-was-no-break](a-large-set-was-no-break.md) | Two kinds of break could not put off a sighting |
| [a-quiet-life-was-a-short-list](a-quiet-life-was-a-short-list.md) | A `go` rested on an hour, where a life was not on the list of eventful ones |
| [amendment-skipped-checks](amendment-skipped-checks.md) | An amendment skipped checks |
| [budget-sealed-a-false-no-go](budget-sealed-a-false-no-go.md) | A play's budget sealed a false no-go |
| [capture-doubted-an-added-host](capture-doubted-an-added-host.md) | A capture put a host in doubt that an update had added |
| [check-passes-harmful-plans](check-passes-harmful-plans.md) | `check` passed plans under which healthy resolvers fail |
| [dates-of-settings-passed-the-gate](dates-of-settings-passed-the-gate.md) | The gate missed the dates of settings |
| [denial-arrived-without-tcp](denial-arrived-without-tcp.md) | A truncated denial arrived from a root without TCP |
| [denial-hung-at-one-site](denial-hung-at-one-site.md) | A denial hung at one site without TCP |
| [doubt-about-a-stolen-key-was-lost](doubt-about-a-stolen-key-was-lost.md) | Doubt about a stolen key was lost |
| [excepted-algorithm-hid-a-stale-anchor](excepted-algorithm-hid-a-stale-anchor.md) | An excepted algorithm hid a stale anchor, and an excepted lack of the key still hides overload |
| [excepted-fault-hid-the-root](excepted-fault-hid-the-root.md) | An excepted fault hid harm from the root and from caches |
| [excepted-silence-hid-a-fault](excepted-silence-hid-a-fault.md) | An excepted outage hid a fault that only a reply would show |
| [force-still-replaced-records](force-still-replaced-records.md) | `--force` still replaced records that held more |
| [forced-backup-dropped-a-study](forced-backup-dropped-a-study.md) | `backup --force` dropped the only copy of a study |
| [gap-hid-a-stolen-key](gap-hid-a-stolen-key.md) | A restart in a gap could bring a stolen key back unnoticed |
| [go-for-a-step-that-nobody-met](go-for-a-step-that-nobody-met.md) | A step that nobody had met was a `go` |
| [helper-hid-a-change-before-a-revocation](helper-hid-a-change-before-a-revocation.md) | A helper hid a change that came just before a revocation |
| [importer-passed-over-unknown-settings](importer-passed-over-unknown-settings.md) | A host was healthy although the importer had not understood its settings |
| [last-zsk-change-was-not-met](last-zsk-change-was-not-met.md) | A plan ended before a larger ZSK had reached the caches |
| [new-folder-replaced-keys](new-folder-replaced-keys.md) | A new cluster replaced an authority's key or an operator's cluster file |
| [other-programs-policy-zones-were-unread](other-programs-policy-zones-were-unread.md) | Only Unbound's policy zones were read |
| [other-seed-hid-objections](other-seed-hid-objections.md) | Another seed's figures hid the gate's objections |
| [output-went-into-a-workers-folder](output-went-into-a-workers-folder.md) | An output could be written into the folder of a worker or coordinator |
| [plain-caches-loaded-no-site](plain-caches-loaded-no-site.md) | Caches that do not validate loaded no site |
| [planner-changed-a-colleagues-run](planner-changed-a-colleagues-run.md) | A planner replaced a colleague's study, or resumed their cancelled run |
| [planner-reached-other-runs](planner-reached-other-runs.md) | A planner reached other people's runs |
| [policy-zone-hid-the-roots-keys](policy-zone-hid-the-roots-keys.md) | A policy zone hid the root's keys |
| [private-root-was-opaque](private-root-was-opaque.md) | No host of a private root could be imported |
| [programs-default-was-a-change](programs-default-was-a-change.md) | A program's own default counted as a change when it was spelled out |
| [recovery-refuses-a-grown-backup](recovery-refuses-a-grown-backup.md) | After a recovery, a journal that has only grown may not replace its backup |
| [restart-would-bring-a-stolen-key-back](restart-would-bring-a-stolen-key-back.md) | A restart would bring a stolen key back, and nobody was exposed |
| [review-let-amendments-lift-findings](review-let-amendments-lift-findings.md) | The gate's review let amendments lift saved findings |
| [rotation-shut-out-local-console](rotation-shut-out-local-console.md) | A rotation shut out a local folder's console |
| [rotation-shut-out-sound-keys](rotation-shut-out-sound-keys.md) | A rotation shut out sound exports and clients |
| [semicolon-began-a-formula](semicolon-began-a-formula.md) | A semicolon in a cell could begin a formula |
| [set-hid-a-hosts-fault](set-hid-a-hosts-fault.md) | `--set` hid a fault that a host's files showed |
| [set-software-passed-for-a-fact](set-software-passed-for-a-fact.md) | `--set software` on signals outranked the operator |
| [setting-was-no-break](setting-was-no-break.md) | A setting that stopped the fetches was no break |
| [shared-signal-was-dropped-or-helped](shared-signal-was-dropped-or-helped.md) | A signal that two rows share was dropped, or helped one of them |
| [sites-that-showed-the-step-were-not-compared](sites-that-showed-the-step-were-not-compared.md) | Sites that showed the next step were not held to each other |
| [stale-hints-passed-a-guard](stale-hints-passed-a-guard.md) | Stale hints passed a guard against rebinding |
| [steady-root-spared-the-replays](steady-root-spared-the-replays.md) | A steady root spared a large resolver its replays |
| [superseded-forecast-was-refused](superseded-forecast-was-refused.md) | A read of a forecast was refused after an amendment |
| [unreachable-private-root-validated](unreachable-private-root-validated.md) | A host that cannot reach a private root validated |
| [unread-settings-passed-for-healthy](unread-settings-passed-for-healthy.md) | Settings and files that were not read passed for healthy |
| [verify-skipped-report-text](verify-skipped-report-text.md) | `--verify --rehearse` passed an export whose reports were rewritten |
| [witnesses-were-heard-only-after-a-takeover](witnesses-were-heard-only-after-a-takeover.md) | A `go` rested on a cache's hour at any change but a takeover |

## One value stood for two things

An empty cell, a zero, a flag or a name had two meanings, or one thing had two spellings. No single rule prevents this.

| File | Bug |
|---|---|
| [a-stopped-play-lost-its-order](a-stopped-play-lost-its-order.md) | A play that was being stopped lost its order |
| [accent-missed-its-resolver](accent-missed-its-resolver.md) | An accent missed its resolver |
| [address-in-brackets-lost-its-signals](address-in-brackets-lost-its-signals.md) | An address in brackets lost its signals |
| [amended-forecast-blocked-its-step](amended-forecast-blocked-its-step.md) | Amending the branch that a dry run had left blocked the real step |
| [backout-refused-after-a-step](backout-refused-after-a-step.md) | `backout --at` was refused if it had been asked before the latest step |
| [branch-of-a-seed-had-no-past](branch-of-a-seed-had-no-past.md) | A branch of a seed's run had no past |
| [candidates-passed-for-a-look](candidates-passed-for-a-look.md) | Dated candidates without keys passed for a look |
| [copied-folder-counted-as-a-member](copied-folder-counted-as-a-member.md) | A copy of a member's folder let the last operator be revoked |
| [dated-row-invented-a-look](dated-row-invented-a-look.md) | A dated row without keys counted as a look at the keys |
| [deletion-took-other-runs](deletion-took-other-runs.md) | A deletion took runs that were not part of what it named |
| [documented-values-refused](documented-values-refused.md) | Two documented values were refused |
| [doubted-tcp-was-an-empty-cell](doubted-tcp-was-an-empty-cell.md) | Doubted TCP was an empty cell |
| [draws-and-fields-against-the-manual](draws-and-fields-against-the-manual.md) | Three fields did not do what the manual says |
| [dry-run-heeded-only-its-own-seed](dry-run-heeded-only-its-own-seed.md) | A dry run said `go` for a step that is a `no-go` on another seed |
| [empty-seal-was-ignored](empty-seal-was-ignored.md) | `step --seal ""` took the reports as they were |
| [excepted-validation-off-hid-a-lost-anchor](excepted-validation-off-hid-a-lost-anchor.md) | Excepting `validation-off` hid a lost trust point |
| [labels-and-origins-were-notes](labels-and-origins-were-notes.md) | A sweep showed another's label, and a trial lost its past |
| [lost-state-hid-a-read-only-disk](lost-state-hid-a-read-only-disk.md) | A lost state hid a read-only disk |
| [many-users-hid-the-spread](many-users-hid-the-spread.md) | Many healthy users hid the spread of a fleet's failures |
| [matched-signal-could-not-be-retracted](matched-signal-could-not-be-retracted.md) | A signal that went to a prefix could not be retracted |
| [merged-row-never-lagged](merged-row-never-lagged.md) | A merged row never lagged |
| [name-passed-for-reserved-word](name-passed-for-reserved-word.md) | A name passed for a reserved word |
| [newcomer-takes-over-upstream](newcomer-takes-over-upstream.md) | A newcomer took over the name of an upstream |
| [one-file-trusted-servers-and-exports](one-file-trusted-servers-and-exports.md) | `ca.pem` trusted retired authorities, and exports knew no revocations |
| [one-name-counted-as-two](one-name-counted-as-two.md) | One name counted as two |
| [one-view-of-bind-stood-for-all](one-view-of-bind-stood-for-all.md) | The state of one view of BIND stood for all of them |
| [one-wrong-clock-opened-the-gate](one-wrong-clock-opened-the-gate.md) | One wrong clock opened the gate |
| [operator-commands-slipped](operator-commands-slipped.md) | An empty flag lifted a check, and two cluster commands failed halfway |
| [owners-forecast-a-rehearsal](owners-forecast-a-rehearsal.md) | `owners` counted a forecast of a partial rehearsal |
| [owners-table-settled-a-second-resolver](owners-table-settled-a-second-resolver.md) | A host's row in the owners' table overwrote its second resolver |
| [posted-jump-passed-for-calm](posted-jump-passed-for-calm.md) | A posted jump passed for calm |
| [progress-fell-to-zero](progress-fell-to-zero.md) | The progress of a wait fell to 0% on a busy machine |
| [read-only-date-stopped-the-helper-early](read-only-date-stopped-the-helper-early.md) | `read_only_from` stopped a helper before its date |
| [real-rollover-headlined-as-a-trial](real-rollover-headlined-as-a-trial.md) | The console headed a real rollover like one of its trials |
| [respelled-id-lost-its-facts](respelled-id-lost-its-facts.md) | A new population lost the facts of an id in another spelling |
| [respelt-address-was-a-stranger](respelt-address-was-a-stranger.md) | An address in another spelling was another resolver |
| [restore-removed-a-cluster-below](restore-removed-a-cluster-below.md) | `restore` removed a cluster in a hidden folder below its own |
| [result-mixed-into-piped-file](result-mixed-into-piped-file.md) | A backup or export that was sent to standard output was corrupt |
| [retired-authority-shut-members-out](retired-authority-shut-members-out.md) | A retired authority could shut out current members |
| [retraction-missed-its-look](retraction-missed-its-look.md) | A retraction was saved although it missed the look that it was for |
| [revoked-signer-blamed-algorithm](revoked-signer-blamed-algorithm.md) | Revoking the only signer was blamed on the algorithm |
| [saved-plan-pins-defaults](saved-plan-pins-defaults.md) | A saved plan pinned the defaults that follow other fields |
| [searches-outlive-their-pages](searches-outlive-their-pages.md) | The console's searches went on, merged, or hid what was missing |
| [second-zero-meant-unset](second-zero-meant-unset.md) | Second 0 stood for "not set" |
| [servers-with-other-zone-keys-were-alike](servers-with-other-zone-keys-were-alike.md) | Sites that differed in their zone-signing keys counted as alike |
| [signal-replaced-more-than-the-keys](signal-replaced-more-than-the-keys.md) | A row of `import signals` replaced more than the keys |
| [signal-went-to-one-of-two-rows](signal-went-to-one-of-two-rows.md) | A signal went to one of two rows |
| [signals-were-called-outranked](signals-were-called-outranked.md) | A first day of signals was called outranked |
| [tracked-state-kept-fixed-updates](tracked-state-kept-fixed-updates.md) | A host that had moved from fixed to tracked anchors failed after an update |
| [truncations-were-misjudged](truncations-were-misjudged.md) | Truncations were forgotten, or proved too much |
| [undated-copy-lost-its-guess](undated-copy-lost-its-guess.md) | An undated copy without its state lost its guess in an update |
| [undated-copy-passed-for-a-correction](undated-copy-passed-for-a-correction.md) | An undated copy of a host passed for a correction of its last look |
| [unmarked-rows-passed-for-observations](unmarked-rows-passed-for-observations.md) | A row that did not say what was stated passed for an observation |
| [update-dated-an-image-that-nobody-saw](update-dated-an-image-that-nobody-saw.md) | An update made a healthy host look as if it had been seen without the new key |
| [update-kept-old-settings](update-kept-old-settings.md) | An update kept settings that the owner had taken out |
| [update-refused-the-importers-own-row](update-refused-the-importers-own-row.md) | An update refused the importer's own row |
| [written-inputs-changed-the-record](written-inputs-changed-the-record.md) | Amending with the written inputs changed the record |

## A guess passed for a fact

Where the evidence was silent, the likeliest or kindest reading was taken as sure. Now [an assumption is named in its row](../missing-evidence.md), and [a look's worse readings count](look-had-only-its-likeliest-reading.md).

| File | Bug |
|---|---|
| [addresses-were-merged-by-their-form](addresses-were-merged-by-their-form.md) | Addresses were merged by their form, and the server became a resolver |
| [assumed-admission-missed-the-gate](assumed-admission-missed-the-gate.md) | A cache was assumed to admit its client, and nobody was told |
| [assumed-site-was-no-fact](assumed-site-was-no-fact.md) | An assumed site was lost in an update, and never settled |
| [built-in-anchor-passed-for-a-private-key](built-in-anchor-passed-for-a-private-key.md) | A program's own anchor passed for a private key |
| [busy-source-never-grew-calm](busy-source-never-grew-calm.md) | A busy source never grew calm |
| [bystander-gave-a-device-tcp](bystander-gave-a-device-tcp.md) | A bystander's query gave a device TCP |
| [ceremony-import-took-a-new-signer-for-established](ceremony-import-took-a-new-signer-for-established.md) | The ceremony import took a new key that already signs for an established one |
| [clock-leap-failed-a-bind](clock-leap-failed-a-bind.md) | A leap of its clock failed a BIND for good |
| [copy-put-helpers-key-in-image](copy-put-helpers-key-in-image.md) | A copy of files put a helper's key into the image |
| [copy-was-dated-too-late](copy-was-dated-too-late.md) | A copy was dated later than it could speak |
| [digest-of-another-type-was-trusted](digest-of-another-type-was-trusted.md) | An anchor was trusted by its tag when its digest could not be compared |
| [empty-software-in-a-table-made-a-host-opaque](empty-software-in-a-table-made-a-host-opaque.md) | An empty `software` cell in the `--owners` table made a host opaque |
| [import-failed-or-doubted-needlessly](import-failed-or-doubted-needlessly.md) | An import failed or doubted a host needlessly |
| [imported-rows-lacked-their-date](imported-rows-lacked-their-date.md) | Imported rows lacked their date, and an undated copy got the benefit of the doubt |
| [knot-kept-an-early-key](knot-kept-an-early-key.md) | A Knot kept a key that was shipped long before its publication |
| [late-reboot-kept-state](late-reboot-kept-state.md) | A box that rebooted late was found to keep its state |
| [later-lost-state-kept-a-helpers-key](later-lost-state-kept-a-helpers-key.md) | A state that was later said to be lost kept a helper's key |
| [load-of-the-unknown-is-missing](load-of-the-unknown-is-missing.md) | Withholding evidence removed a resolver's load, and turned a `no-go` into a `go` |
| [look-had-only-its-likeliest-reading](look-had-only-its-likeliest-reading.md) | A look was read only in its likeliest way |
| [look-ignored-the-path](look-ignored-the-path.md) | A look gave a second sighting that the path forbade |
| [look-put-helpers-key-in-image](look-put-helpers-key-in-image.md) | Any look at the anchors put a helper's key into the image |
| [lost-probe-passed-for-a-restart](lost-probe-passed-for-a-restart.md) | A lost probe passed for a device's restart |
| [no-evidence-cleared-a-lack](no-evidence-cleared-a-lack.md) | What was no evidence cleared a lack |
| [no-tcp-without-evidence](no-tcp-without-evidence.md) | `tcp=false` rested on a capture that could not show TCP |
| [observation-gave-a-second-sighting](observation-gave-a-second-sighting.md) | An observed pending key always counted as seen twice |
| [observation-moved-a-helpers-restart](observation-moved-a-helpers-restart.md) | An observation moved a helper's restart out of trouble |
| [one-site-passed-for-a-fact](one-site-passed-for-a-fact.md) | A source's only site passed for a fact, although others were not captured |
| [overdue-repair-came-all-the-same](overdue-repair-came-all-the-same.md) | A repair that was seen to be overdue came all the same |
| [private-root-had-public-defaults](private-root-had-public-defaults.md) | Defaults that suit only the public root were taken for sound |
| [providers-resolver-was-left-out](providers-resolver-was-left-out.md) | The resolver that a site's host asks was taken for the server |
| [quiet-ipv6-servers-were-merged](quiet-ipv6-servers-were-merged.md) | Three quiet IPv6 servers became one resolver |
| [registered-copy-put-helpers-key-in-image](registered-copy-put-helpers-key-in-image.md) | A registered copy put a helper's key into the image |
| [revocation-invented-an-older-key](revocation-invented-an-older-key.md) | A revocation invented an older key |
| [search-ran-into-a-dated-step](search-ran-into-a-dated-step.md) | `sweep --earliest` gave up at a later step that had a date of its own |
| [second-address-lost-a-devices-tcp](second-address-lost-a-devices-tcp.md) | A device's TCP from a second address did not count |
| [set-tcp-hid-truncations-in-rotated-files](set-tcp-hid-truncations-in-rotated-files.md) | `--set tcp=true` hid the truncations in a rotated file |
| [shared-signal-gave-back-a-lost-key](shared-signal-gave-back-a-lost-key.md) | A shared signal gave back a lost key |
| [signal-in-the-hold-down-spoilt-a-go](signal-in-the-hold-down-spoilt-a-go.md) | A signal in the hold-down spoilt a `go` |
| [signal-put-helpers-key-in-image](signal-put-helpers-key-in-image.md) | A signal put a helper's key into the image |
| [signalled-key-was-put-on-a-read-only-disk](signalled-key-was-put-on-a-read-only-disk.md) | A signalled key was put on a read-only disk |
| [signalled-keys-went-into-the-image](signalled-keys-went-into-the-image.md) | Signalled keys were taken to be in the image |
| [signals-without-a-plan-had-no-hold-down](signals-without-a-plan-had-no-hold-down.md) | Without a plan, `import signals` forgot that a hold-down may be running |
| [signer-passed-for-built-in-key](signer-passed-for-built-in-key.md) | The plan's first signer passed for a built-in key |
| [standby-key-hid-a-late-key](standby-key-hid-a-late-key.md) | A standby key hid a late key |
| [traffic-narrowed-what-it-could-not-see](traffic-narrowed-what-it-could-not-see.md) | A capture confined a resolver to one site, and shortened its TTLs |
| [unbound-kept-an-early-key](unbound-kept-an-early-key.md) | An Unbound kept a key that was shipped over a year before its publication |
| [withheld-files-left-no-mark](withheld-files-left-no-mark.md) | A host looked better without its state or a drop-in, and its row did not say so |

## Later evidence cleared earlier time

A newer row or look replaced what had been known, and the past was simulated from what was left. Now [an update only adds dated facts](../evidence-as-facts.md), and [a forecast keeps its veto](../forecasts-keep-their-veto.md).

| File | Bug |
|---|---|
| [a-copy-cleared-a-doubt-in-two-more-ways](a-copy-cleared-a-doubt-in-two-more-ways.md) | A copy cleared a doubt in two more ways |
| [blanket-settings-erased-fixed-anchors](blanket-settings-erased-fixed-anchors.md) | An empty, drawn or repeated `--set` erased bad news |
| [broken-promise-stayed-a-go](broken-promise-stayed-a-go.md) | A broken promise stayed a go |
| [copy-of-one-date-cleared-a-doubt](copy-of-one-date-cleared-a-doubt.md) | A copy of the same date cleared a doubt |
| [copy-without-state-erased-the-state](copy-without-state-erased-the-state.md) | A copy of a host without its state erased the state that had been read |
| [corrected-date-hid-a-promise](corrected-date-hid-a-promise.md) | A wrong date hid a promised install, also after it was corrected |
| [dated-image-undid-a-restart](dated-image-undid-a-restart.md) | A date on BIND's image gave it back a key that a restart had taken |
| [default-had-no-date](default-had-no-date.md) | A default had no date |
| [drawn-timer-erased-an-observation](drawn-timer-erased-an-observation.md) | An update with a drawn timer erased the earlier observation |
| [given-fields-erased-a-signal](given-fields-erased-a-signal.md) | A field from `--owners` or `--set` erased what a signal showed |
| [image-after-a-look-failed-a-host](image-after-a-look-failed-a-host.md) | A copy without its state failed a host that nobody had seen to lack the key |
| [later-copy-cleared-a-forwarder](later-copy-cleared-a-forwarder.md) | A later copy cleared a forwarder that nobody had identified |
| [later-copy-cleared-an-unread-first-one](later-copy-cleared-an-unread-first-one.md) | A later copy cleared the time of an unread first one |
| [later-evidence-cleared-earlier-time](later-evidence-cleared-earlier-time.md) | Later evidence cleared the time before it |
| [later-hold-down-erased-a-stall](later-hold-down-erased-a-stall.md) | A hold-down that was seen later erased a BIND's stall |
| [later-look-hid-a-helpers-restart-of-a-hold-down](later-look-hid-a-helpers-restart-of-a-hold-down.md) | A later observation hid a hold-down that a helper restarted |
| [later-look-hid-a-restarted-hold-down](later-look-hid-a-restarted-hold-down.md) | A later observation hid that a hold-down had started again |
| [later-look-hid-an-early-revocation](later-look-hid-an-early-revocation.md) | A later look hid a revocation that came too early |
| [later-look-was-dropped](later-look-was-dropped.md) | A look later than its row was dropped |
| [later-row-cleared-opaque-time](later-row-cleared-opaque-time.md) | A later row cleared the time in which a known resolver was opaque |
| [later-row-settled-an-earlier-doubt](later-row-settled-an-earlier-doubt.md) | A later row settled an earlier doubt |
| [later-setting-rewrote-the-past](later-setting-rewrote-the-past.md) | A later setting rewrote the past |
| [look-dated-an-early-key](look-dated-an-early-key.md) | An observation began an early key's wait again |
| [look-gave-back-a-dropped-key](look-gave-back-a-dropped-key.md) | An observation gave a resolver a key that an install had dropped |
| [look-woke-the-probes](look-woke-the-probes.md) | An observation saved a resolver that would have failed |
| [mended-tcp-left-no-past](mended-tcp-left-no-past.md) | TCP that was mended during the captures left no past |
| [fixed-anchors-got-a-hold-down](fixed-anchors-got-a-hold-down.md) | A prefix with fixed anchors was given a hold-down |
| [neighbour-cleared-an-imported-lack](neighbour-cleared-an-imported-lack.md) | A neighbour's imported signal cleared a prefix |
| [prefix-kept-a-late-rows-key](prefix-kept-a-late-rows-key.md) | A prefix kept the key of an address that got its row later |
| [new-population-erased-facts](new-population-erased-facts.md) | A new population erased the facts of updates |
| [new-state-hid-a-repair](new-state-hid-a-repair.md) | A state from after the switch hid a repair |
| [older-look-erased-a-failure](older-look-erased-a-failure.md) | An older signal erased a dated row's failure |
| [older-look-repeated-on-registered-date](older-look-repeated-on-registered-date.md) | An older look was repeated on a registered row's date |
| [only-some-settings-had-a-past](only-some-settings-had-a-past.md) | Only some settings had a past |
| [promise-outranked-a-later-doubt](promise-outranked-a-later-doubt.md) | A promise of TCP outranked a later doubt |
| [registered-copy-ranked-below-its-update](registered-copy-ranked-below-its-update.md) | A registered copy ranked below an update of its date |
| [remedy-command-dropped-facts](remedy-command-dropped-facts.md) | The command that remedy printed dropped the facts |
| [repeated-lack-made-a-go](repeated-lack-made-a-go.md) | News that a key was still lacking made a go |
| [retracted-look-rewrote-candidates](retracted-look-rewrote-candidates.md) | A retracted look still rewrote a row's candidates |
| [retraction-took-too-much-or-nothing](retraction-took-too-much-or-nothing.md) | A retraction took too much, or nothing |
| [a-repeat-hid-a-disputed-change](a-repeat-hid-a-disputed-change.md) | Of two values with one date, only one had a past |
| [rival-look-hid-a-stolen-key](rival-look-hid-a-stolen-key.md) | A look of the same day hid a stolen key |
| [set-value-had-no-past](set-value-had-no-past.md) | A value from `--set` had no past |
| [signals-lost-their-earlier-days](signals-lost-their-earlier-days.md) | `import signals` dropped the days on which a source lacked a key |
| [signals-way-of-updating-had-no-past](signals-way-of-updating-had-no-past.md) | `updates` from a table of signals had no past |
| [silent-program-lost-earlier-signals](silent-program-lost-earlier-signals.md) | A program that sends no signals lost those of the one before |
| [slipped-promise-held-from-first-date](slipped-promise-held-from-first-date.md) | A promise that had slipped still held from its first date |
| [stated-estimates-had-no-past](stated-estimates-had-no-past.md) | Stated restarts, sites, MTUs and TTL caps had no past |
| [stateless-copy-displaced-a-registered-one](stateless-copy-displaced-a-registered-one.md) | A copy without its state displaced a registered one |
| [undated-program-had-no-past](undated-program-had-no-past.md) | A program without a date had no past |
| [unread-copy-deleted-an-assumption](unread-copy-deleted-an-assumption.md) | A copy that was not understood deleted an assumption, and closed the gate |
| [update-loses-observations](update-loses-observations.md) | An update lost earlier observations |

## A rule read the wrong time

A phase depended on its future, or forgot what came before a step or the plan's start. Now [no rule has a value of the whole plan](../foresight.md), and [the time before the start is simulated](../origin.md).

| File | Bug |
|---|---|
| [a-back-out-used-what-it-undoes](a-back-out-used-what-it-undoes.md) | A back-out used evidence of what it undoes |
| [a-copy-outlasted-its-layout](a-copy-outlasted-its-layout.md) | A change of the sites hid what a frozen one had left behind |
| [a-layout-forgot-the-one-before](a-layout-forgot-the-one-before.md) | The rules forgot the sites as they were before a change |
| [a-retired-sites-bad-data-was-forgotten](a-retired-sites-bad-data-was-forgotten.md) | Two more things outlasted a layout |
| [a-short-guess-hung-the-run](a-short-guess-hung-the-run.md) | A short guess hung the run |
| [a-trail-kept-its-crowds](a-trail-kept-its-crowds.md) | A trail kept the crowds of its old phase |
| [checkpoint-turned-a-burst](checkpoint-turned-a-burst.md) | A checkpoint changed how many failed at a full site |
| [failed-probe-renewed-a-set-before-the-start](failed-probe-renewed-a-set-before-the-start.md) | Bad signatures that span the plan's start failed no default resolver |
| [larger-replies-made-a-cache-opaque](larger-replies-made-a-cache-opaque.md) | Larger replies made a captured cache opaque in the past |
| [later-dates-reached-earlier-phases](later-dates-reached-earlier-phases.md) | Later dates reached phases that kept their keys |
| [later-fragments-doubled-earlier-load](later-fragments-doubled-earlier-load.md) | Larger replies later on doubled the load of earlier phases |
| [later-freeze-changed-earlier-phases](later-freeze-changed-earlier-phases.md) | A later freeze changed earlier phases under the same key |
| [a-hazard-was-read-to-its-end](a-hazard-was-read-to-its-end.md) | Two doubts read the root beyond their phase |
| [later-lapse-decided-an-unplayed-failure](later-lapse-decided-an-unplayed-failure.md) | A later lapse decided whether a failure was sure |
| [later-plan-dated-earlier-responses](later-plan-dated-earlier-responses.md) | A plan that starts after the responses decided which of their keys was old |
| [later-start-hid-overload](later-start-hid-overload.md) | A later start hid overload |
| [later-readings-filled-the-cap](later-readings-filled-the-cap.md) | The readings of later looks put earlier phases in doubt |
| [later-ttl-hid-a-frozen-site](later-ttl-hid-a-frozen-site.md) | A later TTL hid a frozen site |
| [later-zone-key-reached-a-cache](later-zone-key-reached-a-cache.md) | A later zone key reached a cache's offers |
| [load-depends-on-later-steps](load-depends-on-later-steps.md) | A phase's `needed` and `peak_at` depended on later steps |
| [no-repair-before-the-start](no-repair-before-the-start.md) | An owner's repair did not act before the plan's start |
| [one-delay-stood-for-all-times](one-delay-stood-for-all-times.md) | One time's setting stood for all times |
| [one-key-had-two-baselines](one-key-had-two-baselines.md) | A baseline had one key and two loads |
| [outage-before-the-origin-stranded-nobody](outage-before-the-origin-stranded-nobody.md) | An outage before the origin stranded nobody |
| [phase-key-omits-what-decides-it](phase-key-omits-what-decides-it.md) | A phase's key left out things that decide the phase |
| [plans-end-changed-a-tolerance-of-expiry](plans-end-changed-a-tolerance-of-expiry.md) | A later end of the plan changed whether a drifting clock tolerates an expired set |
| [plans-end-reached-back-through-a-drift](plans-end-reached-back-through-a-drift.md) | The plan's end reached earlier phases through a drifting clock |
| [rare-outage-stranded-every-knot](rare-outage-stranded-every-knot.md) | A rare outage stranded every Knot |
| [revoking-the-last-signer-panicked](revoking-the-last-signer-panicked.md) | Revoking the last signer panicked |
| [most-behaviours-panicked](most-behaviours-panicked.md) | A resolver with the most behaviours panicked |
| [start-dated-a-missing-key](start-dated-a-missing-key.md) | The plan's start dated a missing key |
| [start-of-plan-changed-verdicts](start-of-plan-changed-verdicts.md) | Moving a plan's start turned failures into a go |
| [step-closed-the-connections](step-closed-the-connections.md) | A step closed the open connections |
| [stuck-reading-went-by-the-start](stuck-reading-went-by-the-start.md) | A stuck reading went by the plan's start |
| [the-bound-on-replays-saw-the-future](the-bound-on-replays-saw-the-future.md) | The bound on replays saw the future |
| [the-future-cut-a-samples-series](the-future-cut-a-samples-series.md) | A phase's sampled load depended on the plan's end |
| [wait-knew-when-its-regime-ends](wait-knew-when-its-regime-ends.md) | A wait knew when its regime would end |

## A verdict rested on one draw

The model draws one hour, home or lottery, and another would have failed. Now [a `go` must stand in replays](../luck-without-a-list.md), and [a timer that the model lacks is a doubt](../untimed-fetches.md).

| File | Bug |
|---|---|
| [a-few-of-a-caches-clients-were-not-sampled](a-few-of-a-caches-clients-were-not-sampled.md) | A `go` rested on a cache's hour, where only a few of its clients share a date |
| [a-fleets-draws-decided-near-a-limit](a-fleets-draws-decided-near-a-limit.md) | A `go` near a limit rested on the draws of many small resolvers |
| [a-few-were-lucky-together](a-few-were-lucky-together.md) | A `go` rested on the luck of a few resolvers or caches together |
| [a-thin-margin-outran-the-search-for-luck](a-thin-margin-outran-the-search-for-luck.md) | A `go` rested on luck, under a margin that was thinner than the search |
| [caches-jitter-saved-a-late-hold-down](caches-jitter-saved-a-late-hold-down.md) | A cache's hour saved a client whose hold-down ended after the switch |
| [clock-wrong-for-part-of-a-cycle](clock-wrong-for-part-of-a-cycle.md) | A clock that is wrong for part of each signing cycle seemed to defeat the model |
| [dated-start-fixed-the-hour](dated-start-fixed-the-hour.md) | A dated start fixed the hour of each fetch |
| [fast-clock-validated-by-luck](fast-clock-validated-by-luck.md) | A fast clock validated by the luck of its cache's timer |
| [fleet-in-step-missed-a-fault](fleet-in-step-missed-a-fault.md) | A fleet in step missed a fault |
| [gap-ends-shared-one-hour](gap-ends-shared-one-hour.md) | Both ends of a gap set a resolver's timers to one lucky hour |
| [go-rested-on-a-lucky-sighting](go-rested-on-a-lucky-sighting.md) | A `go` rested on the hour at which a new key was seen |
| [go-rested-on-lucky-lotteries](go-rested-on-lucky-lotteries.md) | A go rested on 16 lucky lotteries |
| [go-rested-on-one-lucky-lottery](go-rested-on-one-lucky-lottery.md) | A `go` with nearly all its margin rested on one lucky lottery |
| [go-rested-on-the-hour-of-a-fetch](go-rested-on-the-hour-of-a-fetch.md) | A go rested on the hour of one fetch |
| [late-hold-down-went-by-its-hour](late-hold-down-went-by-its-hour.md) | A hold-down that began late went by its lucky hour |
| [late-probes-were-never-replayed](late-probes-were-never-replayed.md) | Late probes were never replayed |
| [look-redrew-the-hour-of-the-probes](look-redrew-the-hour-of-the-probes.md) | A look drew the hour of the probes anew |
| [mild-lottery-hid-the-odds](mild-lottery-hid-the-odds.md) | A mild lottery hid a large resolver's odds |
| [plain-cache-replays-were-blind](plain-cache-replays-were-blind.md) | The replays of a large plain cache missed its luck |
| [probe-between-switch-and-hold-down](probe-between-switch-and-hold-down.md) | Unbound validated although a probe could come between the switch and the end of its hold-down |
| [promise-on-another-seed](promise-on-another-seed.md) | A promise that only another seed needed called for no reason |
| [sighting-before-a-break-passed-for-sure](sighting-before-a-break-passed-for-sure.md) | A sighting just before a break passed for a sure one |
| [slow-clock-validated-by-luck](slow-clock-validated-by-luck.md) | A slow clock validated by luck |
| [small-clients-shared-their-caches-luck](small-clients-shared-their-caches-luck.md) | A `go` rested on the hour of a cache, where many small clients share a date |
| [the-home-set-the-hour](the-home-set-the-hour.md) | A resolver validated by an hour that its home had set |
| [the-home-site-decided](the-home-site-decided.md) | A resolver validated by the luck of its home |
| [untimed-fetch-validated](untimed-fetch-validated.md) | A resolver validated by a timer that the real program does not keep |

## A doubt or a cause got lost

One cause hid another, or a doubt was wrongly carried between a cache and its clients. Now [a cache lists what it might return, and a failure keeps all its causes](../one-rule-for-caches.md).

| File | Bug |
|---|---|
| [a-caches-memory-of-bad-data-was-forgotten](a-caches-memory-of-bad-data-was-forgotten.md) | A cache's memory of a retired site's bad data did not reach its clients |
| [a-forwarder-lacked-a-key-anyway](a-forwarder-lacked-a-key-anyway.md) | A forwarder that had fallen back was sure to lack a key |
| [a-forwarder-outlasted-its-caches-recovery](a-forwarder-outlasted-its-caches-recovery.md) | A forwarder that had fallen back was sure to fail until its cache recovered |
| [a-forwarder-that-fell-back-failed-anyway](a-forwarder-that-fell-back-failed-anyway.md) | A forwarder that had fallen back was said to fail whatever was dropped |
| [a-forwarders-client-failed-anyway](a-forwarders-client-failed-anyway.md) | The client of a forwarder that had fallen back was sure to fail |
| [a-lenient-caches-home-decided](a-lenient-caches-home-decided.md) | A client validated by the home of a cache that takes an expired set |
| [an-expiring-copy-hid-a-larger-set](an-expiring-copy-hid-a-larger-set.md) | A copy that was about to expire hid a larger set |
| [cache-limits-were-forgotten-across-imports](cache-limits-were-forgotten-across-imports.md) | A cache's limits were forgotten unless its clients were in the same import |
| [counted-cause-has-no-owner](counted-cause-has-no-owner.md) | The cause of a no-go had no owner |
| [crowded-denials-validated](crowded-denials-validated.md) | Resolvers validated whose denials did not fit |
| [dead-site-spared-bad-data](dead-site-spared-bad-data.md) | A site that was out spared resolvers bad data |
| [denials-left-the-margin-whole](denials-left-the-margin-whole.md) | Users in doubt for denials left the margin whole |
| [doubt-ended-at-a-relay](doubt-ended-at-a-relay.md) | A client behind a relaying cache validated, although an opaque cache stood above |
| [doubt-outlasted-a-helpers-keys](doubt-outlasted-a-helpers-keys.md) | Keys that a helper brought passed for sure |
| [doubtful-cache-hid-a-want](doubtful-cache-hid-a-want.md) | A cache in doubt hid the want of a key |
| [excepted-cache-hid-clocks-and-loss](excepted-cache-hid-clocks-and-loss.md) | A cache that the limits except still hid its clients' clocks and packet loss |
| [excepted-cache-hid-its-clients-faults](excepted-cache-hid-its-clients-faults.md) | A cache that the limits except hid its clients' own faults |
| [excepted-cause-hid-a-doubt](excepted-cause-hid-a-doubt.md) | A cause that the limits except hid a cache that might fail |
| [excepted-cause-lifted-the-veto](excepted-cause-lifted-the-veto.md) | An excepted cause lifted a forecast's veto |
| [expired-copy-restarted-the-owners-time](expired-copy-restarted-the-owners-time.md) | A cache's expired copy started an owner's time again |
| [failures-hid-worse-exposure](failures-hid-worse-exposure.md) | Failures hid a worse exposure |
| [forwarders-hid-exposure](forwarders-hid-exposure.md) | Forwarders that do not validate hid their cache's exposure |
| [hold-down-ran-through-doubt](hold-down-ran-through-doubt.md) | A key that was learned through a cache in doubt counted as sure |
| [kept-copy-restarted-every-hold-down](kept-copy-restarted-every-hold-down.md) | Ten seconds of bad signatures failed every BIND behind a Knot that cannot validate |
| [letter-omits-counted-cause](letter-omits-counted-cause.md) | A letter left out the cause of the no-go |
| [offline-candidate-was-go](offline-candidate-was-go.md) | An opaque resolver with a candidate that never ran was a go |
| [opaque-cache-asked-its-clients-site](opaque-cache-asked-its-clients-site.md) | The clients of an opaque cache failed because of a frozen site that it may never ask |
| [opaque-cache-handed-on-brief-bad-signatures](opaque-cache-handed-on-brief-bad-signatures.md) | The client of an opaque cache failed of bad signatures that it might never meet |
| [opaque-cache-hides-a-slow-start](opaque-cache-hides-a-slow-start.md) | An opaque cache hides the slow start of a cache below it |
| [opaque-cache-never-truncated](opaque-cache-never-truncated.md) | An opaque cache never truncated |
| [owners-blame-first-cause](owners-blame-first-cause.md) | `owners` put a whole phase's failure down to its first cause |
| [repair-was-sure-behind-an-opaque-cache](repair-was-sure-behind-an-opaque-cache.md) | A repair was sure behind an opaque cache |
| [slow-clock-doubt-was-misplaced](slow-clock-doubt-was-misplaced.md) | The doubt about a slow clock missed some resolvers, and took in others |
| [third-cause-is-not-added-up](third-cause-is-not-added-up.md) | `owners` did not add up a third cause over several phases |
| [untimed-doubt-fell-short](untimed-doubt-fell-short.md) | The doubt of a timer did not reach all whom it could fail |

## The real program does otherwise

The model or the importer had a resolver behave, or read its files, as the real one does not. No rule prevents this, so [the lab](../lab-rules.md) holds the model against the programs.

| File | Bug |
|---|---|
| [anchor-files-were-read-too-kindly](anchor-files-were-read-too-kindly.md) | Anchor files were read more kindly than their programs read them |
| [anchors-with-weaker-digests-counted](anchors-with-weaker-digests-counted.md) | The importer counted anchors that the program ignores for their digest |
| [bind-hands-on-a-lapsed-set](bind-hands-on-a-lapsed-set.md) | A BIND cache hands on a set that has lapsed |
| [bind-misses-a-cookie](bind-misses-a-cookie.md) | A BIND without TCP validated behind a dnsmasq that mixes cookies |
| [bind-stays-on-udp](bind-stays-on-udp.md) | A BIND that loses fragments was sure to get past a stale site |
| [bogus-reply-brings-cd](bogus-reply-brings-cd.md) | An Unbound validated although both its caches could give it an expired set |
| [cache-handed-on-better-than-it-held](cache-handed-on-better-than-it-held.md) | A shared cache handed on more than the real one can |
| [denial-outgrew-a-message](denial-outgrew-a-message.md) | A denial of 102,885 bytes arrived |
| [dnsmasq-cache-handed-on-its-copy](dnsmasq-cache-handed-on-its-copy.md) | A dnsmasq cache handed on its own copy of the key set |
| [dnsmasq-ignored-a-smaller-buffer](dnsmasq-ignored-a-smaller-buffer.md) | A dnsmasq ignored a smaller buffer |
| [dnsmasq-would-not-start](dnsmasq-would-not-start.md) | A dnsmasq that would not start validated |
| [failing-knot-hands-on-an-expired-set](failing-knot-hands-on-an-expired-set.md) | Clients of a Knot that cannot validate never got a set that had expired in it |
| [false-alarms-of-the-lab](false-alarms-of-the-lab.md) | The model failed five kinds of resolver that work |
| [healthy-hosts-were-doubted-or-failed](healthy-hosts-were-doubted-or-failed.md) | Five kinds of healthy host were doubted or failed |
| [helper-dropped-newer-key](helper-dropped-newer-key.md) | A helper behind a frozen site dropped a newer key |
| [helper-kept-a-revoked-key](helper-kept-a-revoked-key.md) | A helper kept a revoked key |
| [idle-bind-forgot-its-state](idle-bind-forgot-its-state.md) | A BIND forgot its state in a pause in which it never ran |
| [image-outranked-stored-state](image-outranked-stored-state.md) | The image's keys were trusted beside the stored state |
| [importer-missed-forwarders-of-the-root](importer-missed-forwarders-of-the-root.md) | The importer missed or mistook the forwarder of the root |
| [importer-read-files-that-the-program-does-not](importer-read-files-that-the-program-does-not.md) | The importer took anchors from files that the program does not open |
| [importer-trusted-what-the-program-does-not-take](importer-trusted-what-the-program-does-not-take.md) | The importer trusted what the program does not take |
| [knot-without-tcp-was-too-quiet](knot-without-tcp-was-too-quiet.md) | A Knot without TCP was too quiet |
| [lower-cache-kept-an-overdue-copy](lower-cache-kept-an-overdue-copy.md) | A cache below a BIND or Unbound never kept a set past its expiry |
| [mend-of-a-clock-moved-the-hold-down](mend-of-a-clock-moved-the-hold-down.md) | A mend that set a clock back left the hold-down as short as it was |
| [pause-erased-the-state](pause-erased-the-state.md) | A pause of validation erased the stored state |
| [plain-cache-fetched-unasked](plain-cache-fetched-unasked.md) | A cache without validation fetched the key set unasked |
| [powerdns-and-bind-read-five-settings-otherwise](powerdns-and-bind-read-five-settings-otherwise.md) | PowerDNS and BIND read five settings otherwise than the importer |
| [powerdns-kept-a-reply-that-dnsmasq-relayed](powerdns-kept-a-reply-that-dnsmasq-relayed.md) | PowerDNS 5.2 recovered from a clock that was ahead behind any cache |
| [powerdns-kept-an-anchor-past-a-second-file](powerdns-kept-an-anchor-past-a-second-file.md) | PowerDNS was taken to keep an added anchor after it read a second file |
| [powerdns-limits-were-missing](powerdns-limits-were-missing.md) | Two ways in which PowerDNS fails were not in the model |
| [powerdns-repeats-an-expired-set](powerdns-repeats-an-expired-set.md) | Probes through PowerDNS 5.2 never got a set that had expired in it |
| [relay-that-sets-cd-was-left-out](relay-that-sets-cd-was-left-out.md) | A relay that sets the CD bit was left out, although its users get no validation |
| [settings-that-contradict-each-other-passed](settings-that-contradict-each-other-passed.md) | Settings that contradict each other passed as a host that runs |
| [slow-servers-failed-nobody](slow-servers-failed-nobody.md) | Slow and silent servers failed nobody who does not wait |
| [something-bad-stayed-cached](something-bad-stayed-cached.md) | Something bad stayed cached for longer than in the model |
| [stale-cache-hands-on-an-expired-set](stale-cache-hands-on-an-expired-set.md) | Clients of a cache that lacks the new key never got the set that had expired in it |
| [stale-pihole-pair-agreed](stale-pihole-pair-agreed.md) | A stale pair of Pi-hole's files passed for one that agrees |
| [stale-relay-served-its-clients](stale-relay-served-its-clients.md) | A dnsmasq with a stale ZSK served its clients |
| [state-edited-by-hand-counted-as-trusted](state-edited-by-hand-counted-as-trusted.md) | Lines that were put into a state by hand counted as trusted keys |
| [state-was-timed-by-the-uncapped-ttl](state-was-timed-by-the-uncapped-ttl.md) | A state was timed by a TTL that its resolver caps |
| [stock-appliances-got-no-verdict](stock-appliances-got-no-verdict.md) | Stock Pi-hole 6 and OPNsense got no verdict |
| [timers-ignored-the-programs-clock](timers-ignored-the-programs-clock.md) | Timers ran by true time where programs keep dates |
| [unbound-dropped-a-ninth-signature](unbound-dropped-a-ninth-signature.md) | Unbound dropped a ninth signature |
| [unbound-oversleeps-a-failure](unbound-oversleeps-a-failure.md) | An Unbound that started ahead without a key set recovered only in the model |
| [undated-mend-missed-the-state](undated-mend-missed-the-state.md) | A mend without a date missed the state |

## A fast path or an estimate was not exact

Skipping, a sample or a stored summary left out something that the plain computation has. Tests hold [skipping](../skipping.md) against the plain scheduler, and [overload is played query by query](../exact-overload.md).

| File | Bug |
|---|---|
| [a-look-before-the-cast-went-wrong](a-look-before-the-cast-went-wrong.md) | The look before a cast ignored open connections, and could repeat for ever |
| [burst-at-a-full-site-scatters](burst-at-a-full-site-scatters.md) | With exact timers at a full site, the seconds of failure were 11 to 40 times too low |
| [cancelling-loads-hid-what-a-go-rests-on](cancelling-loads-hid-what-a-go-rests-on.md) | `sensitivity` called two assumptions minor on which a `go` rested |
| [coast-to-the-start-passed-a-date](coast-to-the-start-passed-a-date.md) | Coasting to a mend at the plan's start passed over a date |
| [connections-were-only-a-rate](connections-were-only-a-rate.md) | A site's connections were only a rate |
| [deciding-promise-shows-no-turn](deciding-promise-shows-no-turn.md) | `sensitivity` showed no turn for a promise that decided the run |
| [denials-added-no-load](denials-added-no-load.md) | Denials added no load |
| [derived-date-missed-the-first-date](derived-date-missed-the-first-date.md) | A date that no fact gave was left out of the first date |
| [drops-hid-a-withdrawal](drops-hid-a-withdrawal.md) | Drops hid a withdrawal, and a no-go was told that never came |
| [edge-after-a-clock-was-set-back](edge-after-a-clock-was-set-back.md) | An edge distrusted old keys after a clock was set back |
| [failed-start-flooded-too-little](failed-start-flooded-too-little.md) | The course of a failed start flooded too little |
| [floods-at-rest](floods-at-rest.md) | A phase's dropped queries could depend on the pace of its play |
| [gap-was-sampled](gap-was-sampled.md) | A change between two dates was only sampled |
| [go-rests-on-estimated-load](go-rests-on-estimated-load.md) | A large run's `go` rested on an approximation of the load |
| [hold-down-of-no-length](hold-down-of-no-length.md) | With a hold-down of `0s`, the fast path never ended it |
| [idle-site-was-short](idle-site-was-short.md) | A site with one query in 80 seconds needed 29 a second, so months of a small run were played |
| [lane-that-was-out-was-saturated](lane-that-was-out-was-saturated.md) | A lane that was out of service counted as saturated |
| [listing-called-a-sound-inventory-damaged](listing-called-a-sound-inventory-damaged.md) | After an update of one owner, a sound inventory was called damaged |
| [loud-few-escaped-the-census](loud-few-escaped-the-census.md) | A few loud resolvers escaped the census |
| [needed-is-too-low](needed-is-too-low.md) | `needed` was far too low after an outage, for fragments, and under the sample |
| [needed-misses-four-more-loads](needed-misses-four-more-loads.md) | `needed` lost bursts after an observation, in a TCP outage and under the sample, and grew with the capacity |
| [no-go-rested-on-an-estimate](no-go-rested-on-an-estimate.md) | A `no-go` that was too large to play could rest on nothing but an estimate |
| [old-key-skipped-the-hold-down](old-key-skipped-the-hold-down.md) | A key of long ago skipped the hold-down |
| [old-key-was-learned-through-a-fault](old-key-was-learned-through-a-fault.md) | An old key counted as learned by a resolver that could fetch nothing |
| [old-log-excused-a-caches-lack](old-log-excused-a-caches-lack.md) | An old log excused a cache's later lack |
| [older-label-beat-a-newer](older-label-beat-a-newer.md) | An older label beat a newer one |
| [outranked-date-set-the-origin](outranked-date-set-the-origin.md) | A date that no row showed set the origin |
| [owners-panicked-without-promises](owners-panicked-without-promises.md) | `owners` panicked on a record with a saved lag and no promises |
| [play-all-estimated-the-load](play-all-estimated-the-load.md) | `--play-all` reported an estimate of the load |
| [play-all-gave-the-load-without-drops](play-all-gave-the-load-without-drops.md) | `--play-all` gave the load of a root that drops nothing |
| [play-missed-queries](play-missed-queries.md) | The play lacked a few queries that the plain scheduler sends |
| [restart-brought-a-timer-forward](restart-brought-a-timer-forward.md) | Skipping passed over a timer that a restart brought forward |
| [retries-cross-into-the-next-phase](retries-cross-into-the-next-phase.md) | `needed` missed the tries that follow a burst, and more in short phases |
| [revised-stakes-forgot-clients-without-users](revised-stakes-forgot-clients-without-users.md) | Revised stakes forgot a cache's clients without users |
| [runner-came-into-doubt-unseen](runner-came-into-doubt-unseen.md) | A runner came into doubt without its flood |
| [runner-was-final-too-soon](runner-was-final-too-soon.md) | A runner was taken for final before its last fetch |
| [sensitivity-called-the-turn-minor](sensitivity-called-the-turn-minor.md) | `sensitivity` called the one assumption that turns a `go` minor |
| [sensitivity-looks-wrong-way](sensitivity-looks-wrong-way.md) | `sensitivity` looked for a turn on one side only |
| [sensitivity-misses-what-decides](sensitivity-misses-what-decides.md) | `sensitivity` missed a promise, a flood, and all that lay ahead |
| [skipping-passed-over-two-dates](skipping-passed-over-two-dates.md) | Skipping passed over two dates |
| [stand-in-heeded-only-its-home](stand-in-heeded-only-its-home.md) | The fast path missed a slow clock's doubt that the plain scheduler had |
| [throngs-fell-under-every-floor](throngs-fell-under-every-floor.md) | Resolvers in step were missed if they were split over routes, periods or cycles |
| [tries-that-playing-missed](tries-that-playing-missed.md) | The try after a rejected reply took no capacity, and loss never combined with drops |
| [ttl-change-doubles-an-echo](ttl-change-doubles-an-echo.md) | A change of TTL counted an echo twice, and failed resolvers that nothing fails |
| [ttl-cut-hid-an-overlap](ttl-cut-hid-an-overlap.md) | After a cut of the TTL, `needed` lacked the seconds in which two rounds overlap |
| [undated-program-was-tried-at-two-instants](undated-program-was-tried-at-two-instants.md) | An undated program's anchors were tried at only two instants |
| [unlike-rhythms-met-unseen](unlike-rhythms-met-unseen.md) | `needed` missed the meeting of unlike periods, of turns of a cycle, and of a throng with a steady load |
| [unplayed-no-go-can-be-false](unplayed-no-go-can-be-false.md) | A `no-go` that was not played could be false |
| [update-kept-the-old-census](update-kept-the-old-census.md) | An update kept the old census |

## Input was misread or dropped

A reader took a file, a packet or a flag for something else, or passed over a part of it in silence. The rule is to [refuse what would be lost or misread](../guarding-files.md).

| File | Bug |
|---|---|
| [a-sweep-answered-another-question](a-sweep-answered-another-question.md) | A sweep answered another question than was asked |
| [api-dropped-a-repeated-field](api-dropped-a-repeated-field.md) | The API dropped a field that was given twice |
| [api-ignored-parts-of-requests](api-ignored-parts-of-requests.md) | The API ignored parts of a request |
| [api-replaced-bytes-that-are-not-utf-8](api-replaced-bytes-that-are-not-utf-8.md) | The API replaced bytes that are not UTF-8, and saved the result |
| [binds-signed-key-response-was-one-zone](binds-signed-key-response-was-one-zone.md) | BIND's signed key response was read as one zone |
| [blank-cell-lifted-a-lag](blank-cell-lifted-a-lag.md) | A blank cell in a dated sheet lifted a lag |
| [captures-were-left-out-in-silence](captures-were-left-out-in-silence.md) | Sites, files and packets were left out without a word |
| [ceremony-plan-was-kinder-than-its-bundles](ceremony-plan-was-kinder-than-its-bundles.md) | A ceremony's plan was kinder than its bundles |
| [coloured-line-lost-its-key](coloured-line-lost-its-key.md) | A line with a colour code lost its key in silence |
| [copied-capture-counted-twice](copied-capture-counted-twice.md) | A copy of a capture passed for another site |
| [copies-and-late-packets-were-miscounted](copies-and-late-packets-were-miscounted.md) | Copies and late packets were miscounted |
| [ed448-response-was-called-damaged](ed448-response-was-called-damaged.md) | A sound Ed448 response was called damaged |
| [file-of-strays-hid-a-jump](file-of-strays-hid-a-jump.md) | A file of stray dates hid a jump |
| [joined-xml-lost-its-later-documents](joined-xml-lost-its-later-documents.md) | Of joined XML files only the first was read |
| [knots-slot-was-checked-late](knots-slot-was-checked-late.md) | The first hour of each of Knot's slots went unchecked |
| [listed-links-were-not-read](listed-links-were-not-read.md) | Sound packets and files were misread or refused |
| [listed-times-added-up](listed-times-added-up.md) | Times listed with commas or spaces were added up into one |
| [one-capture-blinded-watch](one-capture-blinded-watch.md) | One bad or misdated capture blinded `watch` |
| [promise-of-nobody-was-saved](promise-of-nobody-was-saved.md) | A promise of nobody's owner was saved |
| [queries-counted-twice-or-never](queries-counted-twice-or-never.md) | A query counted twice, or not at all |
| [repeated-flag-took-its-last-value](repeated-flag-took-its-last-value.md) | A flag that was given twice silently took its last value |
| [second-hosts-flag-dropped-the-first](second-hosts-flag-dropped-the-first.md) | A second `--hosts` dropped the first fleet |
| [signal-logs-were-misread](signal-logs-were-misread.md) | Logs of signals lost tags and sources without a word |
| [signed-files-of-dig-and-knot](signed-files-of-dig-and-knot.md) | `check --against` misread what dig and Knot write |
| [site-number-passed-for-a-date](site-number-passed-for-a-date.md) | A site's number passed for part of a date |
| [state-said-more-than-was-read](state-said-more-than-was-read.md) | A state file said more than was read |
| [stray-date-hid-a-jump](stray-date-hid-a-jump.md) | One packet with a wrong date hid a jump |
| [stream-began-within-a-message](stream-began-within-a-message.md) | A TCP stream was taken to begin with a query |
| [sweep-labelled-what-it-did-not-rehearse](sweep-labelled-what-it-did-not-rehearse.md) | `sweep` labelled a variant with values that it did not rehearse |
| [sweep-varies-something-else](sweep-varies-something-else.md) | `sweep --vary` rehearsed something other than what was asked |
| [three-slips-went-unnamed](three-slips-went-unnamed.md) | Three slips of an operator were passed over, or got advice that could not work |
| [totals-and-captions-become-resolvers](totals-and-captions-become-resolvers.md) | Totals and captions became resolvers, and titles were refused |
| [two-backups-in-one-file](two-backups-in-one-file.md) | Two backups in one file were "Intact", and the older one was restored |
| [watch-believed-a-cache](watch-believed-a-cache.md) | `watch` believed an answer that was not authoritative |
| [watch-misjudged-replies](watch-misjudged-replies.md) | `watch` misjudged four kinds of reply |
| [watch-passed-odd-key-flags](watch-passed-odd-key-flags.md) | `watch` passed keys that verify nothing |

## The gate weighed only part of the record

Another order of amendments, or news that proved nothing, lifted an objection or raised a needless one. Now [an amendment is routine or needs a reason](../routine-amendments.md), [only later evidence lifts a lag](../only-evidence-lifts-a-lag.md), and [there is one margin](../one-margin.md).

| File | Bug |
|---|---|
| [added-users-hid-a-doubt](added-users-hid-a-doubt.md) | Added users hid a later doubt within a grace |
| [amendments-reason-answered-for-lost-users](amendments-reason-answered-for-lost-users.md) | An amendment's own reason answered for the users that it took |
| [another-log-answered-for-a-posted-finding](another-log-answered-for-a-posted-finding.md) | Another log of its day answered for a posted finding |
| [any-reason-cleared-the-losses](any-reason-cleared-the-losses.md) | Any reason cleared the count of dropped resolvers |
| [any-setting-excused-missed-probes](any-setting-excused-missed-probes.md) | Any change of a setting excused missed probes |
| [approval-covered-another-date](approval-covered-another-date.md) | An approval covered a date on which the step was no go |
| [corrected-key-tag-keeps-lag](corrected-key-tag-keeps-lag.md) | A mistyped `--key` leaves its lag after the correction |
| [correction-skipped-the-approvals](correction-skipped-the-approvals.md) | A correction got around the approvals |
| [dropped-spare-key-blocks-review](dropped-spare-key-blocks-review.md) | Dropping a spare key stops the review of the logs |
| [early-evidence-escaped](early-evidence-escaped.md) | Evidence that was entered before its date escaped the gate |
| [erased-evidence-is-exempt](erased-evidence-is-exempt.md) | Erasing evidence passed for bringing newer evidence |
| [foreign-tag-day-was-dropped](foreign-tag-day-was-dropped.md) | A day with only foreign tags was passed over |
| [foreign-tag-passed-for-a-key](foreign-tag-passed-for-a-key.md) | A foreign tag passed for the key that a resolver lacked |
| [gate-opened-where-its-search-had-not-looked](gate-opened-where-its-search-had-not-looked.md) | The gate opened wherever its search had not looked |
| [help-before-bad-news](help-before-bad-news.md) | An amendment that comes before the bad news needs no reason |
| [help-hidden-by-other-amendments](help-hidden-by-other-amendments.md) | Other amendments hide help that came before the bad news |
| [kept-id-hid-a-turn](kept-id-hid-a-turn.md) | A no-go `revoke` could be renamed past the gate |
| [lacks-saved-apart-made-no-lag](lacks-saved-apart-made-no-lag.md) | Lacks that were saved apart made no lag |
| [lag-forgot-unnamed-resolvers](lag-forgot-unnamed-resolvers.md) | A lag forgot the large resolvers that it did not name |
| [lag-outlives-its-forecast](lag-outlives-its-forecast.md) | A lag stands although the forecast now has its lack |
| [limit-raised-before-bad-news](limit-raised-before-bad-news.md) | Limits that were loosened before the bad news opened the gate |
| [looks-elsewhere-lifted-departures](looks-elsewhere-lifted-departures.md) | A look that was elsewhere hid or lifted a departure |
| [manual-setting-lifts-lag-into-go](manual-setting-lifts-lag-into-go.md) | A setting lifts a lag although every phase stays a go |
| [namings-lifted-a-lag](namings-lifted-a-lag.md) | Wrong names of tags lifted a saved lag |
| [neighbour-hides-lack](neighbour-hides-lack.md) | A sound signal hides a lack of the same day |
| [neighbour-lifts-lag-next-day](neighbour-lifts-lag-next-day.md) | A neighbour's signal ends a lack on the next day |
| [neighbour-makes-a-retraction-routine](neighbour-makes-a-retraction-routine.md) | A neighbour's signal makes a retraction routine |
| [newcomer-hid-lost-users](newcomer-hid-lost-users.md) | A newcomer hid the users that another resolver lost |
| [a-lag-used-the-room-for-chance](a-lag-used-the-room-for-chance.md) | A lag used up the room that a `go` needs for chance |
| [stale-state-needs-a-reason](stale-state-needs-a-reason.md) | A stale state needs a reason if the table of owners gives `updates` |
| [the-first-seed-excused-a-lack](the-first-seed-excused-a-lack.md) | The first seed excused a lack on all |
| [newcomers-hid-a-strangers-jump](newcomers-hid-a-strangers-jump.md) | Small newcomers hid a stranger's jump |
| [newcomers-promise-opened-the-gate](newcomers-promise-opened-the-gate.md) | A new resolver's promised install needed no reason |
| [newcomers-raised-estimate-hid-lost-users](newcomers-raised-estimate-hid-lost-users.md) | A newcomer's raised estimate hid the users that another resolver lost |
| [news-within-a-log-lifted-no-lag](news-within-a-log-lifted-no-lag.md) | Good news before the last day of a log lifted no lag |
| [observation-hid-a-lag](observation-hid-a-lag.md) | A later observation, or a longer log, lifted a lag of the signals |
| [old-log-lifted-a-lag-of-shares](old-log-lifted-a-lag-of-shares.md) | An old log lifted a lag of the shares after an amendment |
| [older-captures-lifted-a-departure](older-captures-lifted-a-departure.md) | Older captures lifted a departure |
| [one-named-tag-hid-a-lag](one-named-tag-hid-a-lag.md) | With one key named, no log could show a lag |
| [other-dates-hid-a-turn](other-dates-hid-a-turn.md) | An amendment made a refused step a go without a turn, if its date was not the planned one |
| [others-lifted-a-named-lag](others-lifted-a-named-lag.md) | Another source's signal lifted the lag of a named resolver |
| [outage-hid-an-objection-under-the-seal](outage-hid-an-objection-under-the-seal.md) | An outage hid an objection under the seal |
| [part-of-the-sites-lifted-a-jump](part-of-the-sites-lifted-a-jump.md) | Captures of only some sites lifted a jump |
| [posted-finding-was-believed](posted-finding-was-believed.md) | A posted finding was believed without its log |
| [posted-findings-did-not-add-up](posted-findings-did-not-add-up.md) | Findings that were posted without their logs did not add up |
| [postponed-zsk-roll-is-called-a-turn](postponed-zsk-roll-is-called-a-turn.md) | A postponement that moves the ZSK rolls too needs a reason |
| [postponement-mixes-with-other-amendments](postponement-mixes-with-other-amendments.md) | A postponement is taken to include earlier amendments |
| [promise-past-the-end-was-not-marked](promise-past-the-end-was-not-marked.md) | An install that was promised for after the plan's end was never marked |
| [quick-amendments-hid-a-turn](quick-amendments-hid-a-turn.md) | Two quick amendments of a rehearsal hid a turn, or blamed the wrong one |
| [real-keys-are-refused](real-keys-are-refused.md) | A record could not be given its real keys |
| [replaced-objection-needs-no-seal](replaced-objection-needs-no-seal.md) | One objection replaces another unnoticed |
| [same-evidence-lifted-its-finding](same-evidence-lifted-its-finding.md) | The same log or capture lifted its own finding |
| [saved-jump-ignores-later-users](saved-jump-ignores-later-users.md) | A saved jump is weighed only once |
| [saved-jumps-were-lost](saved-jumps-were-lost.md) | Saved jumps were lost without news of their sources |
| [saved-lag-outlives-its-evidence](saved-lag-outlives-its-evidence.md) | A saved lag outlives the evidence against it |
| [saved-lag-was-forgotten](saved-lag-was-forgotten.md) | A saved lag of the signals was lost to other findings |
| [saved-signals-left-out-the-last-days](saved-signals-left-out-the-last-days.md) | `observe --save` left out a log's last days, and saved the older good news |
| [seal-missed-a-saved-lag](seal-missed-a-saved-lag.md) | `--seal` did not notice a lag that a colleague had saved |
| [seal-omitted-objections](seal-omitted-objections.md) | The seal stayed although the objections changed |
| [set-anchors-settled-a-digest-unlisted](set-anchors-settled-a-digest-unlisted.md) | `--set anchors` settled a digest without being listed |
| [shared-address-lifted-a-lag](shared-address-lifted-a-lag.md) | One program's signal lifted the lag of another at its address |
| [shown-step-crowded-out-a-broken-server](shown-step-crowded-out-a-broken-server.md) | Servers that showed the next step crowded out a broken one |
| [signals-outlived-a-correction](signals-outlived-a-correction.md) | Signals that were compared with a mistyped date stayed good news |
| [signals-were-judged-only-once](signals-were-judged-only-once.md) | Saved signals were judged only when they were saved |
| [swapped-tags-opened-the-gate](swapped-tags-opened-the-gate.md) | Mixed-up names of tags opened the gate without an entry |
| [upkeep-cost-a-reason](upkeep-cost-a-reason.md) | The guides' own upkeep cost a reason |
| [very-slow-clock-made-a-drill](very-slow-clock-made-a-drill.md) | A very slow clock made a drill of a real step |
| [watch-objected-to-the-step-itself](watch-objected-to-the-step-itself.md) | `watch` objected to the very step that was about to be saved |

## An answer did not say what was known

A page, a message or a piece of advice claimed more than its result showed, or left out what that rests on. No single rule prevents this.

| File | Bug |
|---|---|
| [a-preview-said-there-was-no-promise](a-preview-said-there-was-no-promise.md) | A preview said that there was no promise |
| [a-samples-peak-was-marked-exact](a-samples-peak-was-marked-exact.md) | A sample's peak was marked exact |
| [a-study-named-only-its-run](a-study-named-only-its-run.md) | A study named only its run |
| [a-tie-of-seeds-hid-a-risk](a-tie-of-seeds-hid-a-risk.md) | A tie of seeds hid a risk |
| [a-trials-trial-forgot-the-record](a-trials-trial-forgot-the-record.md) | A trial's trial forgot the record |
| [advice-does-not-save](advice-does-not-save.md) | A resolver still failed after "what would have saved it" |
| [advice-took-a-doubt-for-a-fact](advice-took-a-doubt-for-a-fact.md) | Advice took a doubt for a fact |
| [backout-took-a-planned-revocation-for-a-fact](backout-took-a-planned-revocation-for-a-fact.md) | `backout --at` said that a key "was revoked" in a step that was only planned |
| [capacity-of-another-moment](capacity-of-another-moment.md) | A need was set against the capacity of another moment |
| [diff-took-doubt-for-repair](diff-took-doubt-for-repair.md) | `diff` called a resolver repaired when it had only become unknown |
| [draws-hid-their-ranges](draws-hid-their-ranges.md) | Draws hid, misworded and misplotted their ranges |
| [earliest-stride-claims-rule](earliest-stride-claims-rule.md) | `sweep --earliest` blamed a timing rule for dates that only its stride had passed over |
| [harmless-cache-was-charged](harmless-cache-was-charged.md) | `owners` charged a harmless cache for the clients that another fails |
| [observe-compared-unplayed-time](observe-compared-unplayed-time.md) | `observe`, `backout` and `sensitivity` told of time that was not played |
| [owners-charge-unreal-harm](owners-charge-unreal-harm.md) | `owners` charged for a risk that the run shows to have passed |
| [pages-read-better-than-the-record](pages-read-better-than-the-record.md) | Pages read better than the record |
| [presumed-verdicts-showed-no-progress](presumed-verdicts-showed-no-progress.md) | Verdicts that began beside the play showed no progress |
| [promise-kept-early-was-overdue](promise-kept-early-was-overdue.md) | A promise that was kept early was overdue |
| [rehearsal-printed-a-date-it-did-not-use](rehearsal-printed-a-date-it-did-not-use.md) | A rehearsal printed and saved a `--performed` date that it did not use |
| [repair-advice-left-out-amendments](repair-advice-left-out-amendments.md) | The advice for a lost population did not repair a run that had been updated |
| [saved-write-said-nothing-was-saved](saved-write-said-nothing-was-saved.md) | A command that had saved its write exited 2 |
| [saved-writes-were-denied](saved-writes-were-denied.md) | Four answers denied a write that was saved |
| [small-faults-of-the-forms](small-faults-of-the-forms.md) | Small faults of the console's forms |
| [stopped-sensitivity-has-no-result](stopped-sensitivity-has-no-result.md) | A `sensitivity` that is stopped early has no result |
| [stories-told-of-unplayed-time](stories-told-of-unplayed-time.md) | Stories, exports and pages told of time that was not played |
| [studies-hide-what-go-rests-on](studies-hide-what-go-rests-on.md) | `sweep`, `remedy` and the Go API gave a `go` without its promises and assumptions |
| [studies-keep-quiet](studies-keep-quiet.md) | `remedy` and `size` left out what their answers rest on |
| [trial-of-trial-forgets-past](trial-of-trial-forgets-past.md) | A trial of a trial forgot the real rollover's past |
| [unknown-looks-well](unknown-looks-well.md) | Pages showed what was not known as good news |
| [worst-step-recovered-unplayed](worst-step-recovered-unplayed.md) | The worst step was not the one in which everybody failed |

## A race, a repeat or a late copy

Something changed between a look and an act, or a write was sent twice. In the journal, [a refusal holds for every earlier copy](../final-refusals.md), and [only the ledger says that nothing was saved](../one-outcome.md).

| File | Bug |
|---|---|
| [a-late-cue-cast-a-lost-troupe](a-late-cue-cast-a-lost-troupe.md) | A late copy of a cue could bring a lost troupe back, without the cues since |
| [a-play-begun-again-passed-for-heard](a-play-begun-again-passed-for-heard.md) | A play that was begun again could pass for one that had been heard |
| [a-play-overtook-its-own-stop](a-play-overtook-its-own-stop.md) | A play overtook its own stop |
| [a-slip-hid-the-owners-remedy](a-slip-hid-the-owners-remedy.md) | A slip hid the owners' remedy |
| [acknowledged-note-was-dropped](acknowledged-note-was-dropped.md) | The note of a finding or an amendment was acknowledged and dropped |
| [amended-no-go-exited-0](amended-no-go-exited-0.md) | A no-go exited 0 if it was amended at the end of the wait |
| [approval-outlived-its-take-back](approval-outlived-its-take-back.md) | A delayed approval was saved after its take-back |
| [coordinator-paused-after-an-outage](coordinator-paused-after-an-outage.md) | A coordinator paused after an outage, or could panic |
| [copy-of-a-change-overtook-its-refusal](copy-of-a-change-overtook-its-refusal.md) | A copy of a change overtook its refusal |
| [copy-of-a-promise-brought-it-back](copy-of-a-promise-brought-it-back.md) | A copy of a promise brought back a date that had slipped |
| [deleted-runs-report-had-seed-0](deleted-runs-report-had-seed-0.md) | The report of a run that was deleted before its write was answered named seed 0 |
| [deletion-looks-like-lost-blob](deletion-looks-like-lost-blob.md) | A deletion during a backup looked like a lost inventory |
| [deletion-refuses-others-signals](deletion-refuses-others-signals.md) | Deleting a run refuses another run's signals |
| [deletion-starved-and-left-inputs](deletion-starved-and-left-inputs.md) | A deletion starved, and left refused inputs |
| [download-loses-or-keeps-blobs](download-loses-or-keeps-blobs.md) | A download of a checkpoint lost some blobs and kept deleted ones |
| [dry-run-mixed-two-states](dry-run-mixed-two-states.md) | A dry run mixed two states |
| [folder-set-aside-was-cleared-away](folder-set-aside-was-cleared-away.md) | A folder that was being replaced could be cleared away as an abandoned draft |
| [forms-act-on-another-state](forms-act-on-another-state.md) | Forms acted twice, or on a run that had changed |
| [issue-and-revoke-raced-a-rotation](issue-and-revoke-raced-a-rotation.md) | `issue` and `revoke` raced a rotation |
| [late-approval-of-a-correction-outlived-its-take-back](late-approval-of-a-correction-outlived-its-take-back.md) | A correction's late approval outlived its take-back |
| [late-deletion-took-namesakes](late-deletion-took-namesakes.md) | A late deletion of a sweep took newer runs of the same names |
| [late-finding-repeated-a-colleagues-note](late-finding-repeated-a-colleagues-note.md) | A late copy of a finding put a colleague's note into a second entry |
| [late-write-was-answered-with-a-namesake](late-write-was-answered-with-a-namesake.md) | A late write changed a namesake, or was answered with it |
| [observe-lost-a-race](observe-lost-a-race.md) | `observe` exited 4 if a colleague moved a date meanwhile |
| [planners-refusal-was-not-final](planners-refusal-was-not-final.md) | A planner's refusal did not settle their earlier copy |
| [race-refused-a-look-or-a-cancellation](race-refused-a-look-or-a-cancellation.md) | A race alone refused a look or a cancellation |
| [reason-without-a-seal](reason-without-a-seal.md) | A reason without `--seal` answered objections that came later |
| [refused-removal-was-saved](refused-removal-was-saved.md) | A refused removal was saved later |
| [repeated-add-made-two-nodes](repeated-add-made-two-nodes.md) | A repeated `cluster add` made two nodes |
| [repeated-addition-met-a-taken-port](repeated-addition-met-a-taken-port.md) | A repeated addition was refused for a port that it had chosen itself |
| [repeated-addition-was-not-recognised](repeated-addition-was-not-recognised.md) | A repeated addition or finding could be saved again, or refused |
| [repeated-log-doubled-its-note](repeated-log-doubled-its-note.md) | A repeated log doubled its note |
| [repeated-log-was-saved-again](repeated-log-was-saved-again.md) | A repeated log was saved again after other writes |
| [second-addition-restored-nothing](second-addition-restored-nothing.md) | A second addition restored nothing |
| [slips-that-did-not-slip](slips-that-did-not-slip.md) | Some promises slipped and still held |
| [slow-amendment-reached-a-namesake](slow-amendment-reached-a-namesake.md) | An amendment that began on a rehearsal was saved in the real rollover that took its name |
| [spare-came-back-with-a-wrong-past](spare-came-back-with-a-wrong-past.md) | A copy of a troupe that had missed cues came back, and changed the records |
| [status-misses-handover](status-misses-handover.md) | `status` said that no node answers when the command that it had joined ended |
| [stopped-node-wrote-its-mark](stopped-node-wrote-its-mark.md) | A node wrote into its folder after it had stopped |
| [stopping-leader-began-a-play](stopping-leader-began-a-play.md) | A leader that was stopping began a play again |
| [two-sound-looks-ended-approvals](two-sound-looks-ended-approvals.md) | Two sound looks at once ended the approvals |
| [write-outlived-its-authority](write-outlived-its-authority.md) | A write outlived its authority |
| [write-refused-with-a-colleagues](write-refused-with-a-colleagues.md) | A valid write is refused along with a colleague's |

## A node or a folder had forgotten, or not heard

After a restart, a restore or a missed change, a member acted on its own old state. A replica [distrusts every start](../start-up-rule.md), and [commands that change members ask the journal first](site-and-journal-disagreed.md).

| File | Bug |
|---|---|
| [absent-worker-was-not-awaited](absent-worker-was-not-awaited.md) | A run did not wait for some workers that were away |
| [command-began-a-second-history](command-began-a-second-history.md) | A command began a second history |
| [coordinators-idled-after-a-recovery](coordinators-idled-after-a-recovery.md) | Coordinators that ran on through a recovery computed nothing |
| [cut-off-replica-answered-repeat](cut-off-replica-answered-repeat.md) | A replica that was cut off answered a repeat with a deleted run |
| [delete-left-superseded-blocks](delete-left-superseded-blocks.md) | `delete` left the blocks of superseded phases |
| [early-survivor-hid-a-lost-majority](early-survivor-hid-a-lost-majority.md) | An early survivor hid a lost majority |
| [first-replicas-began-again](first-replicas-began-again.md) | The first replicas began a second history |
| [folder-without-ports-was-ruined](folder-without-ports-was-ruined.md) | A restored folder was ruined by a command before its first start |
| [founders-that-nobody-could-call](founders-that-nobody-could-call.md) | Founders that nobody could call began again |
| [founders-were-not-called](founders-were-not-called.md) | Founders from an image began again beside survivors |
| [handed-out-key-could-not-be-revoked](handed-out-key-could-not-be-revoked.md) | A key whose folder had been moved away could not be revoked |
| [leader-decided-on-a-state-that-lagged](leader-decided-on-a-state-that-lagged.md) | A leader decided on a state that lagged |
| [lone-replica-began-again](lone-replica-began-again.md) | A lone replica began an empty journal, and its backup replaced the good one |
| [lost-marks-let-a-journal-begin-again](lost-marks-let-a-journal-begin-again.md) | A journal began again wherever its mark was missing |
| [members-lost-the-cluster](members-lost-the-cluster.md) | Members lost a working cluster |
| [missed-removal-stalls-a-majority](missed-removal-stalls-a-majority.md) | A replica that has missed a removal stalls a majority |
| [move-after-a-recovery-never-spread](move-after-a-recovery-never-spread.md) | A move after a recovery never spread |
| [moved-coordinator-was-not-found](moved-coordinator-was-not-found.md) | Nobody found a coordinator that had moved |
| [moved-replica-called-only-founders](moved-replica-called-only-founders.md) | A moved replica called only the founders |
| [old-site-repeated-a-recovery](old-site-repeated-a-recovery.md) | A folder from a backup began an era that there had been already |
| [old-site-revoked-the-wrong-key](old-site-revoked-the-wrong-key.md) | A folder from a backup said that it had revoked a key of which it knew nothing |
| [parted-coordinators-resumed-a-run-for-ever](parted-coordinators-resumed-a-run-for-ever.md) | Parted coordinators resumed a run for ever |
| [polling-restarted-the-lotteries](polling-restarted-the-lotteries.md) | Asking for progress began the further lotteries again |
| [polling-starved-runs](polling-starved-runs.md) | Polling runs in turn kept them from finishing |
| [quick-moves-strand-a-worker](quick-moves-strand-a-worker.md) | Moves in quick succession stranded a worker |
| [quick-removals-stranded-a-client](quick-removals-stranded-a-client.md) | Three quick removals stranded a client that was at work |
| [quick-restart-let-founders-fork](quick-restart-let-founders-fork.md) | A quick restart let removed founders fork |
| [read-only-founders-begin-again](read-only-founders-begin-again.md) | Founders with read-only folders began again |
| [recovery-beside-a-working-cluster](recovery-beside-a-working-cluster.md) | `recover` began a second history beside a working cluster |
| [recovery-brought-a-seal-back](recovery-brought-a-seal-back.md) | A recovery brought a seal back |
| [recovery-had-no-warrant](recovery-had-no-warrant.md) | A recovery stranded members that still reached a replica |
| [removal-was-announced-too-soon](removal-was-announced-too-soon.md) | A removal was announced too soon |
| [removed-node-kept-a-valid-key](removed-node-kept-a-valid-key.md) | A removed node could keep or get a valid key |
| [replaced-machine-began-empty](replaced-machine-began-empty.md) | A replaced machine began an empty journal |
| [replaced-replica-still-counted](replaced-replica-still-counted.md) | A replica and its replacement both counted |
| [restore-joins-two-histories](restore-joins-two-histories.md) | Replicas that were restored from different journals formed one cluster |
| [retry-solved-again](retry-solved-again.md) | A retry solved the load again |
| [revoked-replica-was-believed](revoked-replica-was-believed.md) | A revoked replica's key could erase the journal, and answer operators |
| [rotation-from-a-retired-authority](rotation-from-a-retired-authority.md) | A folder that had missed a rotation gave out keys that nobody accepted |
| [salvaged-backup-is-empty](salvaged-backup-is-empty.md) | A folder that had lost its journal gave an empty backup |
| [second-restore-revived-a-revoked-key](second-restore-revived-a-revoked-key.md) | A second restore revived a revoked key |
| [site-and-journal-disagreed](site-and-journal-disagreed.md) | The folder and the journal disagreed about keys, and the journal stayed down |
| [stale-folder-readmitted-the-revoked](stale-folder-readmitted-the-revoked.md) | A folder that had missed a revocation gave that member a new key |
| [stale-folder-recovered-a-working-cluster](stale-folder-recovered-a-working-cluster.md) | A folder that had missed a rotation could recover a working cluster |
| [status-missed-a-moved-node](status-missed-a-moved-node.md) | `status` showed a moved node as down for good |
| [tools-trusted-a-folder-that-had-not-heard](tools-trusted-a-folder-that-had-not-heard.md) | Tools trusted a folder that had missed a saved change |
| [upload-spared-on-one-replica](upload-spared-on-one-replica.md) | A deletion through another replica did not spare a fresh upload |
| [vouching-let-founders-fork](vouching-let-founders-fork.md) | Vouching let outgrown founders fork |
| [worker-kept-a-revoked-coordinator](worker-kept-a-revoked-coordinator.md) | A worker kept its link to a revoked coordinator |
| [workers-stayed-cut-off](workers-stayed-cut-off.md) | Workers stayed with a coordinator that had lost the journal |

## A fixed deadline

A fixed wait or number of tries took a slow link, disk or peer for a dead one, or did not suit the work. The replicas' waits now [grow with measured round trips and write times](../distant-replicas.md).

| File | Bug |
|---|---|
| [a-distant-crews-travel-counted-as-work](a-distant-crews-travel-counted-as-work.md) | A distant crew's travel counted as work |
| [a-finished-report-seemed-stalled](a-finished-report-seemed-stalled.md) | A finished report seemed to have stalled |
| [backup-gives-up-with-its-replica](backup-gives-up-with-its-replica.md) | `backup` failed when the command that it had joined ended |
| [backup-waited-for-a-hung-disk](backup-waited-for-a-hung-disk.md) | A backup waited for a hung disk |
| [bare-majority-lost-its-elections](bare-majority-lost-its-elections.md) | A bare majority lost its elections |
| [call-given-up-after-one-replica](call-given-up-after-one-replica.md) | A call was given up before a second replica had been tried |
| [change-refused-after-a-cold-start](change-refused-after-a-cold-start.md) | A change of members was refused just after a cold start |
| [checkpoint-never-arrived-over-a-slow-link](checkpoint-never-arrived-over-a-slow-link.md) | A replica that needed a checkpoint never caught up over a slow link |
| [distant-replicas-lose-their-leader](distant-replicas-lose-their-leader.md) | Distant replicas kept forgetting their leader |
| [distant-worker-never-joined](distant-worker-never-joined.md) | A distant worker never joined |
| [every-restart-listened-again](every-restart-listened-again.md) | Every restart listened again |
| [false-alarm-split-the-next-election](false-alarm-split-the-next-election.md) | A false alarm split the next election |
| [far-nodes-passed-for-dead](far-nodes-passed-for-dead.md) | From afar, healthy nodes passed for dead, and `cluster recover` went on beside them |
| [far-worker-never-settled](far-worker-never-settled.md) | A far worker went back and forth between two coordinators |
| [interrupted-recovery-went-on](interrupted-recovery-went-on.md) | After Ctrl-C or `--timeout`, `cluster recover` went on beside a working cluster |
| [large-input-never-fetched-over-a-slow-link](large-input-never-fetched-over-a-slow-link.md) | A run never finished if one input took a coordinator over 5 s to fetch |
| [large-result-passed-for-silence](large-result-passed-for-silence.md) | A large result passed for silence |
| [late-heartbeat-split-the-election](late-heartbeat-split-the-election.md) | A late heartbeat split the election |
| [new-leader-refused-a-change](new-leader-refused-a-change.md) | A new leader refused to add or remove a node |
| [new-leader-refused-a-sound-revocation](new-leader-refused-a-sound-revocation.md) | A new leader refused to revoke a dead replica |
| [nodes-spin-in-an-outage](nodes-spin-in-an-outage.md) | Workers redialled without rest, and a damaged replica restarted for ever |
| [one-reader-held-up-others](one-reader-held-up-others.md) | A slow reader was cut off, and paused ones held up all others |
| [one-slow-write-refused-a-change](one-slow-write-refused-a-change.md) | One slow write refused a change |
| [play-stopped-while-a-worker-restarted](play-stopped-while-a-worker-restarted.md) | A play stopped while its large worker restarted |
| [reminders-never-came-from-afar](reminders-never-came-from-afar.md) | The calls to removed founders never came from afar |
| [restarts-ended-a-long-call](restarts-ended-a-long-call.md) | Restarting the replicas one at a time ended a long call with exit 4 |
| [running-watch-missed-news](running-watch-missed-news.md) | A running `watch` missed a jump, or saw one in a copy |
| [running-watch-went-deaf](running-watch-went-deaf.md) | A running watch stopped reading, and showed that all was well |
| [silent-replica-passed-for-full](silent-replica-passed-for-full.md) | A silent replica passed for a full one |
| [slow-disks-elect-no-leader](slow-disks-elect-no-leader.md) | No leader lasted while most disks were very slow |
| [slow-disks-pre-vote-cost-elections](slow-disks-pre-vote-cost-elections.md) | A slow disk's pre-vote cost elections |
| [slow-upload-taken-for-a-frozen-replica](slow-upload-taken-for-a-frozen-replica.md) | Over a slow link an inventory could never be sent |
| [upload-floods-slow-links-between-replicas](upload-floods-slow-links-between-replicas.md) | An upload flooded slow links between replicas, and other writes got a false "no quorum" |
| [wait-gave-up-a-coordinator-it-could-not-ask](wait-gave-up-a-coordinator-it-could-not-ask.md) | A wait gave up a run whose coordinator it could not ask |

## Work or memory without a bound

A cost or a wait grew unchecked, or the guard of memory counted it wrongly. Now [every command and request is confined](../confinement.md), and [caches and runs share one budget](../memory-budget.md).

| File | Bug |
|---|---|
| [a-leader-took-the-blame-for-its-own-worker](a-leader-took-the-blame-for-its-own-worker.md) | A leader took the blame for its own worker |
| [a-play-kept-its-jobs-scenes](a-play-kept-its-jobs-scenes.md) | A play kept the scenes of earlier rounds |
| [a-team-slowed-a-tiny-play](a-team-slowed-a-tiny-play.md) | A team of helpers slowed a tiny play |
| [backup-in-a-tmpfs-killed-its-replica](backup-in-a-tmpfs-killed-its-replica.md) | A backup in a tmpfs killed its replica |
| [a-wait-was-blamed-for-the-nodes-memory](a-wait-was-blamed-for-the-nodes-memory.md) | A wait for a report was refused for the replica's own memory |
| [backup-outgrew-the-budget](backup-outgrew-the-budget.md) | `backup` and `restore` took several times the journal's size in memory |
| [cache-tiers-hung-a-play](cache-tiers-hung-a-play.md) | Twenty tiers of caches hung a play |
| [census-was-read-past-an-interruption](census-was-read-past-an-interruption.md) | A census was read on after an interruption |
| [commands-and-routes-outside-the-guard](commands-and-routes-outside-the-guard.md) | Commands and routes ran outside the budget and the timeout |
| [commands-outlived-their-timeout](commands-outlived-their-timeout.md) | Two commands outlived their timeout |
| [crowd-never-became-ready](crowd-never-became-ready.md) | `up` with hundreds of workers never became ready |
| [each-course-drew-them-all](each-course-drew-them-all.md) | Each course of a resolver drew all the others again |
| [each-proposal-read-the-log-again](each-proposal-read-the-log-again.md) | Each waiting proposal read the log again |
| [explain-played-the-unsealed-rest](explain-played-the-unsealed-rest.md) | `explain` played the rest of a cancelled run |
| [explain-was-refused-for-a-run-that-fit](explain-was-refused-for-a-run-that-fit.md) | `explain` was refused for a run that had fitted |
| [gate-depends-on-replicas-memory](gate-depends-on-replicas-memory.md) | A small replica objects to a healthy record |
| [gate-slows-updates](gate-slows-updates.md) | The search for earlier help makes updates slow |
| [harmless-amendments-stall-the-gate](harmless-amendments-stall-the-gate.md) | Harmless amendments stall the gate |
| [histories-overshot-the-budget](histories-overshot-the-budget.md) | A shared cache's history overshot the budget before the guard saw it |
| [imports-ignored-budget-and-timeout](imports-ignored-budget-and-timeout.md) | Imports and `observe` ignored the memory budget and `--timeout` |
| [kept-rankings-filled-the-console](kept-rankings-filled-the-console.md) | Kept rankings filled the console's memory |
| [large-record-stopped-catching-up](large-record-stopped-catching-up.md) | A field without a bound made a record that no replica could pull |
| [large-seal-was-tried-for-ever](large-seal-was-tried-for-ever.md) | Reports that were too large for one write were offered for ever |
| [lasting-trouble-flooded-the-log](lasting-trouble-flooded-the-log.md) | A lasting trouble flooded the log |
| [long-findings-held-up-the-replicas](long-findings-held-up-the-replicas.md) | Long findings held up every replica |
| [lotteries-outgrew-a-worker](lotteries-outgrew-a-worker.md) | Lotteries side by side outgrew a worker |
| [luck-walked-every-path](luck-walked-every-path.md) | The check of luck walked every path through the caches |
| [small-caches-outgrew-the-budget](small-caches-outgrew-the-budget.md) | Many small caches outgrew the budget in the check of luck |
| [many-nodes-outgrow-a-small-budget](many-nodes-outgrow-a-small-budget.md) | The nodes of `up` outgrew a budget of under 96 MiB for each |
| [many-sweeps-took-most-of-the-work](many-sweeps-took-most-of-the-work.md) | An operator with many sweeps took most of the work |
| [map-took-the-heaps-addresses](map-took-the-heaps-addresses.md) | The journal's map took the heap's addresses |
| [needless-courses-made-all-unknown](needless-courses-made-all-unknown.md) | Needless courses made a sound resolver unknown |
| [new-message-types-swell-heartbeats](new-message-types-swell-heartbeats.md) | The messages that compare blobs made every heartbeat half as large again |
| [new-request-ids-turned-away](new-request-ids-turned-away.md) | New random request ids were turned away in a busy journal |
| [one-process-never-played-cramped](one-process-never-played-cramped.md) | In one process, a play that outgrew the budget was never tried with less |
| [plan-of-many-outages-outgrew-a-replica](plan-of-many-outages-outgrew-a-replica.md) | A plan with many outages took a replica far over its budget |
| [played-runs-outlast-the-fault-tests](played-runs-outlast-the-fault-tests.md) | Played runs outlasted the patience of some fault tests |
| [plays-waited-for-each-other](plays-waited-for-each-other.md) | Plays waited for each other |
| [plays-were-blamed-for-each-others-memory](plays-were-blamed-for-each-others-memory.md) | Plays that fit one by one stopped each other |
| [ranges-outgrew-a-worker](ranges-outgrew-a-worker.md) | A worker computed all the ranges of a run at once |
| [reader-waited-for-anothers-load](reader-waited-for-anothers-load.md) | A reader waited for another's load past its own timeout |
| [readers-outgrew-the-budget](readers-outgrew-the-budget.md) | Readers of records outgrew the memory budget |
| [remedy-never-ends-on-a-small-population](remedy-never-ends-on-a-small-population.md) | `remedy` gave nothing for a small population with overload |
| [replica-plays-withdrawn-plan](replica-plays-withdrawn-plan.md) | A replica plays a withdrawn plan's overload to its end |
| [replica-started-slowly-after-a-power-cut](replica-started-slowly-after-a-power-cut.md) | A replica started slowly after a power cut |
| [restless-shares-stop-a-run](restless-shares-stop-a-run.md) | A legal plan whose shares change very often stopped for good |
| [review-took-a-replica-over-its-budget](review-took-a-replica-over-its-budget.md) | The review of saved logs took a replica over its budget |
| [revoked-key-held-up-answers](revoked-key-held-up-answers.md) | One revoked key could hold up the answers to all others |
| [round-outgrew-memory](round-outgrew-memory.md) | One round of a play could outgrow any memory |
| [run-was-blamed-for-a-passing-job](run-was-blamed-for-a-passing-job.md) | A run was blamed for a job that came and went |
| [run-was-blamed-for-one-that-had-ended](run-was-blamed-for-one-that-had-ended.md) | A run was blamed for the memory of one that had just ended |
| [runs-stopped-beside-enough-memory](runs-stopped-beside-enough-memory.md) | Runs stopped although the cluster had the memory |
| [shared-caches-filled-a-worker](shared-caches-filled-a-worker.md) | A worker gave up a run for the shared caches that earlier shards had left in its memory |
| [small-worker-stopped-a-play](small-worker-stopped-a-play.md) | Adding a small worker stopped a play |
| [storm-behind-caches-was-undecided](storm-behind-caches-was-undecided.md) | A storm behind 300 caches was `undecided`, although it fails nearly everybody |
| [thin-margin-replayed-for-minutes](thin-margin-replayed-for-minutes.md) | A thin margin was replayed for minutes |
| [transfers-never-ended](transfers-never-ended.md) | Transfers never ended |
| [troupe-outgrew-its-room](troupe-outgrew-its-room.md) | A troupe outgrew its room |
| [up-outgrew-its-budget](up-outgrew-its-budget.md) | The nodes of `up` got more than its budget |
| [up-outgrew-its-machine](up-outgrew-its-machine.md) | The nodes of `up` together outgrew the machine |
| [waiting-cue-stopped-other-plays](waiting-cue-stopped-other-plays.md) | A cue that waited for its turn stopped other plays |
| [waits-without-workers-never-ended](waits-without-workers-never-ended.md) | Commands waited for ever when no worker was up |
| [writes-outgrew-the-budget](writes-outgrew-the-budget.md) | A write over HTTP took a replica to four times its memory budget |

## Damage, a full disk or a write left half done

The code took for granted that a file is sound, that there is room, or that its last step is reached. Outputs are [written as drafts and then named](../guarding-files.md), and [a replica checks its records](../checkpoints.md).

| File | Bug |
|---|---|
| [authority-needed-every-endorsement](authority-needed-every-endorsement.md) | The authority needed every old endorsement |
| [cut-export-looked-whole](cut-export-looked-whole.md) | Over HTTP/1.0, a cut export looked whole |
| [damaged-endorsement-stopped-the-cluster](damaged-endorsement-stopped-the-cluster.md) | A damaged endorsement stopped the cluster |
| [damaged-headers-hung-a-replica](damaged-headers-hung-a-replica.md) | A running replica whose two headers were damaged hung, and never ended |
| [damaged-list-was-taken-for-empty](damaged-list-was-taken-for-empty.md) | A damaged list of revoked keys was taken for an empty one |
| [damaged-minority-blocked-a-backup](damaged-minority-blocked-a-backup.md) | One damaged replica of three kept a read-only folder from being backed up |
| [damaged-root-passed-for-empty](damaged-root-passed-for-empty.md) | A running replica whose root page was damaged took its file for empty |
| [damaged-tree-ends-process](damaged-tree-ends-process.md) | Opening a damaged replica file could end in a panic, or never end |
| [emptied-replica-ends-on-a-full-disk](emptied-replica-ends-on-a-full-disk.md) | An emptied replica ends on a full disk |
| [failed-commit-met-damage](failed-commit-met-damage.md) | Damage and a full disk together ended a replica with a memory fault |
| [failed-restore-looks-whole](failed-restore-looks-whole.md) | A restore that failed left a sound, empty journal, and could not be repeated |
| [follower-without-room-took-no-checkpoint](follower-without-room-took-no-checkpoint.md) | A follower without room took no checkpoint, however small |
| [full-disk-stopped-the-journal](full-disk-stopped-the-journal.md) | A full disk stopped the journal for good |
| [full-replica-stayed-full](full-replica-stayed-full.md) | A refused upload took the room that a deletion had made |
| [full-journal-refused-delete](full-journal-refused-delete.md) | A full journal refused the deletion that would make room |
| [full-or-read-only-folder-is-internal-error](full-or-read-only-folder-is-internal-error.md) | A full disk or a read-only data folder gave exit 1, and `status` could hang |
| [hung-disk-passes-for-healthy](hung-disk-passes-for-healthy.md) | A replica whose disk hung went on saying that it was healthy, and the leader |
| [killed-output-folder-was-partial](killed-output-folder-was-partial.md) | A kill left some of the letters in a folder that existed |
| [killed-tools-could-not-be-repeated](killed-tools-could-not-be-repeated.md) | Killed tools could not be repeated |
| [leader-that-saved-nothing-stayed](leader-that-saved-nothing-stayed.md) | A leader that saved nothing stayed in office |
| [lost-record-is-handed-on](lost-record-is-handed-on.md) | A record that a running replica had lost was left out of backups and checkpoints |
| [new-folders-not-synced](new-folders-not-synced.md) | New folders were not synced |
| [nothing-checks-blobs](nothing-checks-blobs.md) | Nothing checked that a replica or a backup held the blobs that its runs name |
| [odd-study-broke-the-record](odd-study-broke-the-record.md) | An odd study broke the record |
| [recovery-needed-hard-links](recovery-needed-hard-links.md) | A recovery needed hard links |
| [recovery-took-a-survivor-off-its-volume](recovery-took-a-survivor-off-its-volume.md) | A recovery took a survivor off its volume |
| [refused-upload-kept-the-disk-full](refused-upload-kept-the-disk-full.md) | Deletions spared the upload that had filled the disk |
| [refused-step-changed-its-run](refused-step-changed-its-run.md) | A refused step could change its run |
| [rename-replaced-a-linked-journal](rename-replaced-a-linked-journal.md) | A rename replaced the link to a journal |
| [restart-beside-a-full-disk](restart-beside-a-full-disk.md) | A restart beside a full disk stopped the journal |
| [scattered-pages-counted-as-room](scattered-pages-counted-as-room.md) | Scattered free pages counted as room, and deletions stopped |
| [unreadable-subfolder-dropped-all-captures](unreadable-subfolder-dropped-all-captures.md) | One unreadable subfolder made `watch` drop all its captures |

## An earlier release did not fit

Its stored data lacked what a new rule needs, or its nodes answered by the old rules during an upgrade. [A new log format waits for the older replicas](../mixed-releases.md), but stored data has no single rule.

| File | Bug |
|---|---|
| [another-release-could-not-be-decoded](another-release-could-not-be-decoded.md) | A node of another release could not be decoded |
| [backdated-row-erased-a-history](backdated-row-erased-a-history.md) | A merged row with an earlier date erased a resolver's history |
| [carried-over-run-lacked-its-signers-date](carried-over-run-lacked-its-signers-date.md) | A run that was carried over could never get its new signer's date |
| [derived-name-clashed-after-an-upgrade](derived-name-clashed-after-an-upgrade.md) | After an upgrade, `rehearse` without a name refused inputs that it had seen before |
| [dry-run-locked-people-out](dry-run-locked-people-out.md) | A dry run locked people out |
| [late-write-got-an-older-namesakes-answer](late-write-got-an-older-namesakes-answer.md) | A late write got the answer that d9cac0c3 gave to a namesake |
| [merged-signals-came-back-wrong](merged-signals-came-back-wrong.md) | Signals that format 2 had merged came back wrong |
| [new-model-did-nothing-in-a-half-upgraded-cluster](new-model-did-nothing-in-a-half-upgraded-cluster.md) | `amend --new-model` said "saved" and did nothing while one replica was not upgraded |
| [old-client-took-no-backup](old-client-took-no-backup.md) | An old client took no backup during an upgrade |
| [old-commands-got-new-rules](old-commands-got-new-rules.md) | A rolling upgrade forked the journal |
| [old-deletion-freed-a-namesake](old-deletion-freed-a-namesake.md) | An old deletion freed the backup of a namesake |
| [old-log-cannot-be-checked](old-log-cannot-be-checked.md) | A log of d9cac0c3 needs a reason after `--new-model` |
| [pause-in-upgrade-stopped-older-replicas](pause-in-upgrade-stopped-older-replicas.md) | A pause during an upgrade stopped the older replicas for good |
| [possible-repeat-taken-for-sure](possible-repeat-taken-for-sure.md) | A value that a merged update may have repeated was taken for sure |
| [recovery-in-an-upgrade-stranded-replicas](recovery-in-an-upgrade-stranded-replicas.md) | A recovery during an upgrade stranded the replicas |
| [released-program-keeps-its-bugs](released-program-keeps-its-bugs.md) | The released program keeps two bugs beside this one |
| [repeat-refused-after-an-upgrade](repeat-refused-after-an-upgrade.md) | The repeat of a saved amendment was refused after an upgrade |
| [retracted-repeat-took-a-registered-setting](retracted-repeat-took-a-registered-setting.md) | Retracting an old repeat took the registered setting |
| [retracted-repeat-took-registered-cells](retracted-repeat-took-registered-cells.md) | Retracting an old update took the registered row's cells |
| [retraction-took-another-imports-days](retraction-took-another-imports-days.md) | A retraction took the days of another import |
| [retraction-took-repeated-bad-news](retraction-took-repeated-bad-news.md) | A retraction took bad news that another file had repeated |
| [revocation-in-an-upgrade-lost-the-quorum](revocation-in-an-upgrade-lost-the-quorum.md) | A revocation during an upgrade stopped the journal |
| [two-spellings-stranded-a-record](two-spellings-stranded-a-record.md) | Two spellings of one id kept a record from being carried over |
| [upgrade-changed-the-meaning-of-rows](upgrade-changed-the-meaning-of-rows.md) | An upgrade changed the meaning of stored rows |
| [upgrade-refused-a-sound-revocation](upgrade-refused-a-sound-revocation.md) | Replicas of 2ef3e40e could not be revoked |
| [upgrade-removed-the-only-new-coordinator](upgrade-removed-the-only-new-coordinator.md) | The only upgraded coordinator could be removed |
| [upgrade-revives-answered-loosening](upgrade-revives-answered-loosening.md) | After an upgrade, `destroy` asks again for the reason of `revoke` |
| [upgrade-skips-correctors](upgrade-skips-correctors.md) | During an upgrade, a correction needs no approvals |
| [upgrade-spoiled-exports-and-reads](upgrade-spoiled-exports-and-reads.md) | During an upgrade, reads were refused and an export could never verify |
| [upgrade-stranded-or-limited-old-runs](upgrade-stranded-or-limited-old-runs.md) | An upgrade held old runs to new limits |

## The test was wrong

A test, its rig or the lab raced, counted on a quick machine, or could not see the fault that it was for. [Bent tests](../bent-tests.md) has what a review of others found.

| File | Bug |
|---|---|
| [a-stand-in-seemed-stalled](a-stand-in-seemed-stalled.md) | A test's coordinator seemed to have stalled |
| [a-starved-schedule-passed](a-starved-schedule-passed.md) | A fault schedule could pass without a single acknowledged step |
| [bind-that-wakes-late](bind-that-wakes-late.md) | A BIND that woke a second late stopped probing, but only in the lab |
| [checker-lacked-the-rule-for-seals](checker-lacked-the-rule-for-seals.md) | The fault test's checker lacked the rule for a step without a seal |
| [doubt-excused-other-phases](doubt-excused-other-phases.md) | The lab called a program lucky in phases that were not in doubt |
| [early-no-go-test-missed-its-moment](early-no-go-test-missed-its-moment.md) | `TestAnEarlyNoGo` saw no early `no-go` |
| [escaped-restore-left-its-mark](escaped-restore-left-its-mark.md) | A fault test kept the mark of a restore that it had undone |
| [fault-test-could-not-measure-its-rounds](fault-test-could-not-measure-its-rounds.md) | `TestEveryRound` failed now and then before it made any fault |
| [fault-test-did-not-wait-for-seeds](fault-test-did-not-wait-for-seeds.md) | The fault test of a rollover's books stopped waiting before the other seeds had their reports |
| [fault-test-missed-double-counts](fault-test-missed-double-counts.md) | The fault test missed results that count twice |
| [forgery-stopped-binds-probes](forgery-stopped-binds-probes.md) | The exam's forged key set stopped a BIND's probes |
| [fuzz-budget-counted-waiting](fuzz-budget-counted-waiting.md) | The budget of a fuzzed input counted its wait for a processor |
| [lab-began-without-an-observed-signer](lab-began-without-an-observed-signer.md) | The lab began a resolver without the initial signer that it was later seen to have stored |
| [lab-forgave-too-much-below-resolved](lab-forgave-too-much-below-resolved.md) | The lab forgave any manner of failure below a systemd-resolved |
| [lab-had-no-past](lab-had-no-past.md) | The lab could not show the model wrong about dates, evidence or mends |
| [plain-judge-lacked-the-twin](plain-judge-lacked-the-twin.md) | The plain judge did not look behind excepted causes |
| [planted-bug-was-judged-by-its-first-complaint](planted-bug-was-judged-by-its-first-complaint.md) | A planted bug was judged by its first complaint |
| [stopped-nodes-of-a-test-were-woken](stopped-nodes-of-a-test-were-woken.md) | The nodes that a test of `up` had stopped could be woken from outside |
| [successors-test-raced-its-relay](successors-test-raced-its-relay.md) | The test of a successor's work counted a range of the lost leader |
| [tests-coordinator-looked-idle](tests-coordinator-looked-idle.md) | The tests' coordinator looked idle while it computed |
| [the-rig-took-a-question-for-a-link](the-rig-took-a-question-for-a-link.md) | The fault rig took a worker's question for its link |
| [third-run-found-a-place](third-run-found-a-place.md) | A test's third run found a place of its own |
| [tutorials-site-got-no-query](tutorials-site-got-no-query.md) | A site in the test of the watch guide sometimes got no query |
| [upgrade-checker-excused-refusals](upgrade-checker-excused-refusals.md) | The upgrade's checker excused refusals by their words |

## Other causes

These share no cause with many others: an overflow, an index out of range, a case that nobody had thought of.

| File | Bug |
|---|---|
| [amended-forecast-ended-every-replica](amended-forecast-ended-every-replica.md) | An amendment of a forecast's branch ended every replica for good |
| [churn-had-everybody-cast-again](churn-had-everybody-cast-again.md) | Churn had everybody cast again |
| [earliest-date-too-soon](earliest-date-too-soon.md) | A step still came too soon on its earliest date |
| [expired-authority-locked-a-folder](expired-authority-locked-a-folder.md) | A folder that was begun in 1970 gave no backup |
| [false-alarm-stopped-a-record-for-good](false-alarm-stopped-a-record-for-good.md) | A false alarm stopped a record for good |
| [grace-ends-within-a-minute](grace-ends-within-a-minute.md) | The minute in which a grace ends counted only in part |
| [install-delayed-a-helper](install-delayed-a-helper.md) | An install delayed a helper's hold-down |
| [json-without-a-document](json-without-a-document.md) | `verdicts` and `diff` printed no JSON document when they failed |
| [learner-with-the-longest-log](learner-with-the-longest-log.md) | No leader was elected while a learner had the longest log |
| [no-users-was-a-go](no-users-was-a-go.md) | A population without users was a go |
| [observe-panicked-on-an-unread-plan](observe-panicked-on-an-unread-plan.md) | `observe` panicked when an earlier plan could not be read |
| [obsolete-forecast-was-not-marked](obsolete-forecast-was-not-marked.md) | An obsolete `go` stayed unmarked in the journal |
| [owners-page-crashed-before-a-report](owners-page-crashed-before-a-report.md) | The owners' page crashed before the first report |
| [pages-break-at-the-edges](pages-break-at-the-edges.md) | Pages crashed without users, miscounted past their end, and scrolled sideways |
| [play-looked-at-a-settled-page](play-looked-at-a-settled-page.md) | The play looked at a page that it had settled |
| [restore-locks-service-user-out](restore-locks-service-user-out.md) | After a restore by root, a packaged replica could not reach its folder |
| [revoked-worker-stopped-smallest-up](revoked-worker-stopped-smallest-up.md) | A revoked worker stopped the smallest cluster |
| [rotate-panicked-without-members](rotate-panicked-without-members.md) | `cluster rotate` panicked in a folder without members |
| [slips-in-upgrading-and-moving](slips-in-upgrading-and-moving.md) | Small slips in upgrading, moving a replica and naming members |
| [stakes-counted-each-path](stakes-counted-each-path.md) | A cache's stake counted a client once for each path |
| [sweep-panicked-for-a-renamed-phase](sweep-panicked-for-a-renamed-phase.md) | `sweep --phase` panicked if a variant lacked that phase |
| [two-starts-in-one-second](two-starts-in-one-second.md) | A second's load depended on its own drops |
| [user-days-overflow](user-days-overflow.md) | `owners` gave a negative number of user-days |
