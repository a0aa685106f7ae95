# The adapter closed a socket that subscribed to many markets

- **Found by:** a model tester.
- **Symptom:** A subscription to the depth and trades of 300 markets failed at every attempt.
- **Cause:** The gateway refused a subscription above the adapter's budget of reads, and only HTTP calls were repeated after that refusal.
- **Fix:** A market stream repeats the subscription for as long as an HTTP call would.
- **Cost:** None.
- **Test:** The script of this name.
