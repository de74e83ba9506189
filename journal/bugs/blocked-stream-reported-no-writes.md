# The status showed no writes on a source whose stream was blocked

Found by CI: `TestStream_LaggingSourceFreezesNothing` saw `WRITES/S 0` on a loaded source whose walsender was suspended.

**Cause.** The rate is the growth of the WAL times the changes for each decoded byte. That density was recomputed while any part of the 5 s window had been decoded.
So after a stall it came from ever fewer bytes, and at last from those of one sample. If they had no change, it stayed 0.

**Fix.** The density is recomputed only when decoding has advanced since the previous sample, so it always covers a whole window.

**Cost.** None. The fault test is unchanged.

**Test:** `TestMeter_KeepsTheWriteRateWhileDecodingIsBlocked`.
