# `rerun-ignores-a-tighter-umask`

**Found by** a model that wrote none of the code, testing unexplained failures and caveats.

**Showed.** A job is stopped before it has made its result. Its user sets `umask 077`, and gives the same command. The result is then made with mode 644, where natively it is 600. The status is 0, with no warning.

**Cause.** crates/origin/src/files/saved/rebuild.rs:127 restores the first launcher's umask, and nothing compares it with the new one's. Read, and the outcome fits.

**Fix.** The recipe has the first umask, and a repeated command with another is refused.

**Test.** `tests/bugs/cases/rerun-ignores-a-tighter-umask`.
