# Encrypting a withdrawal's destination

## Problem

A destination such as an IBAN stood in a public block for ever, and the manual's example did just that.

## Construction

| Option | Why or why not |
|---|---|
| An opaque payout ID that the issuer assigns | Needs a service of each issuer, outside the ledger. |
| libsodium's sealed box | Has no input that binds the account, so anyone could copy a ciphertext into their own withdrawal and ask the issuer what it says. The newest `crypto_box` crate is a pre-release. |
| **HPKE (RFC 9180): X25519, HKDF-SHA256, AES-128-GCM** | Chosen. `info` binds the chain, account and asset. Rust, Python and browsers have maintained libraries, and WebCrypto has each primitive. |

The key is the X25519 form of an Ed25519 key, so the issuer key serves by default and an asset needs no new file. The text is padded to 129 bytes, so each ciphertext has 193.

## A repetition must be the same payment

Release 0.3.3 promises that two processes which sign an equal withdrawal with one nonce make one payment. Random ciphertexts break that: the second process would hear
that "another command" used the nonce, and pay again.

| Option | Why or why not |
|---|---|
| Ignore the destination in the comparison | Reports success for a withdrawal that went elsewhere. |
| A public hash of the destination | An IBAN can be guessed from it. |
| A derived ephemeral key alone | Fails once the encryption key changes, and not every HPKE library takes one. |
| **A commitment from a secret of the owner** | Chosen. The secret is a signature that is never published, because a signer exposes nothing else. The nonce or key salts it, so equal destinations are not linkable. |

The Rust SDK derives the ephemeral key from the same secret as well, which keeps "equal bytes for one nonce". The seed covers the recipient, the text and everything in `info`, so no
AES key ever seals two different plaintexts.

After the owner key is replaced, nobody but the issuer can compare an old destination. A repetition without its journal then fails with `IncomparableWithdrawal`, which says not to pay again.
So does one of a withdrawal whose commitment is zeros, which stands for none.

## Decryption

The ledger cannot check a ciphertext, so the rules against control and invisible characters no longer protect the issuer's terminal and spreadsheet. The decryption applies them, and
treats a violation like a wrong tag. The export's escape for formulas runs after it.
