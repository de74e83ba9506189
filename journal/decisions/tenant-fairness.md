# Fairness between tenants in the router

**Problem.** A shard's connections were handed out first in, first out. Forty-two clients of one tenant that wait for one row lock held every connection
that a write may use, and every other tenant of the shard got SQLSTATE 53300 after 10 s.

| Option | Verdict |
|---|---|
| Fair queueing alone | Work-conserving, but useless against blocked statements: no connection is released, so there is nothing to schedule. |
| Cancel a heavy tenant's statement when another tenant waits | Work-conserving, but turns a delay into errors, and a cancellation needs a new connection. |
| A fixed share, such as half | Two heavy tenants take everything, and a smaller share slows a lone heavy tenant for nothing. |
| **A limit proportional to the free connections, with round-robin among waiting tenants** | Chosen. With `n` heavy tenants about `48 / (1 + 4n)` connections stay free, and the last goes only to a tenant with fewer than two. |

The price is the fifth of the connections that a lone tenant cannot use. Many tenants that are each blocked on two connections can still fill a pool.

During a move the tenant comes from the new key, because the old key may be finer (a customer of a tenant) and would let one tenant count as many.

**Wrong guess.** A minimum of one connection per tenant. In a pool of two, a tenant with an open transaction could then not read, which an existing test of the reserve for reads showed.
