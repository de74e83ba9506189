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

## The second attempt

**Problem.** The suite had grown to 58 minutes. The packages ran with `-p 8 -parallel 17`, up to 136 tests at a time, for 14 minutes at 80% CPU pressure.
Tests that take 20 s alone took 90 s on average, and limits of 2, 10 and 60 s failed. The scripts then took another 14 minutes.

**Profile.** `perf` on cores of a shared machine, grouped by command line. The shares omit idle time and compilers.

| Process | 8 scripts | 9 workflow tests |
|---|---|---|
| pgrekey's own PostgreSQL sessions | 27% | 35% |
| Controllers | 22% | In the test process, 14% |
| `initdb` | 11% | 20% |
| Agents | 9% | In the test process |

Half of those sessions' statement time goes to 350 catalog queries in each script, of about 40 kinds. The most expensive kind has a tenth of the statement time, so no single query is worth tuning.
Go's scheduler and `sysmon` are a quarter of pgrekey's CPU time. Package initialization is 5% of it, and etcd's preallocated WAL 2%.

| Change | Gain by itself |
|---|---|
| `postgrestest` runs `initdb` once in each process, and copies the result | It removes those 20%. Nine workflow tests took 139 s in sum instead of 192 s, but the first run had `perf` and compilers on its cores |
| A cached `initdb` for the scripts' local clusters | It removes up to those 11%. Nine scripts: 147 CPU-seconds instead of 167, which includes commands with 2 threads instead of 6 |
| `GOMAXPROCS=2` instead of 4 for the untimed scripts | The same scripts: 147 CPU-seconds instead of 172. One thread gave 144, and would hide races |
| Four pipelines with 4 tests each, which end with the scripts | With the other rows: 25 minutes instead of 28 for the untimed stages, at 60% CPU pressure and without a failure, although other work shared the machine. The whole run took 51 minutes |
| The simulation has as many threads as workers | It bounds the seven builds, but saves little: the package takes 98 s and 358 CPU-seconds. A seed takes 0.20 CPU-seconds with 12 threads, and 0.11 with one worker on one thread |
| `.ci/run` compiles the tools, both build modes and the earlier releases while it installs packages | Not measured, because it needs a machine without those packages |
| Five tests with a 2 s limit moved to `timed-packages` | None; the stage adds some seconds |

Each figure is one run.

**Rejected.**
- One semaphore for the tests of all packages. A test that holds it while its subtests wait for `-parallel`, or that calls `t.Parallel` later, can deadlock the package.
- One controller or one host in the scripts' clusters. That would save about a fifth of their CPU time, but no script would exercise Raft or streams between agents.
- Work beside the timed stages or the race detector's, whose tests would get less CPU time. These stages alone take 23 minutes, so 15 needs more machines or shorter fault scenarios.
- A higher `GOGC` in the simulation: 5.2 CPU-seconds instead of 4.7.

## The race stage runs one test for every 4 cores

With 17 tests at once on 32 cores, two of four runs failed in their first seconds: the test process sent nothing for 1.5 s inside the fence's installation, whose transaction has that idle timeout. No race was reported.
A 12 MiB cache in each router had caused pauses of 218 ms under the detector, and is now allocated at its first use, but one of those failures came after that change.
The two other runs, which I stopped after 14 and 75 s, had pauses of at most 0.3 s, and the machine showed 21% steal. So the stall's cause is not established; first writes to the detector's shadow memory are my guess.
With 6 tests at once the stage passed on a busy machine. No test or timeout was changed.
