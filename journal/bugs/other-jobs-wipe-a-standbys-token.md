# `other-jobs-wipe-a-standbys-token`

**Found by** a model that tested the standby, etcd and the promises, and wrote none of them.

**Showed.** a long job's working directory is on another shared file system than its --job-dir. Short jobs are run in that working directory meanwhile. Each has one chance in 16 of overwriting the long job's token, and then removing it. When the launcher's machine is lost, every node declines. Nothing warns of it.

**Cause.** `Tokens::leave_in` (crates/hostfs/src/world/token.rs:28) sets one of 16 names, by chance, without XATTR_CREATE, and nobody looks at it again. Confirmed by listing the attributes.

**Fix.** A launcher takes a free name. It takes another's only if all 16 are in use, and then leaves that one free for the next.

**Test.** `tests/bugs/cases/other-jobs-wipe-a-standbys-token`.
