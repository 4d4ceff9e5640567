# A child's input was taken for its output

**Showed.** A child ran `tee copy <in` or `cp -t kept in`. The file was corrected before the next checkpoint, and after a stop the same command gave the old answer.

**Cause.** Every word after `tee`, and the last after `cp`, was taken to be written.

**Fix.** Options and redirections are not operands. With `-t`, or with one operand, `cp`, `ln` and `mv` name no target.

**Test.** `tests/bugs/cases/rerun-takes-childs-input-for-its-output`.
