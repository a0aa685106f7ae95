# A node survives its environment

A model collected public bug reports of other systems, and showed six of them on 0.3.3 with real processes and a mock S3 server.

| Fault | On 0.3.3 | Decision |
|---|---|---|
| SIGHUP, as from a log rotation | The node died, and systemd counts that as a clean exit. | Ignore SIGHUP, SIGUSR1 and SIGUSR2. The handlers need the runtime, so the unit also restarts a node that SIGHUP kills before then. The adapter still ends with its terminal, which lets its dead-man's switch fire. |
| A log pipe that nobody reads | The replica's thread blocked in a log line, and ignored SIGTERM. | `tracing-appender` writes on its own thread, and drops lines beyond 8,192. Its default of 128,000 preallocates about 4 MB in each process. The cost is that an abort can lose the last lines; a panic's message and a fatal storage error are still written directly. |
| No CA certificates | An archive did not start, even with an `http://` store. | Load none for HTTP. Create the client at the first request, so that no fault of the store's configuration files stops voting. |
| A rotated or temporary key | Moves failed until a restart; `session_token` stopped the start. | Read the file for each request, and rebuild the client when it differs. A credential provider would not cover the missing certificates. |
| Object Lock | Amazon refuses a PUT without a checksum. | Always send SHA-256. |
| Throttling | Three answers of 503 marked an intact object as damaged. | See below. |

**Throttling against damage.** My first idea was to classify by status. `object_store` exposes none for a 5xx, and a server reports a corrupt object as a
server error too, which the MinIO test relies on. So an error that proves no loss counts as damage only after a minute of failed checks, and only if a GET of an
absent key with the same prefix still answers. The old probe was a HEAD at another prefix, which S3 throttles separately. A wrong verdict costs a download and an
upload, and loses nothing.

**Two more of the same kind, found by reading.** A failed listing ended the mover's round before any move, so a key without the list permission would
fill the local disk. And the library fails a whole page if one key is no valid path, such as `a//b`. Moves now continue after a failed listing, and a listing
asks only for keys that start with `0`, as every name does. A foreign key that starts with `0` and is no valid path still fails listings; moves continue, and the alert fires.
