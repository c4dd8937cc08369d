# F195: an upgrade while at most f members are sealed stopped the group

**Found by** a model-run tester of the fix of [F53](bug-F53-hosts-replaced-at-once.md), which caused it.

**How it showed.** On the second release, `apply` rotated two keys of four, and the applier was killed between its seal and its report. One member was down.
After the upgrade no node became ready, and a repeated `apply` did not help.

**Cause.** The stored report has no key statements, so the others ignore it unless `f+1` members send it. They also drop the rejoin answers that it wraps, and so lack a quorum of answers.
Nothing ever added statements to a report.

**Fix.** While its report proves too little, a sealed member asks the hosts that get a new key for their statements, once a second, and adds each valid one. The others request the report
after each status, and seal by the usual rule. It asks at the addresses of the current epoch, which no peer chose. No rule for a seal or a ballot changes, and no operator has to act.

| Option not taken | Why |
| --- | --- |
| Probe again only at a repeated `apply` | The operator must find the sealed member. `f` liars can also spread such a report to members that never applied it. |
| Count the answer without its report | A wiped member that had prepared a closing could vote on links again. |
| Treat such a seal as lost | All members may have one, and have prepared a closing. |

**Tests.** `TestClosingThatOneMemberBeganBeforeAnUpgradeEnds` in `node` fails without the probes. `TestSealOfAnEarlierReleaseSpreadsOnceItHasEnoughStatements` in `epoch` covers forged and repeated statements.
The tester's script fails before the fix and passes after it, with three and with four members running. Its time server was changed to follow the raw counter,
because the host's clock was being slewed by 5,000 ppm, and no node kept trusted time.

**Cost.** Only in this state: one connection a second to each host whose statement is missing, and one write of `seal` for each statement. No format changes.

**Not covered.** [F199](bug-F199-earlier-seal-with-too-many-new-hosts.md): the hosts really leave.
