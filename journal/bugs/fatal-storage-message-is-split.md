# Another thread's output split the message of a fatal storage error

- **Found by:** CI, once, on an overloaded machine.
- **Symptom:** The log had `fatal storage error: cannot stack backtrace:`, and the path on the next line.
- **Cause:** `writeln!` writes each part of a message separately, and a panic's output does not take the lock of standard error.
- **Fix:** The message is formatted first, and written once.
- **Test:** `stops_the_process_when_a_write_fails`, which shows the race only by chance.
