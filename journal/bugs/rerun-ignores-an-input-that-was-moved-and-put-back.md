# `rerun-ignores-an-input-that-was-moved-and-put-back`

**Found by** a model that tested workflow engines and repeated commands, and wrote none of that code.

**Showed.** The program claims its input by a rename, reads it, and renames it back. After a stop the input gets other bytes. The same command gives 0 and the old sample's answer. So it does if the directory was renamed instead.

**Cause.** An input's entry does not follow a rename. It is taken for used up (crates/identity/src/lib.rs:199, 222). Only read.

**Fix.** The job's inputs note under which name it first found each file that it links or moves (`crates/identity/src/sources.rs`). An input that loses its later name is held under its first. One that was read, moved away and put back is compared too.

**Test.** `tests/bugs/cases/rerun-ignores-an-input-that-was-moved-and-put-back`.
