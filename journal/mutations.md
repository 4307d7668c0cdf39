# Seeded bugs as patches

## Problem

Seventeen deliberate defects stood in the production sources behind `is_bug_enabled()`, at 24 places in the chunk store and the shard log. They made the protocol harder to read than the protocol is, and every new safeguard would have added more.

## Options

| Option | Cost for one defect | Judgement |
|---|---|---|
| Keep the switches | No build | The defects ship, and hide the real control flow |
| A copy of the checkout, built with the patch | A second full build (45 min of CPU) unless the compiler cache is shared between directories | Not built |
| Patch the checkout, rebuild, revert | Two incremental builds, one patch at a time | An interrupted run leaves a defect in the checkout. Not built |
| Compile the patched files elsewhere, and link their objects before the libraries | About 26 s of CPU, most of it the simulator's seeds for two of the 17 | Chosen: patches run side by side |

The linker takes a member of a static library only for an undefined symbol, so the patched object replaces the original without any change to the library. Ninja's dependency log says which objects include a patched header.

The price is that a patch can stop applying when the code near it changes. One line of context keeps that rare.

## How soon random seeds found each defect

Measured with the switches, for consecutive seeds from 1 on 8 cores and at most 120 s each. This is why the shard log's patches name scripted tests.

| Bug | First failing seed | Time to stop |
|---|---|---|
| `skipped-sync` | 1 | 7 s |
| `early-acknowledgement` | 2 | 5 s |
| `chain-is-written-without-cas` | 4 | 9 s |
| `append-creates-chunk` | 6 | 89 s |
| `tail-is-read-before-fence` | 6 | 8 s |
| `shortest-tail` | 7 | 10 s |
| `chain-is-published-before-copy` | 26 | 46 s |
| `takeover-uses-cached-chain` | 55 | 33 s |
| `restarted-chunk-is-trusted` | 91 | 45 s |
| `majority-commits` | 148 | 83 s |
| `restarted-chunk-stays-open`, `fence-is-only-durable`, `tail-is-applied-before-publication`, `segment-is-closed-in-place`, `majority-passes-read-check`, `follower-uses-old-chain` | None among 261 to 297 seeds | |

Only the scripted tests catch the last six, and `revision-is-not-checked`, which needs etcd to lose a change.
