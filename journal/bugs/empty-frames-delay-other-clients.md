# Empty frames on many connections delayed other clients

- **Found by:** CI: `fuzz/probe-limits` once measured 1.67 s against its limit of 1 s, on a loaded machine.
- **Symptom:** It repeats if the node is paused while the probe's 3,000 sessions send: another address waited 1.32, 1.38 and 1.86
  s. A first attempt showed nothing, because it opened the observer's session after the pause, and the handshake is not timed.
- **Cause:** A socket read decoded all of its 16,384 frames before the first was handled, which closes the connection. That is 1.5
  s of CPU time. On an idle machine the node keeps up with the sender, so no backlog forms.
- **Fix:** A read decodes at most 576 frames ahead. The same case then took 0.49, 0.35 and 0.45 s, at a load average of 190 on 32
  cores. The node can now close a session before the probe has
  sent all of it, so the probe accepts that after the first TLS record. Its limits and its load are unchanged.
- **Cost:** One copy of the rest of a read that holds more than 576 frames.
- **Test:** Network `decodes_a_bounded_number_of_frames_ahead`.
