# An altered genesis snapshot was accepted

An independent model tester of recovery replaced an issuer's key in `genesis.snapshot` and updated the record's checksums.
`verify-genesis` passed, the nodes started, and the substitute key minted funds.

Only the manifest was compared with `state_root`, and no reader compared a chunk with the manifest. `SnapshotFile::read_chunk`
now does, for every snapshot. That costs one hash for each chunk read, which was not measured.

Test: `refuses_a_chunk_with_valid_checksums_that_differs_from_the_manifest`.
