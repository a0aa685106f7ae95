# `BexleyOldRules` advised the activation after one node's upgrade

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With one of nine nodes upgraded, the alert said that every monitored node had newer rules. Following it [stopped the network](refused-rules-activation-stops-network.md).
- **Cause:** It took the minimum of `bexley_newest_rules_version`, which releases before 0.4.0 and stopped nodes do not export. Its test gave the old node a series that no old release has.
- **Fix:** The alert stays silent while any target of the job lacks that series.
- **Test:** "one upgraded node does not advise the activation" in `deploy/alerts-test.yml`.
