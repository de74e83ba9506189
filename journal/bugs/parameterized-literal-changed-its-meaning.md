# A literal of a point read changed its meaning as a parameter

Found by an independent tester (a model).

**How it showed.** `code = 'abcdef'::short_code` failed with `22001` instead of truncating, and `amount * -2147483648` was a `bigint`.

**Cause.** The router turns the literals of a point read into parameters, to reuse its plan. It did that below any cast without a modifier, although a domain's input function applies the domain's own.
PostgreSQL's parser also folds a minus sign into a constant before it chooses the type.

**Fix.** Only casts to eleven built-in types are accepted, and the one integer whose type depends on its sign stays a literal.

**Cost.** A point read with a cast to another type, such as an enum, is planned each time.

**Test:** `routing/point-read-changes-meaning-of-literal`.
