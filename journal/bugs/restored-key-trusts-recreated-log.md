# A restored key trusted the vote log of a recreated key

**Problem.** `admin create-member` marks the vote log as complete when it generates a key, because a new key has signed nothing.
The mark was an empty file, `complete-EPOCH`. After a lost disk, an operator can run `create-member` again, notice that the new key is not
the registered one, and restore the old key from a backup. That key then found the new key's mark, joined with
`has_complete_vote_log=true`, and trusted an empty log: it could sign a conflict. After a wipe alone the value was `false`. A model's review of
0.3.3 observed both values on real processes, and provoked no conflicting vote.

**Options.**

| Option | Result |
|---|---|
| Put the key in the file's name | Needs no content and no atomic write. But 0.3.3 would not find its mark after a rollback, so a whole network that rolls back would distrust every log. |
| Distrust every empty mark | Every upgraded node would recover as if it had lost its disk, and a rolling restart could take more than f members out at once. |
| **Store the key in the file, and bind an empty mark to the first key that loads** | Chosen. 0.3.3 only checks that the file exists. |

A read error of the mark is not "incomplete": the node loads no key, and tries again. Otherwise one `EIO` would start a needless recovery.

**What remains.** If 0.3.3 ran the second `create-member`, and the old key was restored before the upgrade, the empty mark names no key, and the node
binds it to the restored one. Nothing on the disk tells that case from an ordinary node. The changelog's upgrade step names it.

**Tests.** `a_restored_key_does_not_trust_the_log_of_a_recreated_key` and `binds_a_mark_without_a_key_to_the_first_key` both fail if the key is not compared.
The release fixtures hold empty marks.
