# `read-only-store-cannot-be-read`

**Found by** a model that wrote none of the code, testing leads in pipelines and commands.

**Showed.** A job on four nodes is stopped. One node is lost, and its partner's disk turns read-only, as ext4 does after an error. That disk still has a sound copy, its daemon runs, and two other disks are well. `resume` waits, and then says that "there is no sound copy". It takes two faults, and nothing is destroyed.

**Cause.** Even a listing takes the store's lock, whose file is opened to append (crates/store/src/disk/job.rs:161). So the store is left out for reading too. Read; the warning fits.

**Fix.** A store on a read-only file system is listed without its lock. It then gives its copies, and is left out when it is tried or marked.

**Test.** `tests/bugs/cases/read-only-store-cannot-be-read`.
