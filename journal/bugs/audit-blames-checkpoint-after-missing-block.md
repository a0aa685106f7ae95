# An audit that lacked a block also reported a wrong checkpoint

- **Found by:** a model tester, as a lead.
- **Cause:** A range that ended early had no root, and was still compared with the next range's checkpoint.
- **Fix:** It is not compared. The audit fails for the missing block.
- **Cost:** None.
- **Test:** Audit `checks_checkpoint_roots`.
