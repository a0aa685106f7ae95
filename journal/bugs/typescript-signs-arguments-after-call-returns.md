# TypeScript signed what its arguments held later

- **Found by** a model tester of the clients. The model that fixed it found the ignored fields.
- **Symptom:** a loop started transfers of 100, 101 and 102 atoms to three accounts from one object, and the last account got 306. A reused array sent its last batch three times.
  Unknown fields were ignored: `cancel_all` with a `side` cancelled both sides, `signOperation` dropped an `idempotencyKey`, and `allow_public: "false"` was true.
- **Cause:** calls kept the caller's objects across an `await`, and the encoder reads only the fields that it knows.
- **Fix:** each signing call first encodes and decodes its argument, uses that copy, and refuses a field that the copy lacks. It copies and checks its options too.
  `structuredClone` was rejected: it throws on the proxies of UI frameworks, and finds no ignored field.
- **Cost:** one more encoding and decoding of each action. A program with a surplus field now gets `CodecError`.
- **Wrong guess:** the first version was strict for every type, and an existing test that spreads a key into its revocation failed. A refused `cancel` or `revoke_trading_key` is worse than a surplus field, so those two permit one.
- **Tests:** `clients/typescript/test/arguments.test.js`. One older test now expects the general message for a `place` with a `trigger`.
