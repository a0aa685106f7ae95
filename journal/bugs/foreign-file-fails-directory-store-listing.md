# One foreign name failed every listing of a history store

- **Found by:** a model tester of the operator's tools, for a directory. The case of S3 was a [recorded limit](../node-environment.md).
- **Symptom:** With a file named `Icon\r`, a Latin-1 name, a symbolic link to `.`, or an S3 key such as `0//copy`, the archive neither took back its objects nor found absent ones.
- **Cause:** The `object_store` library fails a listing at a name that is no valid object path.
- **Fix:** A directory is read with `read_dir`. An S3 page that fails on a key is halved until that key is its first, and the listing continues after it.
- **Cost:** Up to 10 failed requests for each page that approaches such a key. The S3 case was tested on the in-memory server only.
- **Test:** `finds_its_objects_among_files_whose_names_are_no_paths`, and `finds_its_objects_among_keys_that_are_no_paths`, whose server now has pages of three keys.
