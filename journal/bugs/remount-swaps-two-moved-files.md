# `remount-swaps-two-moved-files`

**Found by** a model that studied the known wrong answers, from a suspicion.

**Showed.** A server has no times of birth, and numbers its files anew at each mount. The job swaps two inputs of one length and time after its checkpoint, and its launcher is killed. After a remount each has the other's number, so `resume` takes them to be where they were. The status is 0.

**Cause.** restore/survey.rs took an inode's number for proof wherever there was no time of birth.

**Fix.** For a new launcher, a number alone identifies no file that the job has moved. Its length and time do, if no other has them. Otherwise the job halts.

**Cost.** That halt, with no remount too. Put each file back, and give `resume --keep-new-files`.

**Test.** `tests/bugs/cases/remount-swaps-two-moved-files`.
