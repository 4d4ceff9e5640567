# A variable that was set only once went unnoticed

**Showed.** With piped output, `tessellate run -- job` went on from the checkpoint of `KMER=31 tessellate run -- job`, and got its result.

**Cause.** Only variables that both commands had were compared.

**Fix.** One that has been set or unset counts as changed.

**Test.** `tests/bugs/cases/piped-loop-over-an-unset-variable-shares-one-job`.

**Cost.** One more reason to refuse the same command. `tessellate resume` goes on.
