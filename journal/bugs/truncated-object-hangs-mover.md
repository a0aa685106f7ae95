# An object that was truncated during a read stopped the mover

- **Found by:** a model developer, from two timeouts of `finds_a_damaged_object_and_accepts_its_return_or_its_replacement` under load.
- **Symptom:** The mover of a directory store never finished a read, and so moved and checked nothing more.
- **Cause:** For a file that shrinks after it is opened, the `object_store` library yields empty parts without end. The test overwrites
  an object while the mover reads it.
- **Fix:** An empty part ends the read of a file, and the digest check then reports the damage.
- **Cost:** None.
- **Test:** `a_read_ends_if_the_file_is_truncated_meanwhile`.
