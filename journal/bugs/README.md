# Bugs

One file for each bug that was fixed after d138f83: who found it, how it showed, its cause, the fix, its test and its cost.
Those that are still open are the [known issues](../../README.md#known-issues).

| File | Bug |
|---|---|
| [a-starved-schedule-passed](a-starved-schedule-passed.md) | A fault schedule could pass without a single acknowledged step |
| [acknowledged-note-was-dropped](acknowledged-note-was-dropped.md) | The note of a finding or an amendment was acknowledged and dropped |
| [added-users-hid-a-doubt](added-users-hid-a-doubt.md) | Added users hid a later doubt within a grace |
| [addresses-were-merged-by-their-form](addresses-were-merged-by-their-form.md) | Addresses were merged by their form, and the server became a resolver |
| [amended-forecast-blocked-its-step](amended-forecast-blocked-its-step.md) | Amending the branch that a dry run had left blocked the real step |
| [amended-forecast-ended-every-replica](amended-forecast-ended-every-replica.md) | An amendment of a forecast's branch ended every replica for good |
| [amended-no-go-exited-0](amended-no-go-exited-0.md) | A no-go exited 0 if it was amended at the end of the wait |
| [anchor-files-were-read-too-kindly](anchor-files-were-read-too-kindly.md) | Anchor files were read more kindly than their programs read them |
| [anchors-with-weaker-digests-counted](anchors-with-weaker-digests-counted.md) | The importer counted anchors that the program ignores for their digest |
| [api-dropped-a-repeated-field](api-dropped-a-repeated-field.md) | The API dropped a field that was given twice |
| [api-ignored-parts-of-requests](api-ignored-parts-of-requests.md) | The API ignored parts of a request |
| [api-replaced-bytes-that-are-not-utf-8](api-replaced-bytes-that-are-not-utf-8.md) | The API replaced bytes that are not UTF-8, and saved the result |
| [backout-refused-after-a-step](backout-refused-after-a-step.md) | `backout --at` was refused if it had been asked before the latest step |
| [backout-took-a-planned-revocation-for-a-fact](backout-took-a-planned-revocation-for-a-fact.md) | `backout --at` said that a key "was revoked" in a step that was only planned |
| [backup-gives-up-with-its-replica](backup-gives-up-with-its-replica.md) | `backup` failed when the command that it had joined ended |
| [backup-outgrew-the-budget](backup-outgrew-the-budget.md) | `backup` and `restore` took several times the journal's size in memory |
| [bind-hands-on-a-lapsed-set](bind-hands-on-a-lapsed-set.md) | A BIND cache hands on a set that has lapsed |
| [bind-misses-a-cookie](bind-misses-a-cookie.md) | A BIND without TCP validated behind a dnsmasq that mixes cookies |
| [bind-stays-on-udp](bind-stays-on-udp.md) | A BIND that loses fragments was sure to get past a stale site |
| [bind-that-wakes-late](bind-that-wakes-late.md) | A BIND that woke a second late stopped probing, but only in the lab |
| [blanket-settings-erased-fixed-anchors](blanket-settings-erased-fixed-anchors.md) | An empty, drawn or repeated `--set` erased bad news |
| [bogus-reply-brings-cd](bogus-reply-brings-cd.md) | An Unbound validated although both its caches could give it an expired set |
| [burst-at-a-full-site-scatters](burst-at-a-full-site-scatters.md) | With exact timers at a full site, the seconds of failure were 11 to 40 times too low |
| [bystander-gave-a-device-tcp](bystander-gave-a-device-tcp.md) | A bystander's query gave a device TCP |
| [cache-handed-on-better-than-it-held](cache-handed-on-better-than-it-held.md) | A shared cache handed on more than the real one can |
| [cache-limits-were-forgotten-across-imports](cache-limits-were-forgotten-across-imports.md) | A cache's limits were forgotten unless its clients were in the same import |
| [call-given-up-after-one-replica](call-given-up-after-one-replica.md) | A call was given up before a second replica had been tried |
| [captures-were-left-out-in-silence](captures-were-left-out-in-silence.md) | Sites, files and packets were left out without a word |
| [carried-over-run-lacked-its-signers-date](carried-over-run-lacked-its-signers-date.md) | A run that was carried over could never get its new signer's date |
| [ceremony-import-took-a-new-signer-for-established](ceremony-import-took-a-new-signer-for-established.md) | The ceremony import took a new key that already signs for an established one |
| [ceremony-plan-was-kinder-than-its-bundles](ceremony-plan-was-kinder-than-its-bundles.md) | A ceremony's plan was kinder than its bundles |
| [check-passes-harmful-plans](check-passes-harmful-plans.md) | `check` passed plans under which healthy resolvers fail |
| [checkpoint-never-arrived-over-a-slow-link](checkpoint-never-arrived-over-a-slow-link.md) | A replica that needed a checkpoint never caught up over a slow link |
| [clock-wrong-for-part-of-a-cycle](clock-wrong-for-part-of-a-cycle.md) | A clock that is wrong for part of each signing cycle seemed to defeat the model |
| [coordinators-idled-after-a-recovery](coordinators-idled-after-a-recovery.md) | Coordinators that ran on through a recovery computed nothing |
| [copied-folder-counted-as-a-member](copied-folder-counted-as-a-member.md) | A copy of a member's folder let the last operator be revoked |
| [copy-without-state-erased-the-state](copy-without-state-erased-the-state.md) | A copy of a host without its state erased the state that had been read |
| [corrected-date-hid-a-promise](corrected-date-hid-a-promise.md) | A wrong date hid a promised install, also after it was corrected |
| [cut-off-replica-answered-repeat](cut-off-replica-answered-repeat.md) | A replica that was cut off answered a repeat with a deleted run |
| [damaged-headers-hung-a-replica](damaged-headers-hung-a-replica.md) | A running replica whose two headers were damaged hung, and never ended |
| [damaged-list-was-taken-for-empty](damaged-list-was-taken-for-empty.md) | A damaged list of revoked keys was taken for an empty one |
| [damaged-minority-blocked-a-backup](damaged-minority-blocked-a-backup.md) | One damaged replica of three kept a read-only folder from being backed up |
| [damaged-root-passed-for-empty](damaged-root-passed-for-empty.md) | A running replica whose root page was damaged took its file for empty |
| [damaged-tree-ends-process](damaged-tree-ends-process.md) | Opening a damaged replica file could end in a panic, or never end |
| [dated-image-undid-a-restart](dated-image-undid-a-restart.md) | A date on BIND's image gave it back a key that a restart had taken |
| [dated-row-invented-a-look](dated-row-invented-a-look.md) | A dated row without keys counted as a look at the keys |
| [deleted-runs-report-had-seed-0](deleted-runs-report-had-seed-0.md) | The report of a run that was deleted before its write was answered named seed 0 |
| [deletion-looks-like-lost-blob](deletion-looks-like-lost-blob.md) | A deletion during a backup looked like a lost inventory |
| [deletion-took-other-runs](deletion-took-other-runs.md) | A deletion took runs that were not part of what it named |
| [denial-arrived-without-tcp](denial-arrived-without-tcp.md) | A truncated denial arrived from a root without TCP |
| [derived-name-clashed-after-an-upgrade](derived-name-clashed-after-an-upgrade.md) | After an upgrade, `rehearse` without a name refused inputs that it had seen before |
| [diff-and-backout-miscount](diff-and-backout-miscount.md) | `diff` passed over a forecast, and `diff` and `backout` did not count as the manual says |
| [diff-took-doubt-for-repair](diff-took-doubt-for-repair.md) | `diff` called a resolver repaired when it had only become unknown |
| [digest-of-another-type-was-trusted](digest-of-another-type-was-trusted.md) | An anchor was trusted by its tag when its digest could not be compared |
| [dnsmasq-cache-handed-on-its-copy](dnsmasq-cache-handed-on-its-copy.md) | A dnsmasq cache handed on its own copy of the key set |
| [documented-values-refused](documented-values-refused.md) | Two documented values were refused |
| [doubt-ended-at-a-relay](doubt-ended-at-a-relay.md) | A client behind a relaying cache validated, although an opaque cache stood above |
| [doubt-excused-other-phases](doubt-excused-other-phases.md) | The lab called a program lucky in phases that were not in doubt |
| [download-loses-or-keeps-blobs](download-loses-or-keeps-blobs.md) | A download of a checkpoint lost some blobs and kept deleted ones |
| [drawn-timer-erased-an-observation](drawn-timer-erased-an-observation.md) | An update with a drawn timer erased the earlier observation |
| [draws-and-fields-against-the-manual](draws-and-fields-against-the-manual.md) | Three fields did not do what the manual says |
| [drops-hid-a-withdrawal](drops-hid-a-withdrawal.md) | A no-go was told as certain, although drops spared the resolvers |
| [dry-run-heeded-only-its-own-seed](dry-run-heeded-only-its-own-seed.md) | A dry run said `go` for a step that is a `no-go` on another seed |
| [earliest-stride-claims-rule](earliest-stride-claims-rule.md) | `sweep --earliest` blamed a timing rule for dates that only its stride had passed over |
| [early-evidence-escaped](early-evidence-escaped.md) | Evidence that was entered before its date escaped the gate |
| [ed448-response-was-called-damaged](ed448-response-was-called-damaged.md) | A sound Ed448 response was called damaged |
| [edge-after-a-clock-was-set-back](edge-after-a-clock-was-set-back.md) | Skipping made a resolver distrust its keys after a mend of its clock |
| [empty-seal-was-ignored](empty-seal-was-ignored.md) | `step --seal ""` took the reports as they were |
| [empty-software-in-a-table-made-a-host-opaque](empty-software-in-a-table-made-a-host-opaque.md) | An empty `software` cell in the `--owners` table made a host opaque |
| [erased-evidence-is-exempt](erased-evidence-is-exempt.md) | Erasing evidence passed for bringing newer evidence |
| [excepted-cache-hid-clocks-and-loss](excepted-cache-hid-clocks-and-loss.md) | A cache that the limits except still hid its clients' clocks and packet loss |
| [excepted-cache-hid-its-clients-faults](excepted-cache-hid-its-clients-faults.md) | A cache that the limits except hid its clients' own faults |
| [excepted-cause-hid-a-doubt](excepted-cause-hid-a-doubt.md) | A cause that the limits except hid a cache that might fail |
| [excepted-fault-hid-the-root](excepted-fault-hid-the-root.md) | An excepted fault hid harm from the root and from caches |
| [expired-copy-restarted-the-owners-time](expired-copy-restarted-the-owners-time.md) | A cache's expired copy started an owner's time again |
| [failed-commit-met-damage](failed-commit-met-damage.md) | Damage and a full disk together ended a replica with a memory fault |
| [failed-probe-renewed-a-set-before-the-start](failed-probe-renewed-a-set-before-the-start.md) | Bad signatures that span the plan's start failed no default resolver |
| [failed-restore-looks-whole](failed-restore-looks-whole.md) | A restore that failed left a sound, empty journal, and could not be repeated |
| [failing-knot-hands-on-an-expired-set](failing-knot-hands-on-an-expired-set.md) | Clients of a Knot that cannot validate never got a set that had expired in it |
| [false-alarms-of-the-lab](false-alarms-of-the-lab.md) | The model failed five kinds of resolver that work |
| [fast-clock-validated-by-luck](fast-clock-validated-by-luck.md) | A fast clock validated by the luck of its cache's timer |
| [fault-test-could-not-measure-its-rounds](fault-test-could-not-measure-its-rounds.md) | `TestEveryRound` failed now and then before it made any fault |
| [fault-test-did-not-wait-for-seeds](fault-test-did-not-wait-for-seeds.md) | The fault test of a rollover's books stopped waiting before the other seeds had their reports |
| [first-replicas-began-again](first-replicas-began-again.md) | The first replicas began a second history |
| [folder-set-aside-was-cleared-away](folder-set-aside-was-cleared-away.md) | A folder that was being replaced could be cleared away as an abandoned draft |
| [forgery-stopped-binds-probes](forgery-stopped-binds-probes.md) | The exam's forged key set stopped a BIND's probes |
| [full-or-read-only-folder-is-internal-error](full-or-read-only-folder-is-internal-error.md) | A full disk or a read-only data folder gave exit 1, and `status` could hang |
| [given-date-skipped-the-checks-of-observed](given-date-skipped-the-checks-of-observed.md) | An `observed_at` from `--owners` or `--set` skipped the checks of `--observed` |
| [given-fields-erased-a-signal](given-fields-erased-a-signal.md) | A field from `--owners` or `--set` erased what a signal showed |
| [go-api-takes-too-many-users](go-api-takes-too-many-users.md) | The Go API took more users than can be judged |
| [go-for-a-step-that-nobody-met](go-for-a-step-that-nobody-met.md) | A step that nobody had met was a `go` |
| [go-rested-on-one-lucky-lottery](go-rested-on-one-lucky-lottery.md) | A `go` with nearly all its margin rested on one lucky lottery |
| [go-rests-on-estimated-load](go-rests-on-estimated-load.md) | A large run's `go` rested on an approximation of the load |
| [grace-ends-within-a-minute](grace-ends-within-a-minute.md) | The minute in which a grace ends counted only in part |
| [handed-out-key-could-not-be-revoked](handed-out-key-could-not-be-revoked.md) | A key whose folder had been moved away could not be revoked |
| [harmless-cache-was-charged](harmless-cache-was-charged.md) | `owners` charged a harmless cache for the clients that another fails |
| [healthy-hosts-were-doubted-or-failed](healthy-hosts-were-doubted-or-failed.md) | Five kinds of healthy host were doubted or failed |
| [histories-overshot-the-budget](histories-overshot-the-budget.md) | A shared cache's history overshot the budget before the guard saw it |
| [hold-down-of-no-length](hold-down-of-no-length.md) | With a hold-down of `0s`, the fast path never ended it |
| [hold-down-ran-through-doubt](hold-down-ran-through-doubt.md) | A key that was learned through a cache in doubt counted as sure |
| [hung-disk-passes-for-healthy](hung-disk-passes-for-healthy.md) | A replica whose disk hung went on saying that it was healthy, and the leader |
| [idle-site-was-short](idle-site-was-short.md) | A site with one query in 80 seconds needed 29 a second, so months of a small run were played |
| [image-after-a-look-failed-a-host](image-after-a-look-failed-a-host.md) | A copy without its state failed a host that nobody had seen to lack the key |
| [image-outranked-stored-state](image-outranked-stored-state.md) | The image's keys were trusted beside the stored state |
| [imported-rows-lacked-their-date](imported-rows-lacked-their-date.md) | Imported rows lacked their date, and an undated copy got the benefit of the doubt |
| [importer-missed-forwarders-of-the-root](importer-missed-forwarders-of-the-root.md) | The importer missed or mistook the forwarder of the root |
| [importer-passed-over-unknown-settings](importer-passed-over-unknown-settings.md) | A host was healthy although the importer had not understood its settings |
| [importer-read-files-that-the-program-does-not](importer-read-files-that-the-program-does-not.md) | The importer took anchors from files that the program does not open |
| [importer-trusted-what-the-program-does-not-take](importer-trusted-what-the-program-does-not-take.md) | The importer trusted what the program does not take |
| [imports-ignored-budget-and-timeout](imports-ignored-budget-and-timeout.md) | Imports and `observe` ignored the memory budget and `--timeout` |
| [inputs-lacked-the-effort](inputs-lacked-the-effort.md) | A finding or a study over HTTP was refused for every real rollover |
| [interrupted-command-printed-no-document](interrupted-command-printed-no-document.md) | An interrupted command printed no document for `--json` |
| [issue-and-revoke-raced-a-rotation](issue-and-revoke-raced-a-rotation.md) | `issue` and `revoke` raced a rotation |
| [joined-xml-lost-its-later-documents](joined-xml-lost-its-later-documents.md) | Of joined XML files only the first was read |
| [json-without-a-document](json-without-a-document.md) | `verdicts` and `diff` printed no JSON document when they failed |
| [kept-copy-restarted-every-hold-down](kept-copy-restarted-every-hold-down.md) | Ten seconds of bad signatures failed every BIND behind a Knot that cannot validate |
| [kept-id-hid-a-turn](kept-id-hid-a-turn.md) | A no-go `revoke` could be renamed past the gate |
| [killed-output-folder-was-partial](killed-output-folder-was-partial.md) | A kill left some of the letters in a folder that existed |
| [lab-began-without-an-observed-signer](lab-began-without-an-observed-signer.md) | The lab began a resolver without the initial signer that it was later seen to have stored |
| [lab-forgave-too-much-below-resolved](lab-forgave-too-much-below-resolved.md) | The lab forgave any manner of failure below a systemd-resolved |
| [lab-had-no-past](lab-had-no-past.md) | The lab could not show the model wrong about dates, evidence or mends |
| [lacks-saved-apart-made-no-lag](lacks-saved-apart-made-no-lag.md) | Lacks that were saved apart made no lag |
| [large-input-never-fetched-over-a-slow-link](large-input-never-fetched-over-a-slow-link.md) | A run never finished if one input took a coordinator over 5 s to fetch |
| [large-record-stopped-catching-up](large-record-stopped-catching-up.md) | A field without a bound made a record that no replica could pull |
| [large-seal-was-tried-for-ever](large-seal-was-tried-for-ever.md) | Reports that were too large for one write were offered for ever |
| [late-deletion-took-namesakes](late-deletion-took-namesakes.md) | A late deletion of a sweep took newer runs of the same names |
| [late-finding-repeated-a-colleagues-note](late-finding-repeated-a-colleagues-note.md) | A late copy of a finding put a colleague's note into a second entry |
| [later-hold-down-erased-a-stall](later-hold-down-erased-a-stall.md) | A hold-down that was seen later erased a BIND's stall |
| [later-look-hid-a-restarted-hold-down](later-look-hid-a-restarted-hold-down.md) | A later observation hid that a hold-down had started again |
| [later-plan-dated-earlier-responses](later-plan-dated-earlier-responses.md) | A plan that starts after the responses decided which of their keys was old |
| [later-setting-rewrote-the-past](later-setting-rewrote-the-past.md) | A later setting rewrote the past |
| [learner-with-the-longest-log](learner-with-the-longest-log.md) | No leader is elected while a learner has the longest log |
| [letter-to-a-group-hid-its-troubles](letter-to-a-group-hid-its-troubles.md) | The letter of `remedy` to a group without an owner hid that its resolvers fail |
| [listed-links-were-not-read](listed-links-were-not-read.md) | Sound packets and files were misread or refused |
| [listed-times-added-up](listed-times-added-up.md) | Times listed with commas or spaces were added up into one |
| [load-depends-on-later-steps](load-depends-on-later-steps.md) | A phase's `needed` and `peak_at` depended on later steps |
| [load-of-the-unknown-is-missing](load-of-the-unknown-is-missing.md) | Withholding evidence removed a resolver's load, and turned a `no-go` into a `go` |
| [look-gave-back-a-dropped-key](look-gave-back-a-dropped-key.md) | An observation gave a resolver a key that an install had dropped |
| [look-woke-the-probes](look-woke-the-probes.md) | An observation saved a resolver that would have failed |
| [lost-record-is-handed-on](lost-record-is-handed-on.md) | A record that a running replica had lost was left out of backups and checkpoints |
| [lower-cache-kept-an-overdue-copy](lower-cache-kept-an-overdue-copy.md) | A cache below a BIND or Unbound never kept a set past its expiry |
| [malformed-write-kept-its-id](malformed-write-kept-its-id.md) | The API broke three small promises about ids, forms and dry runs |
| [many-nodes-outgrow-a-small-budget](many-nodes-outgrow-a-small-budget.md) | The nodes of `up` outgrew a budget of under 96 MiB for each |
| [many-sweeps-took-most-of-the-work](many-sweeps-took-most-of-the-work.md) | An operator with many sweeps took most of the work |
| [mend-of-a-clock-moved-the-hold-down](mend-of-a-clock-moved-the-hold-down.md) | A mend that set a clock back left the hold-down as short as it was |
| [needed-is-too-low](needed-is-too-low.md) | `needed` was far too low after an outage, for fragments, and under the sample |
| [needed-misses-four-more-loads](needed-misses-four-more-loads.md) | `needed` lost bursts after an observation, in a TCP outage and under the sample, and grew with the capacity |
| [new-folder-replaced-keys](new-folder-replaced-keys.md) | A new cluster replaced an authority's key or an operator's cluster file |
| [new-folders-not-synced](new-folders-not-synced.md) | New folders were not synced |
| [new-message-types-swell-heartbeats](new-message-types-swell-heartbeats.md) | The messages that compare blobs made every heartbeat half as large again |
| [new-model-did-nothing-in-a-half-upgraded-cluster](new-model-did-nothing-in-a-half-upgraded-cluster.md) | `amend --new-model` said "saved" and did nothing while one replica was not upgraded |
| [new-request-ids-turned-away](new-request-ids-turned-away.md) | New random request ids were turned away in a busy journal |
| [newcomer-hid-lost-users](newcomer-hid-lost-users.md) | A newcomer hid the users that another resolver lost |
| [newcomer-takes-over-upstream](newcomer-takes-over-upstream.md) | A newcomer took over the name of an upstream |
| [newcomers-promise-opened-the-gate](newcomers-promise-opened-the-gate.md) | A new resolver's promised install needed no reason |
| [newcomers-raised-estimate-hid-lost-users](newcomers-raised-estimate-hid-lost-users.md) | A newcomer's raised estimate hid the users that another resolver lost |
| [no-go-rested-on-an-estimate](no-go-rested-on-an-estimate.md) | A `no-go` that was too large to play could rest on nothing but an estimate |
| [no-repair-before-the-start](no-repair-before-the-start.md) | An owner's repair did not act before the plan's start |
| [no-tcp-without-evidence](no-tcp-without-evidence.md) | `tcp=false` rested on a capture that could not show TCP |
| [nothing-checks-blobs](nothing-checks-blobs.md) | Nothing checked that a replica or a backup held the blobs that its runs name |
| [observation-gave-a-second-sighting](observation-gave-a-second-sighting.md) | An observed pending key always counted as seen twice |
| [observation-hid-a-lag](observation-hid-a-lag.md) | A later observation, or a longer log, lifted a lag of the signals |
| [observe-lost-a-race](observe-lost-a-race.md) | `observe` exited 4 if a colleague moved a date meanwhile |
| [obsolete-forecast-was-not-marked](obsolete-forecast-was-not-marked.md) | An obsolete `go` stayed unmarked in the journal |
| [offline-candidate-was-go](offline-candidate-was-go.md) | An opaque resolver with a candidate that never ran was a go |
| [old-key-was-learned-through-a-fault](old-key-was-learned-through-a-fault.md) | An old key counted as learned by a resolver that could fetch nothing |
| [one-file-trusted-servers-and-exports](one-file-trusted-servers-and-exports.md) | `ca.pem` trusted retired authorities, and exports knew no revocations |
| [one-key-had-two-baselines](one-key-had-two-baselines.md) | A baseline had one key and two loads |
| [one-named-tag-hid-a-lag](one-named-tag-hid-a-lag.md) | With one key named, no log could show a lag |
| [one-view-of-bind-stood-for-all](one-view-of-bind-stood-for-all.md) | The state of one view of BIND stood for all of them |
| [opaque-cache-asked-its-clients-site](opaque-cache-asked-its-clients-site.md) | The clients of an opaque cache failed because of a frozen site that it may never ask |
| [opaque-cache-handed-on-brief-bad-signatures](opaque-cache-handed-on-brief-bad-signatures.md) | The client of an opaque cache failed of bad signatures that it might never meet |
| [operator-commands-slipped](operator-commands-slipped.md) | An empty flag lifted a check, and two cluster commands failed halfway |
| [other-dates-hid-a-turn](other-dates-hid-a-turn.md) | An amendment made a refused step a go without a turn, if its date was not the planned one |
| [other-site-could-post](other-site-could-post.md) | Another web site could upload blobs and withdraw requests |
| [others-lifted-a-named-lag](others-lifted-a-named-lag.md) | Another source's signal lifted the lag of a named resolver |
| [outage-before-the-origin-stranded-nobody](outage-before-the-origin-stranded-nobody.md) | An outage before the origin stranded nobody |
| [output-went-into-a-workers-folder](output-went-into-a-workers-folder.md) | An output could be written into the folder of a worker or coordinator |
| [owners-blame-first-cause](owners-blame-first-cause.md) | `owners` put a whole phase's failure down to its first cause |
| [owners-charge-unreal-harm](owners-charge-unreal-harm.md) | `owners` charged for a risk that the run shows to have passed |
| [owners-table-settled-a-second-resolver](owners-table-settled-a-second-resolver.md) | A host's row in the owners' table overwrote its second resolver |
| [pages-break-at-the-edges](pages-break-at-the-edges.md) | Pages crashed without users, miscounted past their end, and scrolled sideways |
| [panic-in-a-request-ended-the-replica](panic-in-a-request-ended-the-replica.md) | A panic in a request's goroutines would have ended the replica |
| [pause-in-upgrade-stopped-older-replicas](pause-in-upgrade-stopped-older-replicas.md) | A pause during an upgrade stopped the older replicas for good |
| [phase-key-omits-what-decides-it](phase-key-omits-what-decides-it.md) | A phase's key left out things that decide the phase |
| [planner-reached-other-runs](planner-reached-other-runs.md) | A planner reached other people's runs |
| [plans-end-changed-a-tolerance-of-expiry](plans-end-changed-a-tolerance-of-expiry.md) | A later end of the plan changed whether a drifting clock tolerates an expired set |
| [play-missed-queries](play-missed-queries.md) | The play lacked a few queries that the plain scheduler sends |
| [played-runs-outlast-the-fault-tests](played-runs-outlast-the-fault-tests.md) | Played runs outlasted the patience of some fault tests |
| [polling-restarted-the-lotteries](polling-restarted-the-lotteries.md) | Two runs that were asked about in turn never ended |
| [polling-starved-runs](polling-starved-runs.md) | Polling runs in turn kept them from finishing |
| [powerdns-and-bind-read-five-settings-otherwise](powerdns-and-bind-read-five-settings-otherwise.md) | PowerDNS and BIND read five settings otherwise than the importer |
| [powerdns-kept-a-reply-that-dnsmasq-relayed](powerdns-kept-a-reply-that-dnsmasq-relayed.md) | PowerDNS 5.2 recovered from a clock that was ahead behind any cache |
| [powerdns-kept-an-anchor-past-a-second-file](powerdns-kept-an-anchor-past-a-second-file.md) | PowerDNS was taken to keep an added anchor after it read a second file |
| [powerdns-limits-were-missing](powerdns-limits-were-missing.md) | Two ways in which PowerDNS fails were not in the model |
| [powerdns-repeats-an-expired-set](powerdns-repeats-an-expired-set.md) | Probes through PowerDNS 5.2 never got a set that had expired in it |
| [private-root-was-opaque](private-root-was-opaque.md) | No host of a private root could be imported |
| [probe-between-switch-and-hold-down](probe-between-switch-and-hold-down.md) | Unbound validated although a probe could come between the switch and the end of its hold-down |
| [progress-fell-to-zero](progress-fell-to-zero.md) | The progress of a wait fell to 0% on a busy machine |
| [promise-on-another-seed](promise-on-another-seed.md) | A promise that only another seed needed called for no reason |
| [promise-past-the-end-was-not-marked](promise-past-the-end-was-not-marked.md) | An install that was promised for after the plan's end was never marked |
| [queries-counted-twice-or-never](queries-counted-twice-or-never.md) | A query counted twice, or not at all |
| [quick-amendments-hid-a-turn](quick-amendments-hid-a-turn.md) | Two quick amendments of a rehearsal hid a turn, or blamed the wrong one |
| [quick-removals-stranded-a-client](quick-removals-stranded-a-client.md) | Three quick removals stranded a client that was at work |
| [ranges-outgrew-a-worker](ranges-outgrew-a-worker.md) | A worker computed all the ranges of a run at once |
| [read-only-date-stopped-the-helper-early](read-only-date-stopped-the-helper-early.md) | `read_only_from` stopped a helper before its date |
| [readers-outgrew-the-budget](readers-outgrew-the-budget.md) | Readers of records outgrew the memory budget |
| [recovery-beside-a-working-cluster](recovery-beside-a-working-cluster.md) | `recover` began a second history beside a working cluster |
| [refused-removal-was-saved](refused-removal-was-saved.md) | A refused removal was saved later |
| [rehearsal-printed-a-date-it-did-not-use](rehearsal-printed-a-date-it-did-not-use.md) | A rehearsal printed and saved a `--performed` date that it did not use |
| [relay-that-sets-cd-was-left-out](relay-that-sets-cd-was-left-out.md) | A relay that sets the CD bit was left out, although its users get no validation |
| [remedy-asks-for-the-past](remedy-asks-for-the-past.md) | `remedy` asked for something in the past |
| [removed-node-kept-a-valid-key](removed-node-kept-a-valid-key.md) | A removed node could keep or get a valid key |
| [repair-advice-left-out-amendments](repair-advice-left-out-amendments.md) | The advice for a lost population did not repair a run that had been updated |
| [repeat-refused-after-an-upgrade](repeat-refused-after-an-upgrade.md) | The repeat of a saved amendment was refused after an upgrade |
| [repeated-add-made-two-nodes](repeated-add-made-two-nodes.md) | A repeated `cluster add` made two nodes |
| [repeated-addition-was-not-recognised](repeated-addition-was-not-recognised.md) | A repeated addition or finding could be saved again, or refused |
| [repeated-flag-took-its-last-value](repeated-flag-took-its-last-value.md) | A flag that was given twice silently took its last value |
| [replaced-replica-still-counted](replaced-replica-still-counted.md) | A replica and its replacement both counted |
| [respelt-address-was-a-stranger](respelt-address-was-a-stranger.md) | An address in another spelling was another resolver |
| [restart-brought-a-timer-forward](restart-brought-a-timer-forward.md) | Skipping missed that a missing key was dropped in the past |
| [restarts-ended-a-long-call](restarts-ended-a-long-call.md) | Restarting the replicas one at a time ended a long call with exit 4 |
| [restless-shares-stop-a-run](restless-shares-stop-a-run.md) | A legal plan whose shares change very often stopped for good |
| [restore-joins-two-histories](restore-joins-two-histories.md) | Replicas that were restored from different journals formed one cluster |
| [restore-locks-service-user-out](restore-locks-service-user-out.md) | After a restore by root, a packaged replica could not reach its folder |
| [restore-removed-a-cluster-below](restore-removed-a-cluster-below.md) | `restore` removed a cluster in a hidden folder below its own |
| [result-mixed-into-piped-file](result-mixed-into-piped-file.md) | A backup or export that was sent to standard output was corrupt |
| [retired-authority-shut-members-out](retired-authority-shut-members-out.md) | A retired authority could shut out current members |
| [retraction-missed-its-look](retraction-missed-its-look.md) | A retraction was saved although it missed the look that it was for |
| [retries-cross-into-the-next-phase](retries-cross-into-the-next-phase.md) | `needed` missed the tries that follow a burst, and more in short phases |
| [retry-solved-again](retry-solved-again.md) | A retry solved the load again |
| [revoked-key-held-up-answers](revoked-key-held-up-answers.md) | One revoked key could hold up the answers to all others |
| [revoked-replica-was-believed](revoked-replica-was-believed.md) | A revoked replica's key could erase the journal, and answer operators |
| [revoked-signer-blamed-algorithm](revoked-signer-blamed-algorithm.md) | Revoking the only signer was blamed on the algorithm |
| [round-outgrew-memory](round-outgrew-memory.md) | One round of a play could outgrow any memory |
| [run-was-blamed-for-one-that-had-ended](run-was-blamed-for-one-that-had-ended.md) | A run was blamed for the memory of one that had just ended |
| [runner-was-final-too-soon](runner-was-final-too-soon.md) | A play lost one try, and so found other shares |
| [running-watch-went-deaf](running-watch-went-deaf.md) | A running watch stopped reading, and showed that all was well |
| [saved-lag-was-forgotten](saved-lag-was-forgotten.md) | A saved lag of the signals was lost to other findings |
| [saved-signals-left-out-the-last-days](saved-signals-left-out-the-last-days.md) | `observe --save` left out a log's last days, and saved the older good news |
| [saved-write-said-nothing-was-saved](saved-write-said-nothing-was-saved.md) | A command that had saved its write exited 2 |
| [seal-missed-a-saved-lag](seal-missed-a-saved-lag.md) | `--seal` did not notice a lag that a colleague had saved |
| [seal-of-a-reversible-step-was-ignored](seal-of-a-reversible-step-was-ignored.md) | A reversible step or a correction was saved whatever seal it named |
| [search-ran-into-a-dated-step](search-ran-into-a-dated-step.md) | `sweep --earliest` gave up at a later step that had a date of its own |
| [second-hosts-flag-dropped-the-first](second-hosts-flag-dropped-the-first.md) | A second `--hosts` dropped the first fleet |
| [second-zero-meant-unset](second-zero-meant-unset.md) | Moving the start shifted one second of a record |
| [seed-hid-amendments](seed-hid-amendments.md) | A seed's run and its branches showed no amendment |
| [seed-run-disagrees-with-its-run](seed-run-disagrees-with-its-run.md) | A seed's run showed performed steps as a forecast |
| [seeds-give-several-answers](seeds-give-several-answers.md) | With several seeds, each view had its own decision and step |
| [sensitivity-looks-wrong-way](sensitivity-looks-wrong-way.md) | `sensitivity` looked for a turn on one side only |
| [servers-with-other-zone-keys-were-alike](servers-with-other-zone-keys-were-alike.md) | Sites that differed in their zone-signing keys counted as alike |
| [settings-that-contradict-each-other-passed](settings-that-contradict-each-other-passed.md) | Settings that contradict each other passed as a host that runs |
| [shared-caches-filled-a-worker](shared-caches-filled-a-worker.md) | A worker gave up a run for the shared caches that earlier shards had left in its memory |
| [signal-in-the-hold-down-spoilt-a-go](signal-in-the-hold-down-spoilt-a-go.md) | A signal in the hold-down spoilt a `go` |
| [signal-logs-were-misread](signal-logs-were-misread.md) | Logs of signals lost tags and sources without a word |
| [signal-replaced-more-than-the-keys](signal-replaced-more-than-the-keys.md) | A row of `import signals` replaced more than the keys |
| [signalled-key-was-put-on-a-read-only-disk](signalled-key-was-put-on-a-read-only-disk.md) | A signalled key was put on a read-only disk |
| [signalled-keys-went-into-the-image](signalled-keys-went-into-the-image.md) | Signalled keys were taken to be in the image |
| [signals-lost-their-earlier-days](signals-lost-their-earlier-days.md) | `import signals` dropped the days on which a source lacked a key |
| [signals-outlived-a-correction](signals-outlived-a-correction.md) | Signals that were compared with a mistyped date stayed good news |
| [signals-were-called-outranked](signals-were-called-outranked.md) | A first day of signals was called outranked |
| [signals-without-a-plan-had-no-hold-down](signals-without-a-plan-had-no-hold-down.md) | Without a plan, `import signals` forgot that a hold-down may be running |
| [signed-files-of-dig-and-knot](signed-files-of-dig-and-knot.md) | `check --against` misread what dig and Knot write |
| [skipping-passed-over-two-dates](skipping-passed-over-two-dates.md) | Skipping passed over a repair at the start, and an observation under overload |
| [slips-in-upgrading-and-moving](slips-in-upgrading-and-moving.md) | Small slips in upgrading, moving a replica and naming members |
| [slow-amendment-reached-a-namesake](slow-amendment-reached-a-namesake.md) | An amendment that began on a rehearsal was saved in the real rollover that took its name |
| [slow-clock-doubt-was-misplaced](slow-clock-doubt-was-misplaced.md) | The doubt about a slow clock missed some resolvers, and took in others |
| [slow-clock-validated-by-luck](slow-clock-validated-by-luck.md) | A slow clock validated by luck |
| [slow-servers-failed-nobody](slow-servers-failed-nobody.md) | Slow and silent servers failed nobody who does not wait |
| [slow-upload-taken-for-a-frozen-replica](slow-upload-taken-for-a-frozen-replica.md) | Over a slow link an inventory could never be sent |
| [stale-cache-hands-on-an-expired-set](stale-cache-hands-on-an-expired-set.md) | Clients of a cache that lacks the new key never got the set that had expired in it |
| [stale-relay-served-its-clients](stale-relay-served-its-clients.md) | A dnsmasq with a stale ZSK served its clients |
| [stand-in-heeded-only-its-home](stand-in-heeded-only-its-home.md) | The fast path missed a slow clock's doubt that the plain scheduler had |
| [start-of-plan-changed-verdicts](start-of-plan-changed-verdicts.md) | Moving a plan's start turned failures into a go |
| [state-edited-by-hand-counted-as-trusted](state-edited-by-hand-counted-as-trusted.md) | Lines that were put into a state by hand counted as trusted keys |
| [status-misses-handover](status-misses-handover.md) | `status` said that no node answers when the command that it had joined ended |
| [stopped-nodes-of-a-test-were-woken](stopped-nodes-of-a-test-were-woken.md) | The nodes that a test of `up` had stopped could be woken from outside |
| [storm-behind-caches-was-undecided](storm-behind-caches-was-undecided.md) | A storm behind 300 caches was `undecided`, although it fails nearly everybody |
| [studies-hide-what-go-rests-on](studies-hide-what-go-rests-on.md) | `sweep`, `remedy` and the Go API gave a `go` without its promises and assumptions |
| [successors-test-raced-its-relay](successors-test-raced-its-relay.md) | The test of a successor's work counted a range of the lost leader |
| [superseded-forecast-was-refused](superseded-forecast-was-refused.md) | A read of a forecast was refused after an amendment |
| [sweep-labelled-what-it-did-not-rehearse](sweep-labelled-what-it-did-not-rehearse.md) | `sweep` labelled a variant with values that it did not rehearse |
| [sweep-panicked-for-a-renamed-phase](sweep-panicked-for-a-renamed-phase.md) | `sweep --phase` panicked if a variant lacked that phase |
| [sweep-varies-something-else](sweep-varies-something-else.md) | `sweep --vary` rehearsed something other than what was asked |
| [third-cause-is-not-added-up](third-cause-is-not-added-up.md) | `owners` did not add up a third cause over several phases |
| [three-slips-went-unnamed](three-slips-went-unnamed.md) | Three slips of an operator were passed over, or got advice that could not work |
| [throngs-fell-under-every-floor](throngs-fell-under-every-floor.md) | Resolvers in step were missed if they were split over routes, periods or cycles |
| [timers-ignored-the-programs-clock](timers-ignored-the-programs-clock.md) | Timers ran by true time where programs keep dates |
| [totals-and-captions-become-resolvers](totals-and-captions-become-resolvers.md) | Totals and captions became resolvers, and titles were refused |
| [tracked-state-kept-fixed-updates](tracked-state-kept-fixed-updates.md) | A host that had moved from fixed to tracked anchors failed after an update |
| [tries-that-playing-missed](tries-that-playing-missed.md) | The try after a rejected reply took no capacity, and loss never combined with drops |
| [ttl-change-doubles-an-echo](ttl-change-doubles-an-echo.md) | A change of TTL counted an echo twice, and failed resolvers that nothing fails |
| [ttl-cut-hid-an-overlap](ttl-cut-hid-an-overlap.md) | After a cut of the TTL, `needed` lacked the seconds in which two rounds overlap |
| [two-backups-in-one-file](two-backups-in-one-file.md) | Two backups in one file were "Intact", and the older one was restored |
| [unbound-oversleeps-a-failure](unbound-oversleeps-a-failure.md) | An Unbound that started ahead without a key set recovered only in the model |
| [undated-copy-lost-its-guess](undated-copy-lost-its-guess.md) | An undated copy without its state lost its guess in an update |
| [undated-copy-passed-for-a-correction](undated-copy-passed-for-a-correction.md) | An undated copy of a host passed for a correction of its last look |
| [unlike-rhythms-met-unseen](unlike-rhythms-met-unseen.md) | `needed` missed the meeting of unlike periods, of turns of a cycle, and of a throng with a steady load |
| [unplayed-no-go-can-be-false](unplayed-no-go-can-be-false.md) | A `no-go` that was not played could be false |
| [unread-copy-deleted-an-assumption](unread-copy-deleted-an-assumption.md) | A copy that was not understood deleted an assumption, and closed the gate |
| [up-outgrew-its-machine](up-outgrew-its-machine.md) | The nodes of `up` together outgrew the machine |
| [update-dated-an-image-that-nobody-saw](update-dated-an-image-that-nobody-saw.md) | An update made a healthy host look as if it had been seen without the new key |
| [update-kept-old-settings](update-kept-old-settings.md) | An update kept settings that the owner had taken out |
| [update-loses-observations](update-loses-observations.md) | An update lost earlier observations |
| [update-refused-the-importers-own-row](update-refused-the-importers-own-row.md) | An update refused the importer's own row |
| [upgrade-spoiled-exports-and-reads](upgrade-spoiled-exports-and-reads.md) | During an upgrade, reads were refused and an export could never verify |
| [upload-floods-slow-links-between-replicas](upload-floods-slow-links-between-replicas.md) | An upload flooded slow links between replicas, and other writes got a false "no quorum" |
| [upload-spared-on-one-replica](upload-spared-on-one-replica.md) | A deletion through another replica did not spare a fresh upload |
| [user-days-overflow](user-days-overflow.md) | `owners` gave a negative number of user-days |
| [verify-skipped-report-text](verify-skipped-report-text.md) | `--verify --rehearse` passed an export whose reports were rewritten |
| [wait-for-another-models-report](wait-for-another-models-report.md) | Commands waited for ever for a report of an earlier model |
| [wait-gave-up-a-coordinator-it-could-not-ask](wait-gave-up-a-coordinator-it-could-not-ask.md) | A wait gave up a run whose coordinator it could not ask |
| [waits-without-workers-never-ended](waits-without-workers-never-ended.md) | Commands waited for ever when no worker was up |
| [withheld-files-left-no-mark](withheld-files-left-no-mark.md) | A host looked better without its state or a drop-in, and its row did not say so |
| [worker-kept-a-revoked-coordinator](worker-kept-a-revoked-coordinator.md) | A worker kept its link to a revoked coordinator |
| [workers-stayed-cut-off](workers-stayed-cut-off.md) | Workers stayed with a coordinator that had lost the journal |
| [write-outlived-its-authority](write-outlived-its-authority.md) | A write outlived its authority |
| [write-refused-with-a-colleagues](write-refused-with-a-colleagues.md) | A valid write is refused along with a colleague's |
| [writes-outgrew-the-budget](writes-outgrew-the-budget.md) | A write over HTTP took a replica to four times its memory budget |
| [written-inventory-is-not-read-back](written-inventory-is-not-read-back.md) | Rollcall refused inventories that it wrote, or wrote formulas into them |
