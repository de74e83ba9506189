# Large values in one heap block stopped the copy

Found by an independent tester (a model).

**How it showed.** With 120 consecutive rows of 10 MB the copy never ended, and with rows of 4 MB an agent took 1.4 GB.

**Cause.** One block holds about 150 pointers to out-of-line values, and was the smallest unit of the copy. Its rows were buffered whole, and sent as one message, which has a limit of 1 GiB.

**Fix.** A block of more than 32 MB is read by intervals of its item offsets. The destination records those as negative numbers beside the loaded blocks, and replaces them with the block once it has them all.
It refuses a whole block of which it has a part, and the reverse, so a resumed copy loads no row twice. A chunk that is larger than planned now also takes its real size from the agent's budget.

**Rejected.** Counting all progress in items, which would need a conversion of running copies. Staging the parts until the last one commits them, which writes the rows twice.

**Cost.** Such a block is read once more, to learn its size. Not measured. A single row must still fit in one message.

**Tests.** `large-values-in-one-block-stop-copy`, `large-values-in-one-block-exceed-agent-memory` and `TestWorkflow_ResumesTheCopyOfALargeBlock`.
