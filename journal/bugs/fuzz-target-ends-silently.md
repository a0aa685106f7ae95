# A fuzz target ended without a message

**Found by** a CI run. `adapter_calls` failed while it made its seeds, with no panic, no artifact and no further output.

**Cause, inferred.** A fuzz target has no Rust `main`, so nothing ignored `SIGPIPE`, and its servers write to sockets with `writev`; `strace` shows both. A write to a closed connection then ends the process silently.
24 runs on four cores did not reproduce it.

**Fix.** Every target ignores that signal at its start, as the binary does. No test shows it.
