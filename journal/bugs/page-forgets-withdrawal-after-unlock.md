# A reload between an unlock and its withdrawal lost the withdrawal

- **Found by** a model tester of the trading page, in Chromium.
- **Symptom:** after the gateway was killed at the unlock's ack, and a reload, there was no message and no payment, and the amount stayed unlocked.
- **Cause:** nothing was stored before the unlock had settled.
- **Fix:** the stored command names the funds that it awaits. A reloaded page sends it once they are available, or after 30 s, and reports the outcome. That needs no key.
- **Limit:** after an outage of over a minute the withdrawal expires, and the page says so. The next one uses the unlocked funds.
- **Test:** "a reload after the unlock's ack finishes the withdrawal, without the key".
