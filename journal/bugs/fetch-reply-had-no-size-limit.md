# The reply with the rows that a copy had missed had no size limit

Found by reading the code (a model).

**How it showed.** The applier sizes a request by the rows of the previous reply. After small rows it asks for up to 1,024, so rows of over 1 MB exceed the 1 GiB limit of a message, at each repetition.
The test shows a reply that grows with the request at 38 MB; one of 1 GiB was not built.

**Fix.** The source ends its reply after 16 MB, and the applier asks again for the remaining rows.

**Cost.** The source reads and discards the rest of that one request.

**Test:** `TestWorkflow_BoundsTheReplyWithMissingRows`.
