# A command under `sudo` left a key and an anchor that others could not read

- **Found by:** a model that read the code.
- **Symptom:** The service's user could not read a new epoch key, and other users could not read the anchor.
- **Cause:** Both were created with mode 0600 for the calling user.
- **Fix:** Under root, an epoch key gets the owner of its directory. The anchor has mode 0644.
- **Cost:** None.
- **Test:** Cluster `a_key_belongs_to_the_owner_of_its_directory`.
