# The order of the test stages

**Problem.** The suite took 24 to 30 minutes on 32 cores, because its stages ran one after another. The goal is 15.

| Option | Result |
|---|---|
| The tests with time limits on 12 reserved cores, four clusters at a time, and the others on 20 (`d713f09`) | One run. `test/e2e` took 21 minutes and 12 of its tests failed, most by writes of 2.0 to 2.5 s |
| **One stage after another** | Kept, because the other design has no passing run |

That run does not decide the question. Other work used the reserved cores, the load average was 200 to 370, and 27% of the CPU time was stolen from the virtual machine. Repeat it on an idle one.

**Where the time goes.** A script with one statement takes 4 to 5 s and 8 CPU-seconds, over half of them in the kernel. Its profile is flat: 57% in `pgrekey`, and 38% in PostgreSQL.
So about 750 scripts need over 3 minutes of all cores only to start and stop their clusters. Shared clusters for scripts without a move are the next step; they are not built.
The scripts' 220 calls of `sleep` add up to about 11 minutes, which is half a minute with 24 at a time.

**`make test`** took 3 min 47 s on 4 cores that other work also used, with a warm build cache and as root.
