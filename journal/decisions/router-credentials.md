# A router's credentials and certificate

## Problem

Routers run on the application's machines, and had the cluster's one credentials file. Reading the code showed what that file gave to whoever could read it there:

| Allowed | A router needs |
|---|---|
| The admin API, the agents, the shuffle, etcd's peer port, other routers' admin listeners | nothing |
| The certificate of every managed PostgreSQL server, controller and agent | nothing |
| All of etcd, which has the administrators' passwords of attached shards | the state without those passwords, and its registration |
| The superuser of managed shards | four queries: a role's verifier, the views and functions, the secret for row moves, the probe of lock waits |
| Both of the last two, for a migration | see below |

It could not issue certificates, because the authority's key is discarded.

## Options

**The certificate.** A second certificate from the cluster's authority is impossible for existing credentials, and every listener would have to check the subject.
Instead a second authority has a key that is derived from the cluster's key with HKDF. Credentials of 0.1.0 can issue from it, no other machine changes,
and a listener refuses it unless it opts in. Only etcd's client port does, and the controllers' client of the routers.

**etcd.** Its own roles grant whole keys, and a group's key has both the primary's address and the password. Moving the password would change the stored format.
A separate watch service would repeat the merging of three watches. So two gRPC interceptors allow a short list of requests, and delete the passwords from the responses.
The router's client is unchanged.

**The four queries.** A role for routers on each shard would need no controller, but pgrekey cannot create a role on an attached shard, and the parity check and the schema copy would have to know it.
So any one controller runs them; no majority is needed. The price: without any controller, a router accepts only the roles whose verifiers it has read or prefetched,
moves rows only between shards whose secret it has, and can neither detect a deadlock across shards nor show that it still needs the reference lock. Statements do not take this path.

**Migrations.** The router generates a script from the uncommitted catalogs of the client's transaction, and the administrator approves it. A controller cannot see those catalogs.
If it approved whatever a router sent, the router would still be a superuser. If it generated the script from the router's description of the schema, it would have to validate
about a dozen fields that are SQL fragments, which also reach the agents through the map; one omission would undo the rest. So a migration counts as an admin command,
and needs a router with the cluster's credentials.

## What a router's credentials still give

The topology and the schema; the verifiers of the application's roles on managed shards, and their passwords on attached ones, which the router needs to log in;
the secret with which a logged-in role can move rows and hide changes from a stream; and the registration or removal of any router. They cannot be revoked without new cluster credentials.

## Reloading

The files are polled, because inotify misses replaced symbolic links. `tls.X509KeyPair` accepts a chain that is cut off after its first certificate,
so the reloader looks for an incomplete block, and waits until two polls read the same content. A cancel request is accepted in plaintext, since libpq before 17 sends no other.
