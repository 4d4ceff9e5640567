# `new-output-deleted-during-a-stop-does-not-come-back`

**Found by** a model that was fixing `stop-beside-a-shipper-loses-its-work`, by reading.

**Showed.** A job makes an output after its last checkpoint. It is told to stop, and an engine deletes the output. The same command then ends with status 0, and the output has only its last line.

**Cause.** A name that the job had touched since the last cut was never counted as lost.

**Fix.** A written file that has lost its last name, and not by the job's doing, is counted. So the stop takes no checkpoint. A closed file is excepted if the checkpoint before had already found files taken from its directory, as by a shipper: there an engine's deletion still goes unseen.

**Cost.** Such a stop loses the work since the last checkpoint.

**Test.** `tests/bugs/cases/new-output-deleted-during-a-stop-does-not-come-back`.
