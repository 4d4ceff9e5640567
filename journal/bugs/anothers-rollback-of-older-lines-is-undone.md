# `anothers-rollback-of-older-lines-is-undone`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Two jobs append to one file. The second's rollback takes out a line from before the first job's first, and so empties the file. The first is given again, and its checkpoint brings that line back. The second writes it again.

**Cause.** The file looked as if a script had begun it anew, or emptied it, and then it must come back.

**Fix.** That rollback has set this job's lines aside. The name of such a copy now ends in a hash of the file's name and one of the job's id. A job halts if another's is newer than its checkpoint, and the file lacks what the checkpoint has (`restore/revival.rs`). That covers a file that was given with `>>`, or removed. It cannot work once the copy has been taken away.

**Cost.** That halt. `resume --keep-new-files` goes on with the checkpoint's copy.

**Test.** `tests/bugs/cases/anothers-rollback-of-older-lines-is-undone`.
