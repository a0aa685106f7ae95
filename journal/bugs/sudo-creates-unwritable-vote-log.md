# A command under `sudo` created a vote log that the node could not write

- **Found by:** an independent model tester.
- **Symptom:** Root ran `admin create-member` for a node without a vote log. The node then exited with "Permission denied".
- **Cause:** The [earlier fix](sudo-leaves-unreadable-files.md) changed only the key's owner.
- **Fix:** Under root, a thread registers the key as the owner of the key directory. A later `chown` was rejected, because that user
  could redirect it with a link.
- **Cost:** None.
- **Test:** Cluster `a_key_belongs_to_the_owner_of_its_directory`.
