# A rotation command reported a change that governance had replaced

- **Found by:** an independent model tester (operator), as rotate-reports-replaced-change.
- **Symptom:** `rotate-validators` printed its own request with status 0, although another set had taken over.
- **Cause:** It compared only the epoch number, as did `rotate-matchers`.
- **Fix:** Both compare the set in force with the requested one.
- **Cost:** One ledger query.
- **Test:** `tests/reproductions/operator/rotate-reports-replaced-change.py`; the matchers have no test of their own.
