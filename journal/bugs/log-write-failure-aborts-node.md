# A failed log write aborted the node

An independent model tester of recovery closed the validators' stderr pipes. All four aborted at their next log line.

`tracing_subscriber` reports a failed write with `eprintln!`, which panics when stderr has failed. `init_logging` now turns
that report off. The cost is that the line is lost silently. Test: `a_failed_log_write_does_not_panic`.
