# A second rollback cut off the warning of lines set aside

**Showed.** `pipeline.sh >log 2>&1`. A rollback moves another step's line out of the log, and says so there. A second one, with no checkpoint between, cuts that warning off.

**Cause.** Our own messages go back with the log (`Tail::past_messages`), and nothing gives this one again. b3363f6 does not say it either.

**Fix.** The launcher keeps such warnings by the cut that it went back to, and gives them again at each return there. A new launcher does not know its predecessor's, but the file set aside lies beside the log.

**Test.** `tests/bugs/cases/second-rollback-cuts-set-aside-warning`.
