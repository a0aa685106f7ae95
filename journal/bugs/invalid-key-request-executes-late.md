# A request with a key that was not valid yet could execute after a later one

- **Found by:** a model review of the order of an account's requests.
- **Symptom:** A request had an unanswered attempt, other matchers rejected its key, and it ended as `Timeout` within 10 s. A
  request of another key then executed. Once the first key was valid, the open attempt could execute too.
- **Cause:** The wait was limited for every client, although only a gateway needs that: there, anyone can name any account.
- **Fix:** A client's own request blocks its successors until the attempt is answered or expires. The gateway calls
  `enqueue_relayed_request` with one `source_id` for each WebSocket or HTTP call. That keeps the limit, and then refuses the
  account's requests of that source as well as those of that key.
- **Cost:** In that case an account waits for the request's whole lifetime, and a WebSocket's requests for the account are refused
  until the expiry, cancels included. Other connections are served.
- **Test:** `request_of_another_key_waits_while_an_unanswered_one_can_become_valid`,
  `refuses_a_keys_requests_while_its_unanswered_one_can_become_valid`.
