# What was kept of a refused submission

**Problem.** A submission with about 10,000 lines of fixes had been refused, because [two tests failed by chance](intermittent-test-failures.md#four-refused-submissions) for bugs that 0.6.0 has too. It also had features, and two rules that later analysis had replaced.

| Option | Judgement |
|---|---|
| Start again from 0.6.0 | The exact last close, the lease, the history gate and the scheduling of reads would have been written again, with new bugs, and without their measurements |
| Keep all of it | Format 7 would have stored a lock service for good, and the rule for links lost data in 9 of 50 cases |
| Keep it as one commit, `b28c261a`, then remove and replace parts, and test the rest independently | Chosen |

| Part | Outcome |
|---|---|
| Site-wide locks, `-o export`, `--preserve`, `admin attach-replica` | Removed as features |
| A GFNI encoder | Removed: it saved 4% of the CPU time on one processor, and no ingest rate |
| Links that are unresolvable for writers | [Replaced by opaque links](s3-links-and-directories.md) |
| North adopts its ancestors' modes | [Replaced by a wait](permissions-ahead-of-events.md) |
| `put` reads a file without a writer once | Kept: twice the rate |

Passing its own tests did not make that code right. Independent tests found five bugs in it that 0.6.0 lacks, two of them outages, and then bugs in most groups of new fixes. Those tests took less time than the fixes, so each group should get one, and each repair another.

## The compiler cache

`base_dir` and `hash_dir = false` alone gave no hit at another path: CMake's precompiled header records the build directory, and ccache hashes that header. One whose inputs are all system headers is reused, also after its first checkout is deleted. A clone of a built commit then compiles nothing.
