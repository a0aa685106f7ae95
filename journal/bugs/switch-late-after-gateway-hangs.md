# The switch fired 9 s late after the gateway hung

- **Found by:** an independent model tester (connectors), as switch-late-after-gateway-hangs.
- **Symptom:** With `--cancel-after-s 3`, orders rested for about 12 s.
- **Cause:** Renewals counted from the present until a call timed out.
- **Fix:** They count from the gateway's last healthy answer.
- **Cost:** A status read each second, or eight for each timeout if that is shorter.
- **Test:** `test_switch_counts_from_the_last_answer_of_the_gateway`.
