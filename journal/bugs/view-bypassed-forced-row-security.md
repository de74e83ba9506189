# A schema file's view bypassed forced row-level security

Found by an independent tester (a model).

**How it showed.** With a schema file that names no owners, a view of a table with `FORCE ROW LEVEL SECURITY` showed every tenant through a router.

**Cause.** `cluster up` and `init` took tables and functions from the superuser, but not views. A view reads its tables as its owner.

**Fix.** A view goes to `app`, or to `pgrekey_owner` if it reads a table with row-level security. If that is forced, it goes to `pgrekey_view_owner`, which has the owner's rights without `BYPASSRLS`.

**Rejected.** Giving every view to `app` would apply policies that are not forced, which a view of the table's owner bypasses on one server.

**Cost.** One more role, if a schema needs it. The upgrade does not change the owners of existing views, because it cannot tell whether the file named the superuser.

**The same mistake** left the file's `SECURITY DEFINER` functions and materialized views with `pgrekey_owner` (`definer-function-bypasses-forced-row-security`).
They now go to `pgrekey_view_owner` too: all such functions if any table forces its policies, because the catalogs do not list the tables of a body. A materialized view keeps the rows that the file gave it until its next refresh.

**Tests:** `schema-file-view-bypasses-forced-row-security`, `TestSchemas_ViewsBypassOnlyRowSecurityThatIsNotForced`.
