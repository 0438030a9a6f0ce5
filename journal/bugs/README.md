# Bugs

One file for each bug that was fixed after d138f83: who found it, how it showed, its cause, the fix, its test and its cost.
Those that are still open are the [known issues](../../README.md#known-issues).

| File | Bug |
|---|---|
| [a-back-out-used-what-it-undoes](a-back-out-used-what-it-undoes.md) | A back-out used evidence of what it undoes |
| [a-caches-memory-of-bad-data-was-forgotten](a-caches-memory-of-bad-data-was-forgotten.md) | A cache's memory of a retired site's bad data did not reach its clients |
| [a-caches-owner-was-let-off](a-caches-owner-was-let-off.md) | A cache's owner was let off |
| [a-copy-cleared-a-doubt-in-two-more-ways](a-copy-cleared-a-doubt-in-two-more-ways.md) | A copy cleared a doubt in two more ways |
| [a-copy-outlasted-its-layout](a-copy-outlasted-its-layout.md) | A change of the sites hid what a frozen one had left behind |
| [a-distant-crews-travel-counted-as-work](a-distant-crews-travel-counted-as-work.md) | A distant crew's travel counted as work |
| [a-few-of-a-caches-clients-were-not-sampled](a-few-of-a-caches-clients-were-not-sampled.md) | A `go` rested on a cache's hour, where only a few of its clients share a date |
| [a-finished-report-seemed-stalled](a-finished-report-seemed-stalled.md) | A finished report seemed to have stalled |
| [a-fleets-draws-decided-near-a-limit](a-fleets-draws-decided-near-a-limit.md) | A `go` near a limit rested on the draws of many small resolvers |
| [a-forwarder-lacked-a-key-anyway](a-forwarder-lacked-a-key-anyway.md) | A forwarder that had fallen back was sure to lack a key |
| [a-forwarder-outlasted-its-caches-recovery](a-forwarder-outlasted-its-caches-recovery.md) | A forwarder that had fallen back was sure to fail until its cache recovered |
| [a-forwarder-that-fell-back-failed-anyway](a-forwarder-that-fell-back-failed-anyway.md) | A forwarder that had fallen back was said to fail whatever was dropped |
| [a-forwarders-client-failed-anyway](a-forwarders-client-failed-anyway.md) | The client of a forwarder that had fallen back was sure to fail |
| [a-large-set-was-no-break](a-large-set-was-no-break.md) | Two kinds of break could not put off a sighting |
| [a-late-cue-cast-a-lost-troupe](a-late-cue-cast-a-lost-troupe.md) | A late copy of a cue could bring a lost troupe back, without the cues since |
| [a-layout-forgot-the-one-before](a-layout-forgot-the-one-before.md) | The rules forgot the sites as they were before a change |
| [a-leader-took-the-blame-for-its-own-worker](a-leader-took-the-blame-for-its-own-worker.md) | A leader took the blame for its own worker |
| [a-lenient-caches-home-decided](a-lenient-caches-home-decided.md) | A client validated by the home of a cache that takes an expired set |
| [a-look-before-the-cast-went-wrong](a-look-before-the-cast-went-wrong.md) | The look before a cast ignored open connections, and could repeat for ever |
| [a-play-begun-again-passed-for-heard](a-play-begun-again-passed-for-heard.md) | A play that was begun again could pass for one that had been heard |
| [a-play-kept-its-jobs-scenes](a-play-kept-its-jobs-scenes.md) | A play kept the scenes of earlier rounds |
| [a-play-overtook-its-own-stop](a-play-overtook-its-own-stop.md) | A play overtook its own stop |
| [a-preview-said-there-was-no-promise](a-preview-said-there-was-no-promise.md) | A preview said that there was no promise |
| [a-quiet-life-was-a-short-list](a-quiet-life-was-a-short-list.md) | A `go` rested on an hour, where a life was not on the list of eventful ones |
| [a-retired-sites-bad-data-was-forgotten](a-retired-sites-bad-data-was-forgotten.md) | Two more things outlasted a layout |
| [a-samples-peak-was-marked-exact](a-samples-peak-was-marked-exact.md) | A sample's peak was marked exact |
| [a-short-guess-hung-the-run](a-short-guess-hung-the-run.md) | A short guess hung the run |
| [a-slip-hid-the-owners-remedy](a-slip-hid-the-owners-remedy.md) | A slip hid the owners' remedy |
| [a-stand-in-seemed-stalled](a-stand-in-seemed-stalled.md) | A test's coordinator seemed to have stalled |
| [a-starved-schedule-passed](a-starved-schedule-passed.md) | A fault schedule could pass without a single acknowledged step |
| [a-stopped-play-lost-its-order](a-stopped-play-lost-its-order.md) | A play that was being stopped lost its order |
| [a-study-named-only-its-run](a-study-named-only-its-run.md) | A study named only its run |
| [a-sweep-answered-another-question](a-sweep-answered-another-question.md) | A sweep answered another question than was asked |
| [a-team-slowed-a-tiny-play](a-team-slowed-a-tiny-play.md) | A team of helpers slowed a tiny play |
| [a-thin-margin-outran-the-search-for-luck](a-thin-margin-outran-the-search-for-luck.md) | A `go` rested on luck, under a margin that was thinner than the search |
| [a-tie-of-seeds-hid-a-risk](a-tie-of-seeds-hid-a-risk.md) | A tie of seeds hid a risk |
| [a-trail-kept-its-crowds](a-trail-kept-its-crowds.md) | A trail kept the crowds of its old phase |
| [a-trials-trial-forgot-the-record](a-trials-trial-forgot-the-record.md) | A trial's trial forgot the record |
| [absent-worker-was-not-awaited](absent-worker-was-not-awaited.md) | A run did not wait for some workers that were away |
| [accent-missed-its-resolver](accent-missed-its-resolver.md) | An accent missed its resolver |
| [acknowledged-note-was-dropped](acknowledged-note-was-dropped.md) | The note of a finding or an amendment was acknowledged and dropped |
| [added-users-hid-a-doubt](added-users-hid-a-doubt.md) | Added users hid a later doubt within a grace |
| [address-in-brackets-lost-its-signals](address-in-brackets-lost-its-signals.md) | An address in brackets lost its signals |
| [addresses-were-merged-by-their-form](addresses-were-merged-by-their-form.md) | Addresses were merged by their form, and the server became a resolver |
| [advice-does-not-save](advice-does-not-save.md) | A resolver still failed after "what would have saved it" |
| [advice-took-a-doubt-for-a-fact](advice-took-a-doubt-for-a-fact.md) | Advice took a doubt for a fact |
| [amended-forecast-blocked-its-step](amended-forecast-blocked-its-step.md) | Amending the branch that a dry run had left blocked the real step |
| [amended-forecast-ended-every-replica](amended-forecast-ended-every-replica.md) | An amendment of a forecast's branch ended every replica for good |
| [amended-no-go-exited-0](amended-no-go-exited-0.md) | A no-go exited 0 if it was amended at the end of the wait |
| [amendment-skipped-checks](amendment-skipped-checks.md) | An amendment skipped checks |
| [amendments-reason-answered-for-lost-users](amendments-reason-answered-for-lost-users.md) | An amendment's own reason answered for the users that it took |
| [an-expiring-copy-hid-a-larger-set](an-expiring-copy-hid-a-larger-set.md) | A copy that was about to expire hid a larger set |
| [anchor-files-were-read-too-kindly](anchor-files-were-read-too-kindly.md) | Anchor files were read more kindly than their programs read them |
| [anchors-with-weaker-digests-counted](anchors-with-weaker-digests-counted.md) | The importer counted anchors that the program ignores for their digest |
| [another-log-answered-for-a-posted-finding](another-log-answered-for-a-posted-finding.md) | Another log of its day answered for a posted finding |
| [another-release-could-not-be-decoded](another-release-could-not-be-decoded.md) | A node of another release could not be decoded |
| [any-reason-cleared-the-losses](any-reason-cleared-the-losses.md) | Any reason cleared the count of dropped resolvers |
| [any-setting-excused-missed-probes](any-setting-excused-missed-probes.md) | Any change of a setting excused missed probes |
| [api-dropped-a-repeated-field](api-dropped-a-repeated-field.md) | The API dropped a field that was given twice |
| [api-ignored-parts-of-requests](api-ignored-parts-of-requests.md) | The API ignored parts of a request |
| [api-replaced-bytes-that-are-not-utf-8](api-replaced-bytes-that-are-not-utf-8.md) | The API replaced bytes that are not UTF-8, and saved the result |
| [approval-covered-another-date](approval-covered-another-date.md) | An approval covered a date on which the step was no go |
| [approval-outlived-its-take-back](approval-outlived-its-take-back.md) | A delayed approval was saved after its take-back |
| [assumed-admission-missed-the-gate](assumed-admission-missed-the-gate.md) | A cache was assumed to admit its client, and nobody was told |
| [assumed-site-was-no-fact](assumed-site-was-no-fact.md) | An assumed site was lost in an update, and never settled |
| [authority-needed-every-endorsement](authority-needed-every-endorsement.md) | The authority needed every old endorsement |
| [backdated-row-erased-a-history](backdated-row-erased-a-history.md) | A merged row with an earlier date erased a resolver's history |
| [backout-refused-after-a-step](backout-refused-after-a-step.md) | `backout --at` was refused if it had been asked before the latest step |
| [backout-took-a-planned-revocation-for-a-fact](backout-took-a-planned-revocation-for-a-fact.md) | `backout --at` said that a key "was revoked" in a step that was only planned |
| [backup-gives-up-with-its-replica](backup-gives-up-with-its-replica.md) | `backup` failed when the command that it had joined ended |
| [backup-in-a-tmpfs-killed-its-replica](backup-in-a-tmpfs-killed-its-replica.md) | A backup in a tmpfs killed its replica |
| [backup-outgrew-the-budget](backup-outgrew-the-budget.md) | `backup` and `restore` took several times the journal's size in memory |
| [backup-waited-for-a-hung-disk](backup-waited-for-a-hung-disk.md) | A backup waited for a hung disk |
| [bare-majority-lost-its-elections](bare-majority-lost-its-elections.md) | A bare majority lost its elections |
| [bind-hands-on-a-lapsed-set](bind-hands-on-a-lapsed-set.md) | A BIND cache hands on a set that has lapsed |
| [bind-misses-a-cookie](bind-misses-a-cookie.md) | A BIND without TCP validated behind a dnsmasq that mixes cookies |
| [bind-stays-on-udp](bind-stays-on-udp.md) | A BIND that loses fragments was sure to get past a stale site |
| [bind-that-wakes-late](bind-that-wakes-late.md) | A BIND that woke a second late stopped probing, but only in the lab |
| [binds-signed-key-response-was-one-zone](binds-signed-key-response-was-one-zone.md) | BIND's signed key response was read as one zone |
| [blanket-settings-erased-fixed-anchors](blanket-settings-erased-fixed-anchors.md) | An empty, drawn or repeated `--set` erased bad news |
| [bogus-reply-brings-cd](bogus-reply-brings-cd.md) | An Unbound validated although both its caches could give it an expired set |
| [branch-of-a-seed-had-no-past](branch-of-a-seed-had-no-past.md) | A branch of a seed's run had no past |
| [broken-promise-stayed-a-go](broken-promise-stayed-a-go.md) | A broken promise stayed a go |
| [budget-sealed-a-false-no-go](budget-sealed-a-false-no-go.md) | A play's budget sealed a false no-go |
| [built-in-anchor-passed-for-a-private-key](built-in-anchor-passed-for-a-private-key.md) | A program's own anchor passed for a private key |
| [burst-at-a-full-site-scatters](burst-at-a-full-site-scatters.md) | With exact timers at a full site, the seconds of failure were 11 to 40 times too low |
| [busy-source-never-grew-calm](busy-source-never-grew-calm.md) | A busy source never grew calm |
| [bystander-gave-a-device-tcp](bystander-gave-a-device-tcp.md) | A bystander's query gave a device TCP |
| [cache-handed-on-better-than-it-held](cache-handed-on-better-than-it-held.md) | A shared cache handed on more than the real one can |
| [cache-limits-were-forgotten-across-imports](cache-limits-were-forgotten-across-imports.md) | A cache's limits were forgotten unless its clients were in the same import |
| [cache-tiers-hung-a-play](cache-tiers-hung-a-play.md) | Twenty tiers of caches hung a play |
| [caches-jitter-saved-a-late-hold-down](caches-jitter-saved-a-late-hold-down.md) | A cache's hour saved a client whose hold-down ended after the switch |
| [call-given-up-after-one-replica](call-given-up-after-one-replica.md) | A call was given up before a second replica had been tried |
| [cancel-missed-a-served-search](cancel-missed-a-served-search.md) | `cancel` missed a search of the console or the API |
| [cancelling-loads-hid-what-a-go-rests-on](cancelling-loads-hid-what-a-go-rests-on.md) | `sensitivity` called two assumptions minor on which a `go` rested |
| [candidates-passed-for-a-look](candidates-passed-for-a-look.md) | Dated candidates without keys passed for a look |
| [capacity-of-another-moment](capacity-of-another-moment.md) | A need was set against the capacity of another moment |
| [captures-were-left-out-in-silence](captures-were-left-out-in-silence.md) | Sites, files and packets were left out without a word |
| [carried-over-run-lacked-its-signers-date](carried-over-run-lacked-its-signers-date.md) | A run that was carried over could never get its new signer's date |
| [census-was-read-past-an-interruption](census-was-read-past-an-interruption.md) | A census was read on after an interruption |
| [ceremony-import-took-a-new-signer-for-established](ceremony-import-took-a-new-signer-for-established.md) | The ceremony import took a new key that already signs for an established one |
| [ceremony-plan-was-kinder-than-its-bundles](ceremony-plan-was-kinder-than-its-bundles.md) | A ceremony's plan was kinder than its bundles |
| [check-passes-harmful-plans](check-passes-harmful-plans.md) | `check` passed plans under which healthy resolvers fail |
| [checker-lacked-the-rule-for-seals](checker-lacked-the-rule-for-seals.md) | The fault test's checker lacked the rule for a step without a seal |
| [checkpoint-hid-approvals](checkpoint-hid-approvals.md) | A checkpoint hid standing approvals |
| [checkpoint-never-arrived-over-a-slow-link](checkpoint-never-arrived-over-a-slow-link.md) | A replica that needed a checkpoint never caught up over a slow link |
| [checkpoint-turned-a-burst](checkpoint-turned-a-burst.md) | A checkpoint changed how many failed at a full site |
| [churn-had-everybody-cast-again](churn-had-everybody-cast-again.md) | Churn had everybody cast again |
| [clock-leap-failed-a-bind](clock-leap-failed-a-bind.md) | A leap of its clock failed a BIND for good |
| [clock-wrong-for-part-of-a-cycle](clock-wrong-for-part-of-a-cycle.md) | A clock that is wrong for part of each signing cycle seemed to defeat the model |
| [coast-to-the-start-passed-a-date](coast-to-the-start-passed-a-date.md) | Coasting to a mend at the plan's start passed over a date |
| [coloured-line-lost-its-key](coloured-line-lost-its-key.md) | A line with a colour code lost its key in silence |
| [command-began-a-second-history](command-began-a-second-history.md) | A command began a second history |
| [commands-and-routes-outside-the-guard](commands-and-routes-outside-the-guard.md) | Commands and routes ran outside the budget and the timeout |
| [commands-outlived-their-timeout](commands-outlived-their-timeout.md) | Two commands outlived their timeout |
| [connections-were-only-a-rate](connections-were-only-a-rate.md) | A site's connections were only a rate |
| [coordinator-paused-after-an-outage](coordinator-paused-after-an-outage.md) | A coordinator paused after an outage, or could panic |
| [coordinators-idled-after-a-recovery](coordinators-idled-after-a-recovery.md) | Coordinators that ran on through a recovery computed nothing |
| [copied-capture-counted-twice](copied-capture-counted-twice.md) | A copy of a capture passed for another site |
| [copied-folder-counted-as-a-member](copied-folder-counted-as-a-member.md) | A copy of a member's folder let the last operator be revoked |
| [copies-and-late-packets-were-miscounted](copies-and-late-packets-were-miscounted.md) | Copies and late packets were miscounted |
| [copy-of-a-change-overtook-its-refusal](copy-of-a-change-overtook-its-refusal.md) | A copy of a change overtook its refusal |
| [copy-of-a-promise-brought-it-back](copy-of-a-promise-brought-it-back.md) | A copy of a promise brought back a date that had slipped |
| [copy-of-one-date-cleared-a-doubt](copy-of-one-date-cleared-a-doubt.md) | A copy of the same date cleared a doubt |
| [copy-put-helpers-key-in-image](copy-put-helpers-key-in-image.md) | A copy of files put a helper's key into the image |
| [copy-was-dated-too-late](copy-was-dated-too-late.md) | A fast clock or a stale state let a copy lift a later lag |
| [copy-without-state-erased-the-state](copy-without-state-erased-the-state.md) | A copy of a host without its state erased the state that had been read |
| [corrected-date-hid-a-promise](corrected-date-hid-a-promise.md) | A wrong date hid a promised install, also after it was corrected |
| [corrected-key-tag-keeps-lag](corrected-key-tag-keeps-lag.md) | A mistyped `--key` leaves its lag after the correction |
| [correction-skipped-the-approvals](correction-skipped-the-approvals.md) | A correction got around the approvals |
| [counted-cause-has-no-owner](counted-cause-has-no-owner.md) | The cause of a no-go had no owner |
| [crowd-never-became-ready](crowd-never-became-ready.md) | `up` with hundreds of workers never became ready |
| [crowded-denials-validated](crowded-denials-validated.md) | Resolvers validated whose denials did not fit |
| [cut-export-looked-whole](cut-export-looked-whole.md) | Over HTTP/1.0, a cut export looked whole |
| [cut-off-replica-answered-repeat](cut-off-replica-answered-repeat.md) | A replica that was cut off answered a repeat with a deleted run |
| [damaged-endorsement-stopped-the-cluster](damaged-endorsement-stopped-the-cluster.md) | A damaged endorsement stopped the cluster |
| [damaged-headers-hung-a-replica](damaged-headers-hung-a-replica.md) | A running replica whose two headers were damaged hung, and never ended |
| [damaged-list-was-taken-for-empty](damaged-list-was-taken-for-empty.md) | A damaged list of revoked keys was taken for an empty one |
| [damaged-minority-blocked-a-backup](damaged-minority-blocked-a-backup.md) | One damaged replica of three kept a read-only folder from being backed up |
| [damaged-root-passed-for-empty](damaged-root-passed-for-empty.md) | A running replica whose root page was damaged took its file for empty |
| [damaged-tree-ends-process](damaged-tree-ends-process.md) | Opening a damaged replica file could end in a panic, or never end |
| [dated-image-undid-a-restart](dated-image-undid-a-restart.md) | A date on BIND's image gave it back a key that a restart had taken |
| [dated-row-invented-a-look](dated-row-invented-a-look.md) | A dated row without keys counted as a look at the keys |
| [dated-start-fixed-the-hour](dated-start-fixed-the-hour.md) | A dated start fixed the hour of each fetch |
| [dates-of-settings-passed-the-gate](dates-of-settings-passed-the-gate.md) | The gate missed the dates of settings |
| [dead-site-spared-bad-data](dead-site-spared-bad-data.md) | A site that was out spared resolvers bad data |
| [deciding-promise-shows-no-turn](deciding-promise-shows-no-turn.md) | `sensitivity` showed no turn for a promise that decided the run |
| [default-had-no-date](default-had-no-date.md) | A default had no date |
| [delete-left-superseded-blocks](delete-left-superseded-blocks.md) | `delete` left the blocks of superseded phases |
| [deleted-runs-report-had-seed-0](deleted-runs-report-had-seed-0.md) | The report of a run that was deleted before its write was answered named seed 0 |
| [deletion-looks-like-lost-blob](deletion-looks-like-lost-blob.md) | A deletion during a backup looked like a lost inventory |
| [deletion-refuses-others-signals](deletion-refuses-others-signals.md) | Deleting a run refuses another run's signals |
| [deletion-starved-and-left-inputs](deletion-starved-and-left-inputs.md) | A deletion starved, and left refused inputs |
| [deletion-took-other-runs](deletion-took-other-runs.md) | A deletion took runs that were not part of what it named |
| [denial-arrived-without-tcp](denial-arrived-without-tcp.md) | A truncated denial arrived from a root without TCP |
| [denial-hung-at-one-site](denial-hung-at-one-site.md) | A denial hung at one site without TCP |
| [denial-outgrew-a-message](denial-outgrew-a-message.md) | A denial of 102,885 bytes arrived |
| [denials-added-no-load](denials-added-no-load.md) | Denials added no load |
| [denials-left-the-margin-whole](denials-left-the-margin-whole.md) | Users in doubt for denials left the margin whole |
| [derived-date-missed-the-first-date](derived-date-missed-the-first-date.md) | A date that no fact gave was left out of the first date |
| [derived-name-clashed-after-an-upgrade](derived-name-clashed-after-an-upgrade.md) | After an upgrade, `rehearse` without a name refused inputs that it had seen before |
| [diff-and-backout-miscount](diff-and-backout-miscount.md) | `diff` passed over a forecast, and `diff` and `backout` did not count as the manual says |
| [diff-took-doubt-for-repair](diff-took-doubt-for-repair.md) | `diff` called a resolver repaired when it had only become unknown |
| [digest-of-another-type-was-trusted](digest-of-another-type-was-trusted.md) | An anchor was trusted by its tag when its digest could not be compared |
| [distant-replicas-lose-their-leader](distant-replicas-lose-their-leader.md) | Distant replicas kept forgetting their leader |
| [distant-worker-never-joined](distant-worker-never-joined.md) | A distant worker never joined |
| [dnsmasq-cache-handed-on-its-copy](dnsmasq-cache-handed-on-its-copy.md) | A dnsmasq cache handed on its own copy of the key set |
| [dnsmasq-ignored-a-smaller-buffer](dnsmasq-ignored-a-smaller-buffer.md) | A dnsmasq ignored a smaller buffer |
| [dnsmasq-would-not-start](dnsmasq-would-not-start.md) | A dnsmasq that would not start validated |
| [documented-values-refused](documented-values-refused.md) | Two documented values were refused |
| [doubt-about-a-stolen-key-was-lost](doubt-about-a-stolen-key-was-lost.md) | Doubt about a stolen key was lost |
| [doubt-ended-at-a-relay](doubt-ended-at-a-relay.md) | A client behind a relaying cache validated, although an opaque cache stood above |
| [doubt-excused-other-phases](doubt-excused-other-phases.md) | The lab called a program lucky in phases that were not in doubt |
| [doubt-outlasted-a-helpers-keys](doubt-outlasted-a-helpers-keys.md) | Keys that a helper brought passed for sure |
| [doubted-tcp-was-an-empty-cell](doubted-tcp-was-an-empty-cell.md) | Doubted TCP was an empty cell |
| [doubtful-cache-hid-a-want](doubtful-cache-hid-a-want.md) | A cache in doubt hid the want of a key |
| [download-loses-or-keeps-blobs](download-loses-or-keeps-blobs.md) | A download of a checkpoint lost some blobs and kept deleted ones |
| [drawn-timer-erased-an-observation](drawn-timer-erased-an-observation.md) | An update with a drawn timer erased the earlier observation |
| [draws-and-fields-against-the-manual](draws-and-fields-against-the-manual.md) | Three fields did not do what the manual says |
| [draws-hid-their-ranges](draws-hid-their-ranges.md) | Draws hid, misworded and misplotted their ranges |
| [dropped-spare-key-blocks-review](dropped-spare-key-blocks-review.md) | Dropping a spare key stops the review of the logs |
| [drops-hid-a-withdrawal](drops-hid-a-withdrawal.md) | A no-go was told as certain, although drops spared the resolvers |
| [dry-run-heeded-only-its-own-seed](dry-run-heeded-only-its-own-seed.md) | A dry run said `go` for a step that is a `no-go` on another seed |
| [dry-run-hid-a-saved-lag](dry-run-hid-a-saved-lag.md) | The dry run of a reversible step hid a saved lag |
| [dry-run-locked-people-out](dry-run-locked-people-out.md) | A dry run locked people out |
| [dry-run-mixed-two-states](dry-run-mixed-two-states.md) | A dry run mixed two states |
| [each-course-drew-them-all](each-course-drew-them-all.md) | Each course of a resolver drew all the others again |
| [each-interface-chose-for-itself](each-interface-chose-for-itself.md) | Each interface chose its own seed, day and owners |
| [each-objection-had-its-own-margin](each-objection-had-its-own-margin.md) | Each objection had a margin of its own |
| [each-proposal-read-the-log-again](each-proposal-read-the-log-again.md) | Each waiting proposal read the log again |
| [earliest-date-too-soon](earliest-date-too-soon.md) | A step still came too soon on its earliest date |
| [earliest-stride-claims-rule](earliest-stride-claims-rule.md) | `sweep --earliest` blamed a timing rule for dates that only its stride had passed over |
| [early-evidence-escaped](early-evidence-escaped.md) | Evidence that was entered before its date escaped the gate |
| [early-no-go-test-missed-its-moment](early-no-go-test-missed-its-moment.md) | `TestAnEarlyNoGo` saw no early `no-go` |
| [early-seal-skipped-the-check-of-luck](early-seal-skipped-the-check-of-luck.md) | An early seal skipped the check of luck |
| [early-survivor-hid-a-lost-majority](early-survivor-hid-a-lost-majority.md) | An early survivor hid a lost majority |
| [ed448-response-was-called-damaged](ed448-response-was-called-damaged.md) | A sound Ed448 response was called damaged |
| [edge-after-a-clock-was-set-back](edge-after-a-clock-was-set-back.md) | Skipping made a resolver distrust its keys after a mend of its clock |
| [empty-seal-was-ignored](empty-seal-was-ignored.md) | `step --seal ""` took the reports as they were |
| [empty-software-in-a-table-made-a-host-opaque](empty-software-in-a-table-made-a-host-opaque.md) | An empty `software` cell in the `--owners` table made a host opaque |
| [erased-evidence-is-exempt](erased-evidence-is-exempt.md) | Erasing evidence passed for bringing newer evidence |
| [escaped-restore-left-its-mark](escaped-restore-left-its-mark.md) | A fault test kept the mark of a restore that it had undone |
| [every-restart-listened-again](every-restart-listened-again.md) | Every restart listened again |
| [excepted-cache-hid-clocks-and-loss](excepted-cache-hid-clocks-and-loss.md) | A cache that the limits except still hid its clients' clocks and packet loss |
| [excepted-cache-hid-its-clients-faults](excepted-cache-hid-its-clients-faults.md) | A cache that the limits except hid its clients' own faults |
| [excepted-cause-hid-a-doubt](excepted-cause-hid-a-doubt.md) | A cause that the limits except hid a cache that might fail |
| [excepted-cause-lifted-the-veto](excepted-cause-lifted-the-veto.md) | An excepted cause lifted a forecast's veto |
| [excepted-fault-hid-the-root](excepted-fault-hid-the-root.md) | An excepted fault hid harm from the root and from caches |
| [excepted-silence-hid-a-fault](excepted-silence-hid-a-fault.md) | An excepted outage hid a fault that only a reply would show |
| [excepted-validation-off-hid-a-lost-anchor](excepted-validation-off-hid-a-lost-anchor.md) | Excepting `validation-off` hid a lost trust point |
| [expired-authority-locked-a-folder](expired-authority-locked-a-folder.md) | A folder that was begun in 1970 gave no backup |
| [expired-copy-restarted-the-owners-time](expired-copy-restarted-the-owners-time.md) | A cache's expired copy started an owner's time again |
| [explain-played-the-unsealed-rest](explain-played-the-unsealed-rest.md) | `explain` played the rest of a cancelled run |
| [explain-was-refused-for-a-run-that-fit](explain-was-refused-for-a-run-that-fit.md) | `explain` was refused for a run that had fitted |
| [failed-commit-met-damage](failed-commit-met-damage.md) | Damage and a full disk together ended a replica with a memory fault |
| [failed-probe-renewed-a-set-before-the-start](failed-probe-renewed-a-set-before-the-start.md) | Bad signatures that span the plan's start failed no default resolver |
| [failed-restore-looks-whole](failed-restore-looks-whole.md) | A restore that failed left a sound, empty journal, and could not be repeated |
| [failed-start-flooded-too-little](failed-start-flooded-too-little.md) | The course of a failed start flooded too little |
| [failing-knot-hands-on-an-expired-set](failing-knot-hands-on-an-expired-set.md) | Clients of a Knot that cannot validate never got a set that had expired in it |
| [failures-hid-worse-exposure](failures-hid-worse-exposure.md) | Failures hid a worse exposure |
| [false-alarm-split-the-next-election](false-alarm-split-the-next-election.md) | A false alarm split the next election |
| [false-alarm-stopped-a-record-for-good](false-alarm-stopped-a-record-for-good.md) | A false alarm stopped a record for good |
| [false-alarms-of-the-lab](false-alarms-of-the-lab.md) | The model failed five kinds of resolver that work |
| [fast-clock-validated-by-luck](fast-clock-validated-by-luck.md) | A fast clock validated by the luck of its cache's timer |
| [fault-test-could-not-measure-its-rounds](fault-test-could-not-measure-its-rounds.md) | `TestEveryRound` failed now and then before it made any fault |
| [fault-test-did-not-wait-for-seeds](fault-test-did-not-wait-for-seeds.md) | The fault test of a rollover's books stopped waiting before the other seeds had their reports |
| [fault-test-missed-double-counts](fault-test-missed-double-counts.md) | The fault test missed results that count twice |
| [file-of-strays-hid-a-jump](file-of-strays-hid-a-jump.md) | A file of stray dates hid a jump |
| [first-replicas-began-again](first-replicas-began-again.md) | The first replicas began a second history |
| [fleet-in-step-missed-a-fault](fleet-in-step-missed-a-fault.md) | A fleet in step missed a fault |
| [floods-at-rest](floods-at-rest.md) | A phase's dropped queries could depend on the pace of its play |
| [folder-set-aside-was-cleared-away](folder-set-aside-was-cleared-away.md) | A folder that was being replaced could be cleared away as an abandoned draft |
| [folder-without-ports-was-ruined](folder-without-ports-was-ruined.md) | A restored folder was ruined by a command before its first start |
| [follower-without-room-took-no-checkpoint](follower-without-room-took-no-checkpoint.md) | A follower without room took no checkpoint, however small |
| [force-guarded-only-its-own-kind](force-guarded-only-its-own-kind.md) | `--force` guarded a record only against its own kind |
| [force-still-replaced-records](force-still-replaced-records.md) | `--force` still replaced records that held more |
| [forced-backup-dropped-a-study](forced-backup-dropped-a-study.md) | `backup --force` dropped the only copy of a study |
| [forecasts-made-a-client-opaque](forecasts-made-a-client-opaque.md) | A client's forecasts made it opaque in one drawing and not in another |
| [foreign-tag-day-was-dropped](foreign-tag-day-was-dropped.md) | A day with only foreign tags was passed over |
| [foreign-tag-passed-for-a-key](foreign-tag-passed-for-a-key.md) | A foreign tag passed for the key that a resolver lacked |
| [forgery-stopped-binds-probes](forgery-stopped-binds-probes.md) | The exam's forged key set stopped a BIND's probes |
| [forms-act-on-another-state](forms-act-on-another-state.md) | Forms acted twice, or on a run that had changed |
| [forwarders-hid-exposure](forwarders-hid-exposure.md) | Forwarders that do not validate hid their cache's exposure |
| [founders-that-nobody-could-call](founders-that-nobody-could-call.md) | Founders that nobody could call began again |
| [founders-were-not-called](founders-were-not-called.md) | Founders from an image began again beside survivors |
| [full-disk-stopped-the-journal](full-disk-stopped-the-journal.md) | A full disk stopped the journal for good |
| [full-journal-refused-delete](full-journal-refused-delete.md) | A full journal refused the deletion that would make room |
| [full-or-read-only-folder-is-internal-error](full-or-read-only-folder-is-internal-error.md) | A full disk or a read-only data folder gave exit 1, and `status` could hang |
| [fuzz-budget-counted-waiting](fuzz-budget-counted-waiting.md) | The budget of a fuzzed input counted its wait for a processor |
| [gap-ends-shared-one-hour](gap-ends-shared-one-hour.md) | Both ends of a gap set a resolver's timers to one lucky hour |
| [gap-hid-a-stolen-key](gap-hid-a-stolen-key.md) | A restart in a gap could bring a stolen key back unnoticed |
| [gap-was-sampled](gap-was-sampled.md) | A change between two dates was only sampled |
| [gate-depends-on-replicas-memory](gate-depends-on-replicas-memory.md) | A small replica objects to a healthy record |
| [gate-opened-where-its-search-had-not-looked](gate-opened-where-its-search-had-not-looked.md) | The gate opened wherever its search had not looked |
| [gate-slows-updates](gate-slows-updates.md) | The search for earlier help makes updates slow |
| [given-date-skipped-the-checks-of-observed](given-date-skipped-the-checks-of-observed.md) | An `observed_at` from `--owners` or `--set` skipped the checks of `--observed` |
| [given-fields-erased-a-signal](given-fields-erased-a-signal.md) | A field from `--owners` or `--set` erased what a signal showed |
| [go-api-takes-too-many-users](go-api-takes-too-many-users.md) | The Go API took more users than can be judged |
| [go-for-a-step-that-nobody-met](go-for-a-step-that-nobody-met.md) | A step that nobody had met was a `go` |
| [go-rested-on-a-lucky-sighting](go-rested-on-a-lucky-sighting.md) | A `go` rested on the hour at which a new key was seen |
| [go-rested-on-lucky-lotteries](go-rested-on-lucky-lotteries.md) | A go rested on 16 lucky lotteries |
| [go-rested-on-one-lucky-lottery](go-rested-on-one-lucky-lottery.md) | A `go` with nearly all its margin rested on one lucky lottery |
| [go-rested-on-the-hour-of-a-fetch](go-rested-on-the-hour-of-a-fetch.md) | A go rested on the hour of one fetch |
| [go-rests-on-estimated-load](go-rests-on-estimated-load.md) | A large run's `go` rested on an approximation of the load |
| [grace-ends-within-a-minute](grace-ends-within-a-minute.md) | The minute in which a grace ends counted only in part |
| [handed-out-key-could-not-be-revoked](handed-out-key-could-not-be-revoked.md) | A key whose folder had been moved away could not be revoked |
| [harmless-amendments-stall-the-gate](harmless-amendments-stall-the-gate.md) | Harmless amendments stall the gate |
| [harmless-cache-was-charged](harmless-cache-was-charged.md) | `owners` charged a harmless cache for the clients that another fails |
| [healthy-hosts-were-doubted-or-failed](healthy-hosts-were-doubted-or-failed.md) | Five kinds of healthy host were doubted or failed |
| [help-before-bad-news](help-before-bad-news.md) | An amendment that comes before the bad news needs no reason |
| [help-hidden-by-other-amendments](help-hidden-by-other-amendments.md) | Other amendments hide help that came before the bad news |
| [helper-dropped-newer-key](helper-dropped-newer-key.md) | A helper behind a frozen site dropped a newer key |
| [helper-hid-a-change-before-a-revocation](helper-hid-a-change-before-a-revocation.md) | A helper hid a change that came just before a revocation |
| [helper-kept-a-revoked-key](helper-kept-a-revoked-key.md) | A helper kept a revoked key |
| [histories-overshot-the-budget](histories-overshot-the-budget.md) | A shared cache's history overshot the budget before the guard saw it |
| [hold-down-of-no-length](hold-down-of-no-length.md) | With a hold-down of `0s`, the fast path never ended it |
| [hold-down-ran-through-doubt](hold-down-ran-through-doubt.md) | A key that was learned through a cache in doubt counted as sure |
| [hung-disk-passes-for-healthy](hung-disk-passes-for-healthy.md) | A replica whose disk hung went on saying that it was healthy, and the leader |
| [idle-bind-forgot-its-state](idle-bind-forgot-its-state.md) | A BIND forgot its state in a pause in which it never ran |
| [idle-site-was-short](idle-site-was-short.md) | A site with one query in 80 seconds needed 29 a second, so months of a small run were played |
| [image-after-a-look-failed-a-host](image-after-a-look-failed-a-host.md) | A copy without its state failed a host that nobody had seen to lack the key |
| [image-outranked-stored-state](image-outranked-stored-state.md) | The image's keys were trusted beside the stored state |
| [import-failed-or-doubted-needlessly](import-failed-or-doubted-needlessly.md) | An import failed or doubted a host needlessly |
| [imported-rows-lacked-their-date](imported-rows-lacked-their-date.md) | Imported rows lacked their date, and an undated copy got the benefit of the doubt |
| [importer-missed-forwarders-of-the-root](importer-missed-forwarders-of-the-root.md) | The importer missed or mistook the forwarder of the root |
| [importer-passed-over-unknown-settings](importer-passed-over-unknown-settings.md) | A host was healthy although the importer had not understood its settings |
| [importer-read-files-that-the-program-does-not](importer-read-files-that-the-program-does-not.md) | The importer took anchors from files that the program does not open |
| [importer-trusted-what-the-program-does-not-take](importer-trusted-what-the-program-does-not-take.md) | The importer trusted what the program does not take |
| [imports-ignored-budget-and-timeout](imports-ignored-budget-and-timeout.md) | Imports and `observe` ignored the memory budget and `--timeout` |
| [inputs-lacked-the-effort](inputs-lacked-the-effort.md) | A finding or a study over HTTP was refused for every real rollover |
| [install-delayed-a-helper](install-delayed-a-helper.md) | An install delayed a helper's hold-down |
| [interrupted-command-printed-no-document](interrupted-command-printed-no-document.md) | An interrupted command printed no document for `--json` |
| [issue-and-revoke-raced-a-rotation](issue-and-revoke-raced-a-rotation.md) | `issue` and `revoke` raced a rotation |
| [joined-xml-lost-its-later-documents](joined-xml-lost-its-later-documents.md) | Of joined XML files only the first was read |
| [json-without-a-document](json-without-a-document.md) | `verdicts` and `diff` printed no JSON document when they failed |
| [kept-copy-restarted-every-hold-down](kept-copy-restarted-every-hold-down.md) | Ten seconds of bad signatures failed every BIND behind a Knot that cannot validate |
| [kept-id-hid-a-turn](kept-id-hid-a-turn.md) | A no-go `revoke` could be renamed past the gate |
| [kept-rankings-filled-the-console](kept-rankings-filled-the-console.md) | Kept rankings filled the console's memory |
| [killed-output-folder-was-partial](killed-output-folder-was-partial.md) | A kill left some of the letters in a folder that existed |
| [killed-tools-could-not-be-repeated](killed-tools-could-not-be-repeated.md) | Killed tools could not be repeated |
| [knot-kept-an-early-key](knot-kept-an-early-key.md) | A Knot kept a key that was shipped long before its publication |
| [knot-without-tcp-was-too-quiet](knot-without-tcp-was-too-quiet.md) | A Knot without TCP was too quiet |
| [knots-slot-was-checked-late](knots-slot-was-checked-late.md) | The first hour of each of Knot's slots went unchecked |
| [lab-began-without-an-observed-signer](lab-began-without-an-observed-signer.md) | The lab began a resolver without the initial signer that it was later seen to have stored |
| [lab-forgave-too-much-below-resolved](lab-forgave-too-much-below-resolved.md) | The lab forgave any manner of failure below a systemd-resolved |
| [lab-had-no-past](lab-had-no-past.md) | The lab could not show the model wrong about dates, evidence or mends |
| [labels-and-origins-were-notes](labels-and-origins-were-notes.md) | A sweep showed another's label, and a trial lost its past |
| [lacks-saved-apart-made-no-lag](lacks-saved-apart-made-no-lag.md) | Lacks that were saved apart made no lag |
| [lag-forgot-unnamed-resolvers](lag-forgot-unnamed-resolvers.md) | A lag forgot the large resolvers that it did not name |
| [lag-outlives-its-forecast](lag-outlives-its-forecast.md) | A lag stands although the forecast now has its lack |
| [lane-that-was-out-was-saturated](lane-that-was-out-was-saturated.md) | A lane that was out of service counted as saturated |
| [large-input-never-fetched-over-a-slow-link](large-input-never-fetched-over-a-slow-link.md) | A run never finished if one input took a coordinator over 5 s to fetch |
| [large-record-stopped-catching-up](large-record-stopped-catching-up.md) | A field without a bound made a record that no replica could pull |
| [large-result-passed-for-silence](large-result-passed-for-silence.md) | A large result passed for silence |
| [large-seal-was-tried-for-ever](large-seal-was-tried-for-ever.md) | Reports that were too large for one write were offered for ever |
| [larger-replies-made-a-cache-opaque](larger-replies-made-a-cache-opaque.md) | Larger replies made a captured cache opaque in the past |
| [last-zsk-change-was-not-met](last-zsk-change-was-not-met.md) | A plan ended before a larger ZSK had reached the caches |
| [lasting-trouble-flooded-the-log](lasting-trouble-flooded-the-log.md) | A lasting trouble flooded the log |
| [late-approval-of-a-correction-outlived-its-take-back](late-approval-of-a-correction-outlived-its-take-back.md) | A correction's late approval outlived its take-back |
| [late-deletion-took-namesakes](late-deletion-took-namesakes.md) | A late deletion of a sweep took newer runs of the same names |
| [late-finding-repeated-a-colleagues-note](late-finding-repeated-a-colleagues-note.md) | A late copy of a finding put a colleague's note into a second entry |
| [late-heartbeat-split-the-election](late-heartbeat-split-the-election.md) | A late heartbeat split the election |
| [late-hold-down-went-by-its-hour](late-hold-down-went-by-its-hour.md) | A hold-down that began late went by its lucky hour |
| [late-probes-were-never-replayed](late-probes-were-never-replayed.md) | Late probes were never replayed |
| [late-reboot-kept-state](late-reboot-kept-state.md) | A box that rebooted late was found to keep its state |
| [late-write-got-an-older-namesakes-answer](late-write-got-an-older-namesakes-answer.md) | A late write got the answer that d9cac0c3 gave to a namesake |
| [late-write-was-answered-with-a-namesake](late-write-was-answered-with-a-namesake.md) | A late write changed a namesake, or was answered with it |
| [later-copy-cleared-a-forwarder](later-copy-cleared-a-forwarder.md) | A later copy cleared a forwarder that nobody had identified |
| [later-copy-cleared-an-unread-first-one](later-copy-cleared-an-unread-first-one.md) | A later copy clears the time of an unread first one |
| [later-dates-reached-earlier-phases](later-dates-reached-earlier-phases.md) | Later dates reached phases that kept their keys |
| [later-evidence-cleared-earlier-time](later-evidence-cleared-earlier-time.md) | Later evidence cleared the time before it |
| [later-fragments-doubled-earlier-load](later-fragments-doubled-earlier-load.md) | Larger replies later on doubled the load of earlier phases |
| [later-freeze-changed-earlier-phases](later-freeze-changed-earlier-phases.md) | A later freeze changed earlier phases under the same key |
| [later-hold-down-erased-a-stall](later-hold-down-erased-a-stall.md) | A hold-down that was seen later erased a BIND's stall |
| [later-lapse-decided-an-unplayed-failure](later-lapse-decided-an-unplayed-failure.md) | A later lapse decided whether a failure was sure |
| [later-look-hid-a-helpers-restart-of-a-hold-down](later-look-hid-a-helpers-restart-of-a-hold-down.md) | A later observation hid a hold-down that a helper restarted |
| [later-look-hid-a-restarted-hold-down](later-look-hid-a-restarted-hold-down.md) | A later observation hid that a hold-down had started again |
| [later-look-hid-an-early-revocation](later-look-hid-an-early-revocation.md) | A later look hides a revocation that came too early |
| [later-look-was-dropped](later-look-was-dropped.md) | A look later than its row was dropped |
| [later-lost-state-kept-a-helpers-key](later-lost-state-kept-a-helpers-key.md) | A state that was later said to be lost kept a helper's key |
| [later-plan-dated-earlier-responses](later-plan-dated-earlier-responses.md) | A plan that starts after the responses decided which of their keys was old |
| [later-row-cleared-opaque-time](later-row-cleared-opaque-time.md) | A later row cleared the time in which a known resolver was opaque |
| [later-row-settled-an-earlier-doubt](later-row-settled-an-earlier-doubt.md) | A later row settled an earlier doubt |
| [later-setting-rewrote-the-past](later-setting-rewrote-the-past.md) | A later setting rewrote the past |
| [later-start-hid-overload](later-start-hid-overload.md) | A later start hid overload |
| [later-ttl-hid-a-frozen-site](later-ttl-hid-a-frozen-site.md) | A later TTL hid a frozen site |
| [later-zone-key-reached-a-cache](later-zone-key-reached-a-cache.md) | A later zone key reached a cache's offers |
| [leader-decided-on-a-state-that-lagged](leader-decided-on-a-state-that-lagged.md) | A leader decided on a state that lagged |
| [leader-that-saved-nothing-stayed](leader-that-saved-nothing-stayed.md) | A leader that saved nothing stayed in office |
| [learner-with-the-longest-log](learner-with-the-longest-log.md) | No leader is elected while a learner has the longest log |
| [letter-omits-counted-cause](letter-omits-counted-cause.md) | A letter left out the cause of the no-go |
| [letter-to-a-group-hid-its-troubles](letter-to-a-group-hid-its-troubles.md) | The letter of `remedy` to a group without an owner hid that its resolvers fail |
| [limit-raised-before-bad-news](limit-raised-before-bad-news.md) | Limits that were loosened before the bad news opened the gate |
| [listed-links-were-not-read](listed-links-were-not-read.md) | Sound packets and files were misread or refused |
| [listed-times-added-up](listed-times-added-up.md) | Times listed with commas or spaces were added up into one |
| [listing-called-a-sound-inventory-damaged](listing-called-a-sound-inventory-damaged.md) | After an update of one owner, a sound inventory was called damaged |
| [load-depends-on-later-steps](load-depends-on-later-steps.md) | A phase's `needed` and `peak_at` depended on later steps |
| [load-of-the-unknown-is-missing](load-of-the-unknown-is-missing.md) | Withholding evidence removed a resolver's load, and turned a `no-go` into a `go` |
| [lone-replica-began-again](lone-replica-began-again.md) | A lone replica began an empty journal, and its backup replaced the good one |
| [long-findings-held-up-the-replicas](long-findings-held-up-the-replicas.md) | Long findings held up every replica |
| [look-dated-an-early-key](look-dated-an-early-key.md) | An observation began an early key's wait again |
| [look-gave-back-a-dropped-key](look-gave-back-a-dropped-key.md) | An observation gave a resolver a key that an install had dropped |
| [look-had-only-its-likeliest-reading](look-had-only-its-likeliest-reading.md) | A look was read only in its likeliest way |
| [look-ignored-the-path](look-ignored-the-path.md) | A look gave a second sighting that the path forbade |
| [look-put-helpers-key-in-image](look-put-helpers-key-in-image.md) | Any look at the anchors put a helper's key into the image |
| [look-redrew-the-hour-of-the-probes](look-redrew-the-hour-of-the-probes.md) | A look drew the hour of the probes anew |
| [look-woke-the-probes](look-woke-the-probes.md) | An observation saved a resolver that would have failed |
| [looks-elsewhere-lifted-departures](looks-elsewhere-lifted-departures.md) | A look that was elsewhere hid or lifted a departure |
| [lotteries-outgrew-a-worker](lotteries-outgrew-a-worker.md) | Lotteries side by side outgrew a worker |
| [owners-page-crashed-before-a-report](owners-page-crashed-before-a-report.md) | The owners' page crashed before the first report |
| [parted-coordinators-resumed-a-run-for-ever](parted-coordinators-resumed-a-run-for-ever.md) | Parted coordinators resumed a run for ever |
| [one-slow-write-refused-a-change](one-slow-write-refused-a-change.md) | One slow write refused a change |
| [runs-stopped-beside-enough-memory](runs-stopped-beside-enough-memory.md) | Runs stopped although the cluster had the memory |
| [saved-jumps-were-lost](saved-jumps-were-lost.md) | Saved jumps were lost without news of their sources |
| [shared-address-lifted-a-lag](shared-address-lifted-a-lag.md) | One program's signal lifted the lag of another at its address |
| [lost-marks-let-a-journal-begin-again](lost-marks-let-a-journal-begin-again.md) | A journal began again wherever its mark was missing |
| [lost-probe-passed-for-a-restart](lost-probe-passed-for-a-restart.md) | A lost probe passed for a device's restart |
| [lost-record-is-handed-on](lost-record-is-handed-on.md) | A record that a running replica had lost was left out of backups and checkpoints |
| [lost-state-hid-a-read-only-disk](lost-state-hid-a-read-only-disk.md) | A lost state hid a read-only disk |
| [loud-few-escaped-the-census](loud-few-escaped-the-census.md) | A few loud resolvers escaped the census |
| [lower-cache-kept-an-overdue-copy](lower-cache-kept-an-overdue-copy.md) | A cache below a BIND or Unbound never kept a set past its expiry |
| [luck-walked-every-path](luck-walked-every-path.md) | The check of luck walked every path through the caches |
| [malformed-write-kept-its-id](malformed-write-kept-its-id.md) | The API broke three small promises about ids, forms and dry runs |
| [manual-setting-lifts-lag-into-go](manual-setting-lifts-lag-into-go.md) | A setting lifts a lag although every phase stays a go |
| [many-nodes-outgrow-a-small-budget](many-nodes-outgrow-a-small-budget.md) | The nodes of `up` outgrew a budget of under 96 MiB for each |
| [many-sweeps-took-most-of-the-work](many-sweeps-took-most-of-the-work.md) | An operator with many sweeps took most of the work |
| [many-users-hid-the-spread](many-users-hid-the-spread.md) | Many healthy users hid the spread of a fleet's failures |
| [map-took-the-heaps-addresses](map-took-the-heaps-addresses.md) | The journal's map took the heap's addresses |
| [matched-signal-could-not-be-retracted](matched-signal-could-not-be-retracted.md) | A signal that went to a prefix could not be retracted |
| [members-lost-the-cluster](members-lost-the-cluster.md) | Members lost a working cluster |
| [mend-of-a-clock-moved-the-hold-down](mend-of-a-clock-moved-the-hold-down.md) | A mend that set a clock back left the hold-down as short as it was |
| [mended-tcp-left-no-past](mended-tcp-left-no-past.md) | TCP that was mended during the captures left no past |
| [merged-row-never-lagged](merged-row-never-lagged.md) | A merged row never lagged |
| [merged-signals-came-back-wrong](merged-signals-came-back-wrong.md) | Signals that format 2 had merged came back wrong |
| [mild-lottery-hid-the-odds](mild-lottery-hid-the-odds.md) | A mild lottery hid a large resolver's odds |
| [move-after-a-recovery-never-spread](move-after-a-recovery-never-spread.md) | A move after a recovery never spread |
| [moved-coordinator-was-not-found](moved-coordinator-was-not-found.md) | Nobody found a coordinator that had moved |
| [moved-replica-called-only-founders](moved-replica-called-only-founders.md) | A moved replica called only the founders |
| [name-passed-for-reserved-word](name-passed-for-reserved-word.md) | A name passed for a reserved word |
| [namings-lifted-a-lag](namings-lifted-a-lag.md) | Wrong names of tags lifted a saved lag |
| [needed-is-too-low](needed-is-too-low.md) | `needed` was far too low after an outage, for fragments, and under the sample |
| [needed-misses-four-more-loads](needed-misses-four-more-loads.md) | `needed` lost bursts after an observation, in a TCP outage and under the sample, and grew with the capacity |
| [needless-courses-made-all-unknown](needless-courses-made-all-unknown.md) | Needless courses made a sound resolver unknown |
| [neighbour-cleared-an-imported-lack](neighbour-cleared-an-imported-lack.md) | A neighbour's imported signal cleared a prefix |
| [neighbour-hid-missed-probes](neighbour-hid-missed-probes.md) | A neighbour's signal hid an address's missed probes |
| [neighbour-hides-lack](neighbour-hides-lack.md) | A sound signal hides a lack of the same day |
| [neighbour-lifts-lag-next-day](neighbour-lifts-lag-next-day.md) | A neighbour's signal ends a lack on the next day |
| [new-folder-replaced-keys](new-folder-replaced-keys.md) | A new cluster replaced an authority's key or an operator's cluster file |
| [new-folders-not-synced](new-folders-not-synced.md) | New folders were not synced |
| [new-leader-refused-a-sound-revocation](new-leader-refused-a-sound-revocation.md) | A new leader refused to revoke a dead replica |
| [new-message-types-swell-heartbeats](new-message-types-swell-heartbeats.md) | The messages that compare blobs made every heartbeat half as large again |
| [new-model-did-nothing-in-a-half-upgraded-cluster](new-model-did-nothing-in-a-half-upgraded-cluster.md) | `amend --new-model` said "saved" and did nothing while one replica was not upgraded |
| [new-population-erased-facts](new-population-erased-facts.md) | A new population erased the facts of updates |
| [new-request-ids-turned-away](new-request-ids-turned-away.md) | New random request ids were turned away in a busy journal |
| [new-state-hid-a-repair](new-state-hid-a-repair.md) | A state from after the switch hid a repair (partly open) |
| [newcomer-hid-lost-users](newcomer-hid-lost-users.md) | A newcomer hid the users that another resolver lost |
| [newcomer-takes-over-upstream](newcomer-takes-over-upstream.md) | A newcomer took over the name of an upstream |
| [newcomers-hid-a-strangers-jump](newcomers-hid-a-strangers-jump.md) | Small newcomers hid a stranger's jump |
| [newcomers-promise-opened-the-gate](newcomers-promise-opened-the-gate.md) | A new resolver's promised install needed no reason |
| [newcomers-raised-estimate-hid-lost-users](newcomers-raised-estimate-hid-lost-users.md) | A newcomer's raised estimate hid the users that another resolver lost |
| [news-within-a-log-lifted-no-lag](news-within-a-log-lifted-no-lag.md) | Good news before the last day of a log lifted no lag |
| [no-evidence-cleared-a-lack](no-evidence-cleared-a-lack.md) | What was no evidence cleared a lack |
| [no-go-rested-on-an-estimate](no-go-rested-on-an-estimate.md) | A `no-go` that was too large to play could rest on nothing but an estimate |
| [no-repair-before-the-start](no-repair-before-the-start.md) | An owner's repair did not act before the plan's start |
| [no-tcp-without-evidence](no-tcp-without-evidence.md) | `tcp=false` rested on a capture that could not show TCP |
| [no-users-was-a-go](no-users-was-a-go.md) | A population without users was a go |
| [nodes-spin-in-an-outage](nodes-spin-in-an-outage.md) | Workers redialled without rest, and a damaged replica restarted for ever |
| [nothing-checks-blobs](nothing-checks-blobs.md) | Nothing checked that a replica or a backup held the blobs that its runs name |
| [objections-were-listed-twice](objections-were-listed-twice.md) | The report and `approve` knew fewer objections than the gate |
| [observation-gave-a-second-sighting](observation-gave-a-second-sighting.md) | An observed pending key always counted as seen twice |
| [observation-hid-a-lag](observation-hid-a-lag.md) | A later observation, or a longer log, lifted a lag of the signals |
| [observation-moved-a-helpers-restart](observation-moved-a-helpers-restart.md) | An observation moved a helper's restart out of trouble |
| [observe-compared-unplayed-time](observe-compared-unplayed-time.md) | `observe`, `backout` and `sensitivity` told of time that was not played |
| [observe-lost-a-race](observe-lost-a-race.md) | `observe` exited 4 if a colleague moved a date meanwhile |
| [observe-panicked-on-an-unread-plan](observe-panicked-on-an-unread-plan.md) | `observe` panicked when an earlier plan could not be read |
| [obsolete-forecast-was-not-marked](obsolete-forecast-was-not-marked.md) | An obsolete `go` stayed unmarked in the journal |
| [odd-study-broke-the-record](odd-study-broke-the-record.md) | An odd study broke the record |
| [offline-candidate-was-go](offline-candidate-was-go.md) | An opaque resolver with a candidate that never ran was a go |
| [old-client-took-no-backup](old-client-took-no-backup.md) | An old client took no backup during an upgrade |
| [old-commands-got-new-rules](old-commands-got-new-rules.md) | A rolling upgrade forked the journal |
| [old-deletion-freed-a-namesake](old-deletion-freed-a-namesake.md) | An old deletion freed the backup of a namesake |
| [old-key-skipped-the-hold-down](old-key-skipped-the-hold-down.md) | A key of long ago skipped the hold-down |
| [old-key-was-learned-through-a-fault](old-key-was-learned-through-a-fault.md) | An old key counted as learned by a resolver that could fetch nothing |
| [old-log-cannot-be-checked](old-log-cannot-be-checked.md) | A log of d9cac0c3 needs a reason after `--new-model` |
| [old-log-excused-a-caches-lack](old-log-excused-a-caches-lack.md) | An old log excused a cache's later lack |
| [old-log-lifted-a-lag-of-shares](old-log-lifted-a-lag-of-shares.md) | An old log lifted a lag of the shares after an amendment |
| [old-site-repeated-a-recovery](old-site-repeated-a-recovery.md) | A folder from a backup began an era that there had been already |
| [old-site-revoked-the-wrong-key](old-site-revoked-the-wrong-key.md) | A folder from a backup said that it had revoked a key of which it knew nothing |
| [older-captures-lifted-a-departure](older-captures-lifted-a-departure.md) | Older captures lifted a departure |
| [older-label-beat-a-newer](older-label-beat-a-newer.md) | An older label beat a newer one |
| [older-look-erased-a-failure](older-look-erased-a-failure.md) | An older signal erased a dated row's failure |
| [older-look-repeated-on-registered-date](older-look-repeated-on-registered-date.md) | An older look was repeated on a registered row's date |
| [one-capture-blinded-watch](one-capture-blinded-watch.md) | One bad or misdated capture blinded `watch` |
| [one-delay-stood-for-all-times](one-delay-stood-for-all-times.md) | One time's setting stood for all times |
| [one-file-trusted-servers-and-exports](one-file-trusted-servers-and-exports.md) | `ca.pem` trusted retired authorities, and exports knew no revocations |
| [one-key-had-two-baselines](one-key-had-two-baselines.md) | A baseline had one key and two loads |
| [one-name-counted-as-two](one-name-counted-as-two.md) | One name counted as two |
| [one-name-had-two-spellings](one-name-had-two-spellings.md) | A signal missed its resolver, whose id was spelt in another way |
| [one-named-tag-hid-a-lag](one-named-tag-hid-a-lag.md) | With one key named, no log could show a lag |
| [one-process-never-played-cramped](one-process-never-played-cramped.md) | In one process, a play that outgrew the budget was never tried with less |
| [one-reader-held-up-others](one-reader-held-up-others.md) | A slow reader was cut off, and paused ones held up all others |
| [one-site-passed-for-a-fact](one-site-passed-for-a-fact.md) | A source's only site passed for a fact, although others were not captured |
| [one-view-of-bind-stood-for-all](one-view-of-bind-stood-for-all.md) | The state of one view of BIND stood for all of them |
| [one-wrong-clock-opened-the-gate](one-wrong-clock-opened-the-gate.md) | One wrong clock opened the gate |
| [only-some-settings-had-a-past](only-some-settings-had-a-past.md) | Only some settings had a past |
| [opaque-cache-asked-its-clients-site](opaque-cache-asked-its-clients-site.md) | The clients of an opaque cache failed because of a frozen site that it may never ask |
| [opaque-cache-handed-on-brief-bad-signatures](opaque-cache-handed-on-brief-bad-signatures.md) | The client of an opaque cache failed of bad signatures that it might never meet |
| [opaque-cache-hides-a-slow-start](opaque-cache-hides-a-slow-start.md) | An opaque cache hides the slow start of a cache below it |
| [opaque-cache-never-truncated](opaque-cache-never-truncated.md) | An opaque cache never truncated |
| [operator-commands-slipped](operator-commands-slipped.md) | An empty flag lifted a check, and two cluster commands failed halfway |
| [other-dates-hid-a-turn](other-dates-hid-a-turn.md) | An amendment made a refused step a go without a turn, if its date was not the planned one |
| [other-programs-policy-zones-were-unread](other-programs-policy-zones-were-unread.md) | Only Unbound's policy zones were read |
| [other-seed-hid-objections](other-seed-hid-objections.md) | Another seed's figures hid the gate's objections |
| [other-site-could-post](other-site-could-post.md) | Another web site could upload blobs and withdraw requests |
| [others-lifted-a-named-lag](others-lifted-a-named-lag.md) | Another source's signal lifted the lag of a named resolver |
| [outage-before-the-origin-stranded-nobody](outage-before-the-origin-stranded-nobody.md) | An outage before the origin stranded nobody |
| [outage-hid-an-objection-under-the-seal](outage-hid-an-objection-under-the-seal.md) | An outage hid an objection under the seal |
| [output-went-into-a-workers-folder](output-went-into-a-workers-folder.md) | An output could be written into the folder of a worker or coordinator |
| [outranked-date-set-the-origin](outranked-date-set-the-origin.md) | A date that no row showed set the origin |
| [owners-blame-first-cause](owners-blame-first-cause.md) | `owners` put a whole phase's failure down to its first cause |
| [owners-charge-unreal-harm](owners-charge-unreal-harm.md) | `owners` charged for a risk that the run shows to have passed |
| [owners-forecast-a-rehearsal](owners-forecast-a-rehearsal.md) | `owners` counted a forecast of a partial rehearsal |
| [owners-missed-signals](owners-missed-signals.md) | `owners` missed signals, or kept them too long |
| [owners-panicked-without-promises](owners-panicked-without-promises.md) | `owners` panicked on a record with a saved lag and no promises |
| [owners-table-settled-a-second-resolver](owners-table-settled-a-second-resolver.md) | A host's row in the owners' table overwrote its second resolver |
| [pages-break-at-the-edges](pages-break-at-the-edges.md) | Pages crashed without users, miscounted past their end, and scrolled sideways |
| [pages-disagree-with-the-decision](pages-disagree-with-the-decision.md) | Pages used another seed, ranking or past than the decision |
| [pages-read-better-than-the-record](pages-read-better-than-the-record.md) | Pages read better than the record |
| [panic-in-a-request-ended-the-replica](panic-in-a-request-ended-the-replica.md) | A panic in a request's goroutines would have ended the replica |
| [part-of-the-sites-lifted-a-jump](part-of-the-sites-lifted-a-jump.md) | Captures of only some sites lifted a jump |
| [pause-erased-the-state](pause-erased-the-state.md) | A pause of validation erased the stored state |
| [pause-in-upgrade-stopped-older-replicas](pause-in-upgrade-stopped-older-replicas.md) | A pause during an upgrade stopped the older replicas for good |
| [phase-key-omits-what-decides-it](phase-key-omits-what-decides-it.md) | A phase's key left out things that decide the phase |
| [plain-cache-fetched-unasked](plain-cache-fetched-unasked.md) | A cache without validation fetched the key set unasked |
| [plain-cache-replays-were-blind](plain-cache-replays-were-blind.md) | The replays of a large plain cache missed its luck |
| [plain-judge-lacked-the-twin](plain-judge-lacked-the-twin.md) | The plain judge did not look behind excepted causes |
| [plan-of-many-outages-outgrew-a-replica](plan-of-many-outages-outgrew-a-replica.md) | A plan with many outages took a replica far over its budget |
| [planner-changed-a-colleagues-run](planner-changed-a-colleagues-run.md) | A planner replaced a colleague's study, or resumed their cancelled run |
| [planner-reached-other-runs](planner-reached-other-runs.md) | A planner reached other people's runs |
| [planners-refusal-was-not-final](planners-refusal-was-not-final.md) | A planner's refusal did not settle their earlier copy |
| [plans-end-changed-a-tolerance-of-expiry](plans-end-changed-a-tolerance-of-expiry.md) | A later end of the plan changed whether a drifting clock tolerates an expired set |
| [plans-end-reached-back-through-a-drift](plans-end-reached-back-through-a-drift.md) | The plan's end reached earlier phases through a drifting clock |
| [planted-bug-was-judged-by-its-first-complaint](planted-bug-was-judged-by-its-first-complaint.md) | A planted bug was judged by its first complaint |
| [play-all-estimated-the-load](play-all-estimated-the-load.md) | `--play-all` reported an estimate of the load |
| [play-all-gave-the-load-without-drops](play-all-gave-the-load-without-drops.md) | `--play-all` gave the load of a root that drops nothing |
| [play-looked-at-a-settled-page](play-looked-at-a-settled-page.md) | The play looked at a page that it had settled |
| [play-missed-queries](play-missed-queries.md) | The play lacked a few queries that the plain scheduler sends |
| [play-stopped-while-a-worker-restarted](play-stopped-while-a-worker-restarted.md) | A play stopped while its large worker restarted |
| [played-runs-outlast-the-fault-tests](played-runs-outlast-the-fault-tests.md) | Played runs outlasted the patience of some fault tests |
| [plays-waited-for-each-other](plays-waited-for-each-other.md) | Plays waited for each other |
| [plays-were-blamed-for-each-others-memory](plays-were-blamed-for-each-others-memory.md) | Plays that fit one by one stopped each other |
| [policy-zone-hid-the-roots-keys](policy-zone-hid-the-roots-keys.md) | A policy zone hid the root's keys |
| [polling-restarted-the-lotteries](polling-restarted-the-lotteries.md) | Two runs that were asked about in turn never ended |
| [polling-starved-runs](polling-starved-runs.md) | Polling runs in turn kept them from finishing |
| [possible-repeat-taken-for-sure](possible-repeat-taken-for-sure.md) | A value that a merged update may have repeated was taken for sure |
| [posted-finding-was-believed](posted-finding-was-believed.md) | A posted finding was believed without its log |
| [posted-findings-did-not-add-up](posted-findings-did-not-add-up.md) | Findings that were posted without their logs did not add up |
| [posted-jump-passed-for-calm](posted-jump-passed-for-calm.md) | A posted jump passed for calm |
| [postponed-zsk-roll-is-called-a-turn](postponed-zsk-roll-is-called-a-turn.md) | A postponement that moves the ZSK rolls too needs a reason |
| [postponement-mixes-with-other-amendments](postponement-mixes-with-other-amendments.md) | A postponement is taken to include earlier amendments |
| [powerdns-and-bind-read-five-settings-otherwise](powerdns-and-bind-read-five-settings-otherwise.md) | PowerDNS and BIND read five settings otherwise than the importer |
| [powerdns-kept-a-reply-that-dnsmasq-relayed](powerdns-kept-a-reply-that-dnsmasq-relayed.md) | PowerDNS 5.2 recovered from a clock that was ahead behind any cache |
| [powerdns-kept-an-anchor-past-a-second-file](powerdns-kept-an-anchor-past-a-second-file.md) | PowerDNS was taken to keep an added anchor after it read a second file |
| [powerdns-limits-were-missing](powerdns-limits-were-missing.md) | Two ways in which PowerDNS fails were not in the model |
| [powerdns-repeats-an-expired-set](powerdns-repeats-an-expired-set.md) | Probes through PowerDNS 5.2 never got a set that had expired in it |
| [prefix-and-address-missed-each-others-signals](prefix-and-address-missed-each-others-signals.md) | A prefix and an address missed each other's signals |
| [presumed-verdicts-showed-no-progress](presumed-verdicts-showed-no-progress.md) | Verdicts that began beside the play showed no progress |
| [private-root-had-public-defaults](private-root-had-public-defaults.md) | Defaults that suit only the public root were taken for sound |
| [private-root-was-opaque](private-root-was-opaque.md) | No host of a private root could be imported |
| [probe-between-switch-and-hold-down](probe-between-switch-and-hold-down.md) | Unbound validated although a probe could come between the switch and the end of its hold-down |
| [programs-default-was-a-change](programs-default-was-a-change.md) | A program's own default counted as a change when it was spelled out |
| [progress-fell-to-zero](progress-fell-to-zero.md) | The progress of a wait fell to 0% on a busy machine |
| [promise-kept-early-was-overdue](promise-kept-early-was-overdue.md) | A promise that was kept early was overdue |
| [promise-of-nobody-was-saved](promise-of-nobody-was-saved.md) | A promise of nobody's owner was saved |
| [promise-on-another-seed](promise-on-another-seed.md) | A promise that only another seed needed called for no reason |
| [promise-outranked-a-later-doubt](promise-outranked-a-later-doubt.md) | A promise of TCP outranked a later doubt |
| [promise-past-the-end-was-not-marked](promise-past-the-end-was-not-marked.md) | An install that was promised for after the plan's end was never marked |
| [providers-resolver-was-left-out](providers-resolver-was-left-out.md) | The resolver that a site's host asks was taken for the server |
| [queries-counted-twice-or-never](queries-counted-twice-or-never.md) | A query counted twice, or not at all |
| [quick-amendments-hid-a-turn](quick-amendments-hid-a-turn.md) | Two quick amendments of a rehearsal hid a turn, or blamed the wrong one |
| [quick-moves-strand-a-worker](quick-moves-strand-a-worker.md) | Moves in quick succession strand a worker |
| [quick-removals-stranded-a-client](quick-removals-stranded-a-client.md) | Three quick removals stranded a client that was at work |
| [quick-restart-let-founders-fork](quick-restart-let-founders-fork.md) | A quick restart let removed founders fork |
| [quiet-ipv6-servers-were-merged](quiet-ipv6-servers-were-merged.md) | Three quiet IPv6 servers became one resolver |
| [race-refused-a-look-or-a-cancellation](race-refused-a-look-or-a-cancellation.md) | A race alone refused a look or a cancellation |
| [ranges-outgrew-a-worker](ranges-outgrew-a-worker.md) | A worker computed all the ranges of a run at once |
| [rare-outage-stranded-every-knot](rare-outage-stranded-every-knot.md) | A rare outage stranded every Knot |
| [read-only-date-stopped-the-helper-early](read-only-date-stopped-the-helper-early.md) | `read_only_from` stopped a helper before its date |
| [read-only-founders-begin-again](read-only-founders-begin-again.md) | Founders with read-only folders begin again |
| [reader-waited-for-anothers-load](reader-waited-for-anothers-load.md) | A reader waited for another's load past its own timeout |
| [readers-outgrew-the-budget](readers-outgrew-the-budget.md) | Readers of records outgrew the memory budget |
| [real-keys-are-refused](real-keys-are-refused.md) | A record could not be given its real keys |
| [real-rollover-headlined-as-a-trial](real-rollover-headlined-as-a-trial.md) | The console headed a real rollover like one of its trials |
| [reason-without-a-seal](reason-without-a-seal.md) | A reason without `--seal` answered objections that came later |
| [recovery-beside-a-working-cluster](recovery-beside-a-working-cluster.md) | `recover` began a second history beside a working cluster |
| [recovery-brought-a-seal-back](recovery-brought-a-seal-back.md) | A recovery brought a seal back |
| [recovery-had-no-warrant](recovery-had-no-warrant.md) | A recovery stranded members that still reached a replica |
| [recovery-in-an-upgrade-stranded-replicas](recovery-in-an-upgrade-stranded-replicas.md) | A recovery during an upgrade stranded the replicas |
| [recovery-needed-hard-links](recovery-needed-hard-links.md) | A recovery needed hard links |
| [recovery-took-a-survivor-off-its-volume](recovery-took-a-survivor-off-its-volume.md) | A recovery took a survivor off its volume |
| [refused-removal-was-saved](refused-removal-was-saved.md) | A refused removal was saved later |
| [refused-step-changed-its-run](refused-step-changed-its-run.md) | A refused step could change its run |
| [registered-copy-put-helpers-key-in-image](registered-copy-put-helpers-key-in-image.md) | A registered copy put a helper's key into the image |
| [registered-copy-ranked-below-its-update](registered-copy-ranked-below-its-update.md) | A registered copy ranked below an update of its date |
| [rehearsal-printed-a-date-it-did-not-use](rehearsal-printed-a-date-it-did-not-use.md) | A rehearsal printed and saved a `--performed` date that it did not use |
| [relay-that-sets-cd-was-left-out](relay-that-sets-cd-was-left-out.md) | A relay that sets the CD bit was left out, although its users get no validation |
| [released-program-keeps-its-bugs](released-program-keeps-its-bugs.md) | The released program keeps two bugs beside this one |
| [remedy-amend-is-refused](remedy-amend-is-refused.md) | `amend` refused the plans of `remedy` and `size` before a real rollover's first step |
| [remedy-asks-for-the-past](remedy-asks-for-the-past.md) | `remedy` asked for something in the past |
| [remedy-command-dropped-facts](remedy-command-dropped-facts.md) | The command that remedy printed dropped the facts |
| [remedy-json-hid-a-missed-deadline](remedy-json-hid-a-missed-deadline.md) | `remedy --json` did not say that a deadline had passed |
| [remedy-never-ends-on-a-small-population](remedy-never-ends-on-a-small-population.md) | `remedy` gave nothing for a small population with overload |
| [reminders-never-came-from-afar](reminders-never-came-from-afar.md) | The calls to removed founders never came from afar |
| [removal-was-announced-too-soon](removal-was-announced-too-soon.md) | A removal was announced too soon |
| [removed-node-kept-a-valid-key](removed-node-kept-a-valid-key.md) | A removed node could keep or get a valid key |
| [rename-replaced-a-linked-journal](rename-replaced-a-linked-journal.md) | A rename replaced the link to a journal |
| [repair-advice-left-out-amendments](repair-advice-left-out-amendments.md) | The advice for a lost population did not repair a run that had been updated |
| [repair-was-sure-behind-an-opaque-cache](repair-was-sure-behind-an-opaque-cache.md) | A repair was sure behind an opaque cache |
| [repeat-refused-after-an-upgrade](repeat-refused-after-an-upgrade.md) | The repeat of a saved amendment was refused after an upgrade |
| [repeated-add-made-two-nodes](repeated-add-made-two-nodes.md) | A repeated `cluster add` made two nodes |
| [repeated-addition-met-a-taken-port](repeated-addition-met-a-taken-port.md) | A repeated addition was refused for a port that it had chosen itself |
| [repeated-addition-was-not-recognised](repeated-addition-was-not-recognised.md) | A repeated addition or finding could be saved again, or refused |
| [repeated-flag-took-its-last-value](repeated-flag-took-its-last-value.md) | A flag that was given twice silently took its last value |
| [repeated-lack-made-a-go](repeated-lack-made-a-go.md) | News that a key was still lacking made a go |
| [repeated-log-doubled-its-note](repeated-log-doubled-its-note.md) | A repeated log doubled its note |
| [repeated-log-was-saved-again](repeated-log-was-saved-again.md) | A repeated log was saved again after other writes |
| [replaced-machine-began-empty](replaced-machine-began-empty.md) | A replaced machine began an empty journal |
| [replaced-objection-needs-no-seal](replaced-objection-needs-no-seal.md) | One objection replaces another unnoticed |
| [replaced-replica-still-counted](replaced-replica-still-counted.md) | A replica and its replacement both counted |
| [replica-plays-withdrawn-plan](replica-plays-withdrawn-plan.md) | A replica plays a withdrawn plan's overload to its end |
| [replica-started-slowly-after-a-power-cut](replica-started-slowly-after-a-power-cut.md) | A replica started slowly after a power cut |
| [respelled-id-lost-its-facts](respelled-id-lost-its-facts.md) | A new population lost the facts of an id in another spelling |
| [respelt-address-was-a-stranger](respelt-address-was-a-stranger.md) | An address in another spelling was another resolver |
| [restart-beside-a-full-disk](restart-beside-a-full-disk.md) | A restart beside a full disk stopped the journal |
| [restart-brought-a-timer-forward](restart-brought-a-timer-forward.md) | Skipping missed that a missing key was dropped in the past |
| [restart-would-bring-a-stolen-key-back](restart-would-bring-a-stolen-key-back.md) | A restart would bring a stolen key back, and nobody was exposed |
| [restarts-ended-a-long-call](restarts-ended-a-long-call.md) | Restarting the replicas one at a time ended a long call with exit 4 |
| [restless-shares-stop-a-run](restless-shares-stop-a-run.md) | A legal plan whose shares change very often stopped for good |
| [restore-joins-two-histories](restore-joins-two-histories.md) | Replicas that were restored from different journals formed one cluster |
| [restore-locks-service-user-out](restore-locks-service-user-out.md) | After a restore by root, a packaged replica could not reach its folder |
| [restore-removed-a-cluster-below](restore-removed-a-cluster-below.md) | `restore` removed a cluster in a hidden folder below its own |
| [restore-revived-approvals](restore-revived-approvals.md) | A restore revived approvals |
| [result-mixed-into-piped-file](result-mixed-into-piped-file.md) | A backup or export that was sent to standard output was corrupt |
| [retired-authority-shut-members-out](retired-authority-shut-members-out.md) | A retired authority could shut out current members |
| [retired-authority-still-revoked](retired-authority-still-revoked.md) | A retired authority's revocation was saved late |
| [retracted-look-rewrote-candidates](retracted-look-rewrote-candidates.md) | A retracted look still rewrote a row's candidates |
| [retracted-repeat-took-a-registered-setting](retracted-repeat-took-a-registered-setting.md) | Retracting an old repeat took the registered setting |
| [retracted-repeat-took-registered-cells](retracted-repeat-took-registered-cells.md) | Retracting an old update took the registered row's cells |
| [retraction-missed-its-look](retraction-missed-its-look.md) | A retraction was saved although it missed the look that it was for |
| [retraction-took-another-imports-days](retraction-took-another-imports-days.md) | A retraction took the days of another import |
| [retraction-took-repeated-bad-news](retraction-took-repeated-bad-news.md) | A retraction took bad news that another file had repeated |
| [retraction-took-too-much-or-nothing](retraction-took-too-much-or-nothing.md) | A retraction took too much, or nothing |
| [retries-cross-into-the-next-phase](retries-cross-into-the-next-phase.md) | `needed` missed the tries that follow a burst, and more in short phases |
| [retry-solved-again](retry-solved-again.md) | A retry solved the load again |
| [review-let-amendments-lift-findings](review-let-amendments-lift-findings.md) | The gate's review let amendments lift saved findings |
| [review-took-a-replica-over-its-budget](review-took-a-replica-over-its-budget.md) | The review of saved logs took a replica over its budget |
| [revised-stakes-forgot-clients-without-users](revised-stakes-forgot-clients-without-users.md) | Revised stakes forgot a cache's clients without users |
| [revocation-in-an-upgrade-lost-the-quorum](revocation-in-an-upgrade-lost-the-quorum.md) | A revocation during an upgrade stopped the journal |
| [revocation-invented-an-older-key](revocation-invented-an-older-key.md) | A revocation invented an older key |
| [revoked-key-held-up-answers](revoked-key-held-up-answers.md) | One revoked key could hold up the answers to all others |
| [revoked-replica-was-believed](revoked-replica-was-believed.md) | A revoked replica's key could erase the journal, and answer operators |
| [revoked-signer-blamed-algorithm](revoked-signer-blamed-algorithm.md) | Revoking the only signer was blamed on the algorithm |
| [revoked-worker-stopped-smallest-up](revoked-worker-stopped-smallest-up.md) | A revoked worker stopped the smallest cluster |
| [revoking-the-last-signer-panicked](revoking-the-last-signer-panicked.md) | Revoking the last signer panicked |
| [rival-look-hid-a-stolen-key](rival-look-hid-a-stolen-key.md) | A look of the same day hid a stolen key |
| [rotate-panicked-without-members](rotate-panicked-without-members.md) | `cluster rotate` panicked in a folder without members |
| [rotation-from-a-retired-authority](rotation-from-a-retired-authority.md) | A folder that had missed a rotation gave out keys that nobody accepted |
| [rotation-outran-a-removal](rotation-outran-a-removal.md) | A rotation gave a removed node a new key |
| [rotation-shut-out-local-console](rotation-shut-out-local-console.md) | A rotation shut out a local folder's console |
| [rotation-shut-out-sound-keys](rotation-shut-out-sound-keys.md) | A rotation shut out sound exports and clients |
| [round-outgrew-memory](round-outgrew-memory.md) | One round of a play could outgrow any memory |
| [run-was-blamed-for-a-passing-job](run-was-blamed-for-a-passing-job.md) | A run was blamed for a job that came and went |
| [run-was-blamed-for-one-that-had-ended](run-was-blamed-for-one-that-had-ended.md) | A run was blamed for the memory of one that had just ended |
| [runner-came-into-doubt-unseen](runner-came-into-doubt-unseen.md) | A runner came into doubt without its flood |
| [runner-was-final-too-soon](runner-was-final-too-soon.md) | A play lost one try, and so found other shares |
| [running-watch-missed-news](running-watch-missed-news.md) | A running `watch` missed a jump, or saw one in a copy |
| [running-watch-went-deaf](running-watch-went-deaf.md) | A running watch stopped reading, and showed that all was well |
| [salvaged-backup-is-empty](salvaged-backup-is-empty.md) | A folder that had lost its journal gave an empty backup |
| [same-evidence-lifted-its-finding](same-evidence-lifted-its-finding.md) | The same log or capture lifted its own finding |
| [same-result-had-three-meanings](same-result-had-three-meanings.md) | "The same result" had three meanings |
| [saved-jump-ignores-later-users](saved-jump-ignores-later-users.md) | A saved jump is weighed only once |
| [saved-lag-outlives-its-evidence](saved-lag-outlives-its-evidence.md) | A saved lag outlives the evidence against it |
| [saved-lag-was-forgotten](saved-lag-was-forgotten.md) | A saved lag of the signals was lost to other findings |
| [saved-plan-pins-defaults](saved-plan-pins-defaults.md) | A saved plan pinned the defaults that follow other fields |
| [saved-signals-left-out-the-last-days](saved-signals-left-out-the-last-days.md) | `observe --save` left out a log's last days, and saved the older good news |
| [saved-write-said-nothing-was-saved](saved-write-said-nothing-was-saved.md) | A command that had saved its write exited 2 |
| [saved-writes-were-denied](saved-writes-were-denied.md) | Four answers denied a write that was saved |
| [seal-missed-a-saved-lag](seal-missed-a-saved-lag.md) | `--seal` did not notice a lag that a colleague had saved |
| [seal-of-a-reversible-step-was-ignored](seal-of-a-reversible-step-was-ignored.md) | A reversible step or a correction was saved whatever seal it named |
| [seal-omitted-objections](seal-omitted-objections.md) | The seal stayed although the objections changed |
| [search-ran-into-a-dated-step](search-ran-into-a-dated-step.md) | `sweep --earliest` gave up at a later step that had a date of its own |
| [searches-outlive-their-pages](searches-outlive-their-pages.md) | The console's searches went on, merged, or hid what was missing |
| [second-addition-restored-nothing](second-addition-restored-nothing.md) | A second addition restored nothing |
| [second-address-lost-a-devices-tcp](second-address-lost-a-devices-tcp.md) | A device's TCP from a second address did not count |
| [second-hosts-flag-dropped-the-first](second-hosts-flag-dropped-the-first.md) | A second `--hosts` dropped the first fleet |
| [second-restore-revived-a-revoked-key](second-restore-revived-a-revoked-key.md) | A second restore revived a revoked key |
| [second-zero-meant-unset](second-zero-meant-unset.md) | Moving the start shifted one second of a record |
| [seed-hid-amendments](seed-hid-amendments.md) | A seed's run and its branches showed no amendment |
| [seed-run-disagrees-with-its-run](seed-run-disagrees-with-its-run.md) | A seed's run showed performed steps as a forecast |
| [seeds-give-several-answers](seeds-give-several-answers.md) | With several seeds, each view had its own decision and step |
| [semicolon-began-a-formula](semicolon-began-a-formula.md) | A semicolon in a cell could begin a formula |
| [sensitivity-called-the-turn-minor](sensitivity-called-the-turn-minor.md) | `sensitivity` called the one assumption that turns a `go` minor |
| [sensitivity-looks-wrong-way](sensitivity-looks-wrong-way.md) | `sensitivity` looked for a turn on one side only |
| [sensitivity-misses-what-decides](sensitivity-misses-what-decides.md) | `sensitivity` missed a promise, a flood, and all that lay ahead |
| [servers-with-other-zone-keys-were-alike](servers-with-other-zone-keys-were-alike.md) | Sites that differed in their zone-signing keys counted as alike |
| [set-anchors-settled-a-digest-unlisted](set-anchors-settled-a-digest-unlisted.md) | `--set anchors` settled a digest without being listed |
| [set-hid-a-hosts-fault](set-hid-a-hosts-fault.md) | `--set` hid a fault that a host's files showed |
| [set-software-passed-for-a-fact](set-software-passed-for-a-fact.md) | `--set software` on signals outranked the operator |
| [set-tcp-hid-truncations-in-rotated-files](set-tcp-hid-truncations-in-rotated-files.md) | `--set tcp=true` hid the truncations in a rotated file |
| [set-value-had-no-past](set-value-had-no-past.md) | A value from `--set` had no past |
| [setting-was-no-break](setting-was-no-break.md) | A setting that stopped the fetches was no break |
| [settings-that-contradict-each-other-passed](settings-that-contradict-each-other-passed.md) | Settings that contradict each other passed as a host that runs |
| [shared-caches-filled-a-worker](shared-caches-filled-a-worker.md) | A worker gave up a run for the shared caches that earlier shards had left in its memory |
| [shared-signal-gave-back-a-lost-key](shared-signal-gave-back-a-lost-key.md) | A shared signal gave back a lost key |
| [shared-signal-was-dropped-or-helped](shared-signal-was-dropped-or-helped.md) | A signal that two rows share was dropped, or helped one of them |
| [shown-step-crowded-out-a-broken-server](shown-step-crowded-out-a-broken-server.md) | Servers that showed the next step crowded out a broken one |
| [sighting-before-a-break-passed-for-sure](sighting-before-a-break-passed-for-sure.md) | A sighting just before a break passed for a sure one |
| [signal-in-the-hold-down-spoilt-a-go](signal-in-the-hold-down-spoilt-a-go.md) | A signal in the hold-down spoilt a `go` |
| [signal-logs-were-misread](signal-logs-were-misread.md) | Logs of signals lost tags and sources without a word |
| [signal-put-helpers-key-in-image](signal-put-helpers-key-in-image.md) | A signal put a helper's key into the image |
| [signal-replaced-more-than-the-keys](signal-replaced-more-than-the-keys.md) | A row of `import signals` replaced more than the keys |
| [signal-went-to-one-of-two-rows](signal-went-to-one-of-two-rows.md) | A signal went to one of two rows |
| [signalled-key-was-put-on-a-read-only-disk](signalled-key-was-put-on-a-read-only-disk.md) | A signalled key was put on a read-only disk |
| [signalled-keys-went-into-the-image](signalled-keys-went-into-the-image.md) | Signalled keys were taken to be in the image |
| [signals-lost-their-earlier-days](signals-lost-their-earlier-days.md) | `import signals` dropped the days on which a source lacked a key |
| [signals-outlived-a-correction](signals-outlived-a-correction.md) | Signals that were compared with a mistyped date stayed good news |
| [signals-way-of-updating-had-no-past](signals-way-of-updating-had-no-past.md) | `updates` from a table of signals had no past |
| [signals-were-called-outranked](signals-were-called-outranked.md) | A first day of signals was called outranked |
| [signals-were-judged-only-once](signals-were-judged-only-once.md) | Saved signals were judged only when they were saved |
| [signals-without-a-plan-had-no-hold-down](signals-without-a-plan-had-no-hold-down.md) | Without a plan, `import signals` forgot that a hold-down may be running |
| [signed-files-of-dig-and-knot](signed-files-of-dig-and-knot.md) | `check --against` misread what dig and Knot write |
| [signer-passed-for-built-in-key](signer-passed-for-built-in-key.md) | The plan's first signer passed for a built-in key |
| [silent-program-lost-earlier-signals](silent-program-lost-earlier-signals.md) | A program that sends no signals lost those of the one before |
| [silent-replica-passed-for-full](silent-replica-passed-for-full.md) | A silent replica passed for a full one |
| [site-and-journal-disagreed](site-and-journal-disagreed.md) | The folder and the journal disagreed about keys, and the journal stayed down |
| [site-number-passed-for-a-date](site-number-passed-for-a-date.md) | A site's number passed for part of a date |
| [sites-that-showed-the-step-were-not-compared](sites-that-showed-the-step-were-not-compared.md) | Sites that showed the next step were not held to each other |
| [skipping-passed-over-two-dates](skipping-passed-over-two-dates.md) | Skipping passed over a repair at the start, and an observation under overload |
| [slipped-promise-held-from-first-date](slipped-promise-held-from-first-date.md) | A promise that had slipped still held from its first date |
| [slips-in-upgrading-and-moving](slips-in-upgrading-and-moving.md) | Small slips in upgrading, moving a replica and naming members |
| [slips-that-did-not-slip](slips-that-did-not-slip.md) | Some promises slipped and still held |
| [slow-amendment-reached-a-namesake](slow-amendment-reached-a-namesake.md) | An amendment that began on a rehearsal was saved in the real rollover that took its name |
| [slow-clock-doubt-was-misplaced](slow-clock-doubt-was-misplaced.md) | The doubt about a slow clock missed some resolvers, and took in others |
| [slow-clock-validated-by-luck](slow-clock-validated-by-luck.md) | A slow clock validated by luck |
| [slow-disks-elect-no-leader](slow-disks-elect-no-leader.md) | No leader lasts while most disks are very slow |
| [slow-disks-pre-vote-cost-elections](slow-disks-pre-vote-cost-elections.md) | A slow disk's pre-vote cost elections |
| [slow-servers-failed-nobody](slow-servers-failed-nobody.md) | Slow and silent servers failed nobody who does not wait |
| [slow-upload-taken-for-a-frozen-replica](slow-upload-taken-for-a-frozen-replica.md) | Over a slow link an inventory could never be sent |
| [small-clients-shared-their-caches-luck](small-clients-shared-their-caches-luck.md) | A `go` rested on the hour of a cache, where many small clients share a date |
| [small-faults-of-the-forms](small-faults-of-the-forms.md) | Small faults of the console's forms |
| [small-worker-stopped-a-play](small-worker-stopped-a-play.md) | Adding a small worker stopped a play |
| [something-bad-stayed-cached](something-bad-stayed-cached.md) | Something bad stayed cached for longer than in the model |
| [sources-are-matched-three-ways](sources-are-matched-three-ways.md) | Logs, captures and updates match a source in three ways |
| [spare-came-back-with-a-wrong-past](spare-came-back-with-a-wrong-past.md) | A copy of a troupe that had missed cues came back, and changed the records |
| [stakes-counted-each-path](stakes-counted-each-path.md) | A cache's stake counted a client once for each path |
| [stale-cache-hands-on-an-expired-set](stale-cache-hands-on-an-expired-set.md) | Clients of a cache that lacks the new key never got the set that had expired in it |
| [stale-folder-readmitted-the-revoked](stale-folder-readmitted-the-revoked.md) | A folder that had missed a revocation gave that member a new key |
| [stale-folder-recovered-a-working-cluster](stale-folder-recovered-a-working-cluster.md) | A folder that had missed a rotation could recover a working cluster |
| [stale-hints-passed-a-guard](stale-hints-passed-a-guard.md) | Stale hints passed a guard against rebinding |
| [stale-pihole-pair-agreed](stale-pihole-pair-agreed.md) | A stale pair of Pi-hole's files passed for one that agrees |
| [stale-relay-served-its-clients](stale-relay-served-its-clients.md) | A dnsmasq with a stale ZSK served its clients |
| [stand-in-heeded-only-its-home](stand-in-heeded-only-its-home.md) | The fast path missed a slow clock's doubt that the plain scheduler had |
| [standby-key-hid-a-late-key](standby-key-hid-a-late-key.md) | A standby key hid a key that came after the switch |
| [start-dated-a-missing-key](start-dated-a-missing-key.md) | The plan's start dated a missing key |
| [start-of-plan-changed-verdicts](start-of-plan-changed-verdicts.md) | Moving a plan's start turned failures into a go |
| [state-edited-by-hand-counted-as-trusted](state-edited-by-hand-counted-as-trusted.md) | Lines that were put into a state by hand counted as trusted keys |
| [state-said-more-than-was-read](state-said-more-than-was-read.md) | A state file said more than was read |
| [state-was-timed-by-the-uncapped-ttl](state-was-timed-by-the-uncapped-ttl.md) | A state was timed by a TTL that its resolver caps |
| [stated-estimates-had-no-past](stated-estimates-had-no-past.md) | Stated restarts, sites, MTUs and TTL caps had no past |
| [stateless-copy-displaced-a-registered-one](stateless-copy-displaced-a-registered-one.md) | A copy without its state displaced a registered one |
| [status-missed-a-moved-node](status-missed-a-moved-node.md) | `status` showed a moved node as down for good |
| [status-misses-handover](status-misses-handover.md) | `status` said that no node answers when the command that it had joined ended |
| [steady-root-spared-the-replays](steady-root-spared-the-replays.md) | A steady root spared a large resolver its replays |
| [step-closed-the-connections](step-closed-the-connections.md) | A step closed the open connections |
| [stock-appliances-got-no-verdict](stock-appliances-got-no-verdict.md) | Stock Pi-hole 6 and OPNsense got no verdict |
| [stopped-node-wrote-its-mark](stopped-node-wrote-its-mark.md) | A node wrote into its folder after it had stopped |
| [stopped-nodes-of-a-test-were-woken](stopped-nodes-of-a-test-were-woken.md) | The nodes that a test of `up` had stopped could be woken from outside |
| [stories-told-of-unplayed-time](stories-told-of-unplayed-time.md) | Stories, exports and pages told of time that was not played |
| [storm-behind-caches-was-undecided](storm-behind-caches-was-undecided.md) | A storm behind 300 caches was `undecided`, although it fails nearly everybody |
| [stray-date-hid-a-jump](stray-date-hid-a-jump.md) | One packet with a wrong date hid a jump |
| [stream-began-within-a-message](stream-began-within-a-message.md) | A TCP stream was taken to begin with a query |
| [stuck-reading-went-by-the-start](stuck-reading-went-by-the-start.md) | A stuck reading of a look went by the plan's start |
| [studies-hide-what-go-rests-on](studies-hide-what-go-rests-on.md) | `sweep`, `remedy` and the Go API gave a `go` without its promises and assumptions |
| [studies-keep-quiet](studies-keep-quiet.md) | `remedy` and `size` left out what their answers rest on |
| [successors-test-raced-its-relay](successors-test-raced-its-relay.md) | The test of a successor's work counted a range of the lost leader |
| [superseded-forecast-was-refused](superseded-forecast-was-refused.md) | A read of a forecast was refused after an amendment |
| [swapped-tags-opened-the-gate](swapped-tags-opened-the-gate.md) | Mixed-up names of tags opened the gate without an entry |
| [sweep-labelled-what-it-did-not-rehearse](sweep-labelled-what-it-did-not-rehearse.md) | `sweep` labelled a variant with values that it did not rehearse |
| [sweep-panicked-for-a-renamed-phase](sweep-panicked-for-a-renamed-phase.md) | `sweep --phase` panicked if a variant lacked that phase |
| [sweep-varies-something-else](sweep-varies-something-else.md) | `sweep --vary` rehearsed something other than what was asked |
| [tests-coordinator-looked-idle](tests-coordinator-looked-idle.md) | The tests' coordinator looked idle while it computed |
| [the-asker-noted-the-signer](the-asker-noted-the-signer.md) | The asker, and not the host, noted an export's signer |
| [the-bound-on-replays-saw-the-future](the-bound-on-replays-saw-the-future.md) | The bound on replays saw the future |
| [the-future-cut-a-samples-series](the-future-cut-a-samples-series.md) | A phase's sampled load depended on the plan's end |
| [the-home-set-the-hour](the-home-set-the-hour.md) | A resolver validated by an hour that its home had set |
| [the-home-site-decided](the-home-site-decided.md) | A resolver validated by the luck of its home |
| [the-rig-took-a-question-for-a-link](the-rig-took-a-question-for-a-link.md) | The fault rig took a worker's question for its link |
| [thin-margin-replayed-for-minutes](thin-margin-replayed-for-minutes.md) | A thin margin was replayed for minutes |
| [third-cause-is-not-added-up](third-cause-is-not-added-up.md) | `owners` did not add up a third cause over several phases |
| [third-run-found-a-place](third-run-found-a-place.md) | A test's third run found a place of its own |
| [three-slips-went-unnamed](three-slips-went-unnamed.md) | Three slips of an operator were passed over, or got advice that could not work |
| [throngs-fell-under-every-floor](throngs-fell-under-every-floor.md) | Resolvers in step were missed if they were split over routes, periods or cycles |
| [timers-ignored-the-programs-clock](timers-ignored-the-programs-clock.md) | Timers ran by true time where programs keep dates |
| [tools-counted-on-silent-nodes](tools-counted-on-silent-nodes.md) | Tools counted on nodes that could not work |
| [tools-trusted-a-folder-that-had-not-heard](tools-trusted-a-folder-that-had-not-heard.md) | Tools trusted a folder that had missed a saved change |
| [totals-and-captions-become-resolvers](totals-and-captions-become-resolvers.md) | Totals and captions became resolvers, and titles were refused |
| [tracked-state-kept-fixed-updates](tracked-state-kept-fixed-updates.md) | A host that had moved from fixed to tracked anchors failed after an update |
| [traffic-narrowed-what-it-could-not-see](traffic-narrowed-what-it-could-not-see.md) | A capture confined a resolver to one site, and shortened its TTLs |
| [transfers-never-ended](transfers-never-ended.md) | Transfers never ended |
| [trial-of-trial-forgets-past](trial-of-trial-forgets-past.md) | A trial of a trial forgot the real rollover's past |
| [trial-opened-on-its-pasts-seed](trial-opened-on-its-pasts-seed.md) | A trial opened on the seed of its past, and the gate's objections were out of sight |
| [tries-that-playing-missed](tries-that-playing-missed.md) | The try after a rejected reply took no capacity, and loss never combined with drops |
| [troupe-outgrew-its-room](troupe-outgrew-its-room.md) | A troupe outgrew its room |
| [truncations-were-misjudged](truncations-were-misjudged.md) | Truncations were forgotten, or proved too much |
| [ttl-change-doubles-an-echo](ttl-change-doubles-an-echo.md) | A change of TTL counted an echo twice, and failed resolvers that nothing fails |
| [ttl-cut-hid-an-overlap](ttl-cut-hid-an-overlap.md) | After a cut of the TTL, `needed` lacked the seconds in which two rounds overlap |
| [tutorials-site-got-no-query](tutorials-site-got-no-query.md) | A site in the test of the watch guide sometimes got no query |
| [two-backups-in-one-file](two-backups-in-one-file.md) | Two backups in one file were "Intact", and the older one was restored |
| [two-sound-looks-ended-approvals](two-sound-looks-ended-approvals.md) | Two sound looks at once ended the approvals |
| [two-spellings-stranded-a-record](two-spellings-stranded-a-record.md) | Two spellings of one id kept a record from being carried over |
| [two-starts-in-one-second](two-starts-in-one-second.md) | A second's load depended on its own drops |
| [unbound-dropped-a-ninth-signature](unbound-dropped-a-ninth-signature.md) | Unbound dropped a ninth signature |
| [unbound-kept-an-early-key](unbound-kept-an-early-key.md) | An Unbound kept a key that was shipped over a year before its publication |
| [unbound-oversleeps-a-failure](unbound-oversleeps-a-failure.md) | An Unbound that started ahead without a key set recovered only in the model |
| [uncompared-still-called-unchanged](uncompared-still-called-unchanged.md) | A phase that was not compared was called unchanged |
| [undated-copy-lost-its-guess](undated-copy-lost-its-guess.md) | An undated copy without its state lost its guess in an update |
| [undated-copy-passed-for-a-correction](undated-copy-passed-for-a-correction.md) | An undated copy of a host passed for a correction of its last look |
| [undated-mend-missed-the-state](undated-mend-missed-the-state.md) | A mend without a date missed the state |
| [undated-program-had-no-past](undated-program-had-no-past.md) | A program without a date had no past |
| [undated-program-was-predicted](undated-program-was-predicted.md) | Deriving a row predicted whether an undated program could fail |
| [undated-program-was-tried-at-two-instants](undated-program-was-tried-at-two-instants.md) | An undated program's anchors were tried at only two instants |
| [unknown-looks-well](unknown-looks-well.md) | Pages showed what was not known as good news |
| [unlike-rhythms-met-unseen](unlike-rhythms-met-unseen.md) | `needed` missed the meeting of unlike periods, of turns of a cycle, and of a throng with a steady load |
| [unmarked-rows-passed-for-observations](unmarked-rows-passed-for-observations.md) | A row that did not say what was stated passed for an observation |
| [unplayed-no-go-can-be-false](unplayed-no-go-can-be-false.md) | A `no-go` that was not played could be false |
| [unreachable-private-root-validated](unreachable-private-root-validated.md) | A host that cannot reach a private root validated |
| [unread-copy-deleted-an-assumption](unread-copy-deleted-an-assumption.md) | A copy that was not understood deleted an assumption, and closed the gate |
| [unread-settings-passed-for-healthy](unread-settings-passed-for-healthy.md) | Settings and files that were not read passed for healthy |
| [unreadable-subfolder-dropped-all-captures](unreadable-subfolder-dropped-all-captures.md) | One unreadable subfolder made `watch` drop all its captures |
| [untimed-doubt-fell-short](untimed-doubt-fell-short.md) | The doubt of a timer did not reach all whom it could fail |
| [untimed-fetch-validated](untimed-fetch-validated.md) | A resolver validated by a timer that the real program does not keep |
| [up-outgrew-its-budget](up-outgrew-its-budget.md) | The nodes of `up` got more than its budget |
| [up-outgrew-its-machine](up-outgrew-its-machine.md) | The nodes of `up` together outgrew the machine |
| [update-dated-an-image-that-nobody-saw](update-dated-an-image-that-nobody-saw.md) | An update made a healthy host look as if it had been seen without the new key |
| [update-kept-old-settings](update-kept-old-settings.md) | An update kept settings that the owner had taken out |
| [update-kept-the-old-census](update-kept-the-old-census.md) | An update kept the old census |
| [update-loses-observations](update-loses-observations.md) | An update lost earlier observations |
| [update-refused-the-importers-own-row](update-refused-the-importers-own-row.md) | An update refused the importer's own row |
| [upgrade-changed-the-meaning-of-rows](upgrade-changed-the-meaning-of-rows.md) | An upgrade changed the meaning of stored rows |
| [upgrade-checker-excused-refusals](upgrade-checker-excused-refusals.md) | The upgrade's checker excused refusals by their words |
| [upgrade-refused-a-sound-revocation](upgrade-refused-a-sound-revocation.md) | Replicas of 2ef3e40e could not be revoked |
| [upgrade-removed-the-only-new-coordinator](upgrade-removed-the-only-new-coordinator.md) | The only upgraded coordinator could be removed |
| [upgrade-revives-answered-loosening](upgrade-revives-answered-loosening.md) | After an upgrade, `destroy` asks again for the reason of `revoke` |
| [upgrade-skips-correctors](upgrade-skips-correctors.md) | During an upgrade, a correction needs no approvals |
| [upgrade-spoiled-exports-and-reads](upgrade-spoiled-exports-and-reads.md) | During an upgrade, reads were refused and an export could never verify |
| [upgrade-stranded-or-limited-old-runs](upgrade-stranded-or-limited-old-runs.md) | An upgrade held old runs to new limits |
| [upkeep-cost-a-reason](upkeep-cost-a-reason.md) | The guides' own upkeep cost a reason |
| [upload-floods-slow-links-between-replicas](upload-floods-slow-links-between-replicas.md) | An upload flooded slow links between replicas, and other writes got a false "no quorum" |
| [upload-spared-on-one-replica](upload-spared-on-one-replica.md) | A deletion through another replica did not spare a fresh upload |
| [user-days-overflow](user-days-overflow.md) | `owners` gave a negative number of user-days |
| [verify-skipped-report-text](verify-skipped-report-text.md) | `--verify --rehearse` passed an export whose reports were rewritten |
| [very-slow-clock-made-a-drill](very-slow-clock-made-a-drill.md) | A very slow clock made a drill of a real step |
| [views-disagreed-in-small-ways](views-disagreed-in-small-ways.md) | Views disagreed with the record in small ways |
| [vouching-let-founders-fork](vouching-let-founders-fork.md) | Vouching let outgrown founders fork |
| [wait-for-another-models-report](wait-for-another-models-report.md) | Commands waited for ever for a report of an earlier model |
| [wait-gave-up-a-coordinator-it-could-not-ask](wait-gave-up-a-coordinator-it-could-not-ask.md) | A wait gave up a run whose coordinator it could not ask |
| [wait-knew-when-its-regime-ends](wait-knew-when-its-regime-ends.md) | A wait knew when its regime would end |
| [waiting-cue-stopped-other-plays](waiting-cue-stopped-other-plays.md) | A cue that waited for its turn stopped other plays |
| [waits-without-workers-never-ended](waits-without-workers-never-ended.md) | Commands waited for ever when no worker was up |
| [watch-believed-a-cache](watch-believed-a-cache.md) | `watch` believed an answer that was not authoritative |
| [watch-misjudged-replies](watch-misjudged-replies.md) | `watch` misjudged four kinds of reply |
| [watch-objected-to-the-step-itself](watch-objected-to-the-step-itself.md) | `watch` objected to the very step that was about to be saved |
| [watch-omitted-clients-users](watch-omitted-clients-users.md) | `watch` counted a cache without its clients |
| [watch-passed-odd-key-flags](watch-passed-odd-key-flags.md) | `watch` passed keys that verify nothing |
| [what-if-offered-a-plan-that-amend-refuses](what-if-offered-a-plan-that-amend-refuses.md) | What if offered a plan that `amend` refuses |
| [withheld-files-left-no-mark](withheld-files-left-no-mark.md) | A host looked better without its state or a drop-in, and its row did not say so |
| [witnesses-were-heard-only-after-a-takeover](witnesses-were-heard-only-after-a-takeover.md) | A `go` rested on a cache's hour at any change but a takeover |
| [worker-kept-a-revoked-coordinator](worker-kept-a-revoked-coordinator.md) | A worker kept its link to a revoked coordinator |
| [workers-stayed-cut-off](workers-stayed-cut-off.md) | Workers stayed with a coordinator that had lost the journal |
| [worst-step-recovered-unplayed](worst-step-recovered-unplayed.md) | The worst step was not the one in which everybody failed |
| [write-outlived-its-authority](write-outlived-its-authority.md) | A write outlived its authority |
| [write-refused-with-a-colleagues](write-refused-with-a-colleagues.md) | A valid write is refused along with a colleague's |
| [writes-outgrew-the-budget](writes-outgrew-the-budget.md) | A write over HTTP took a replica to four times its memory budget |
| [written-inputs-changed-the-record](written-inputs-changed-the-record.md) | Amending with the written inputs changed the record |
| [written-inventory-is-not-read-back](written-inventory-is-not-read-back.md) | Rollcall refused inventories that it wrote, or wrote formulas into them |
