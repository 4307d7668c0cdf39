# Two types had the name `SourceFile`

Found while fixing `put`. After the command line's class gained members, North's servers crashed in an unoptimized build.

**Cause.** The command line and replication each defined `paldera::SourceFile`, so the linker merged their implicit members. Optimized builds had inlined them. The hang was first blamed on the machine's load.

**Fix.** The command line's class is `LocalSourceFile`.

**Tests.** Every replication test, in an unoptimized build.
