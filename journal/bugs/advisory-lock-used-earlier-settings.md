# An advisory lock's key was computed under earlier settings

Found by an independent tester (a model).

**How it showed.** A session that held one lock changed `app.tenant_id` or `search_path`, and locked a key that it computed from it. It got the former tenant's key, or NULL, and another client could take the intended lock.

**Cause.** The connection of the locks got the session's settings only when it was acquired.

**Fix.** Once the settings differ from those, each call applies the present ones first. They cannot be cached, because a rollback of that connection undoes them.

**Cost.** One to three more round trips for each such call. Not measured.

**Test:** `advisory-lock-key-uses-earlier-settings`.
