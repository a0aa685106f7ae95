# A chunked order had the weight of 161

- **Found by** an independent model tester of the connectors.
- **Symptom:** 85 of 100 small chunked orders got `rate_limited`.
- **Cause:** a body without a length was charged as the largest one.
- **Fix:** the gateway reads up to 32 KiB of such a body before it charges.
- **Cost and limits:** a larger chunked body is still charged as 640 KiB. No valid request is that large.
- **Test:** `a_chunked_order_has_the_weight_of_its_length`.
