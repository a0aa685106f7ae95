# The adapter closed a socket that subscribed to many markets

- **Found by:** a model tester.
- **Symptom:** A subscription to the depth and trades of 300 markets failed at every attempt.
- **Cause:** The gateway refused a subscription above the adapter's budget of reads, and only HTTP calls were repeated after that refusal.
- **Fix:** A market stream repeats the subscription for as long as an HTTP call would.
- **Regression:** During that wait, the socket's tickers were suspended. Their calls timed out, and held the permits that the adapter's own reads need, so it refused orders
  (slow-subscription-times-out-polled-streams and slow-subscription-makes-adapter-refuse-orders, from a model tester). The wait now polls them.
- **Cost:** None.
- **Test:** The script of this name, and `slow-subscription-times-out-polled-streams`.
