# `rerun-ignores-an-input-read-through-a-removed-link`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** The program stages its input by a hard link, reads that, and removes the link. After a stop the input gets other bytes and another length. The same command gives 0 and the old sample's answer. With a symbolic link, or if the link stays, it is refused.

**Cause.** The input is known only by the name that was opened. That goes into `used_up` (crates/identity/src/lib.rs:222), and a used-up name that is absent passes (check.rs:109). The source of the `link` is never held to its bytes. Only read.

**Fix.** The job's inputs note under which name it first found each file that it links or moves (`crates/identity/src/sources.rs`). An input that loses its later name is held under its first.

**Test.** `tests/bugs/cases/rerun-ignores-an-input-read-through-a-removed-link`.
