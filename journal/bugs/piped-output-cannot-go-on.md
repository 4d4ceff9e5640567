# The same command could not give a new reader the start of the output

Bytes that had gone down the pipe were forgotten, so the command was refused. Now they move to a copy in the undo directory (`streams/archive.rs`), which is synced
before a checkpoint that lacks them. The same command gives a pipe that it has not met before all of it, and goes on from the checkpoint.
See [the journal](../operating/stops-in-scripts-and-pipelines.md).
