# `two-appending-jobs-revive-each-others-lines`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** Two jobs append to one file, and both launchers are killed. The second's rollback takes its line out. The first is given again, and its checkpoint brings that line back. The second then writes it again.

**Cause.** Only `resume` refused a file whose front others had cut, and only if the job had appended since its checkpoint.

**Fix.** A checkpoint notes whether others have appended to the file. If so, any new launcher halts at a changed front (`refuse_reviving_lines`).

**Cost.** That halt. It also meets a script that begins such a log anew, which looks the same. `resume --keep-new-files` goes on with the checkpoint's copy.

**Test.** `tests/bugs/cases/two-appending-jobs-revive-each-others-lines`.
