# A dead adapter's orders stayed while an equally configured one ran

- **Found by:** the manual listed it; a model tester of the adapter showed it on real processes.
- **Symptom:** Two adapters had one key, host name and state path, on separate file systems. 15 s after one's kill, with a 5 s switch, its
  order still rested. 2 of 2 runs.
- **Cause:** The session's ID was a hash of those three values, so that a lost directory would keep its session.
- **Fix:** The hash is now only the ID's prefix, and 24 bits are random. A new directory adopts a session with its prefix only after it has
  watched that nobody renews the switch. It can still adopt that of a live adapter which is paused, has no switch, or holds a countdown that
  is not renewed in that time.
- **Cost:** A start on a lost directory with resting orders waits for one renewal interval, at most 8.9 s. My first version waited a
  quarter of `--cancel-after-s`, and an existing test with 600 s timed out. So the adapter now renews at least every 7.5 s.
- **Test:** Python `test_second_adapter_with_the_same_key_host_and_path_has_its_own_switch`.
