# A compact request batch had several encodings

- **Found by:** the fuzz target `wire_formats`, in one CI run.
- **Symptom:** A batch with a padded varint decoded, and encoded to other bytes. Its digest was right, being that of the stored form.
- **Cause:** Postcard accepts padded varints, and the decoder accepted spare keys.
- **Fix:** The decoder encodes the batch again, and refuses a difference.
- **Cost:** One more encoding of each received batch, which was not measured.
- **Test:** `refuses_a_key_that_no_request_uses`, `refuses_a_padded_varint`, and the fuzzer's input.
