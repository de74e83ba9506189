# Gathered XML depended on xmloption

**Found by** an independent tester (a model), before the release.

**How it showed.** With `xmloption = document`, a gathered statement failed on an XML value that is not a document.

**Cause.** The final statement parsed each gathered value under the client's setting.

**Fix.** `pgrekey.parse_value` sets `xmloption = content`. That costs one setting for each gathered value (not measured).

**Test.** `TestRun_GatherCursorsAndDump` ("values are exact under any settings").
