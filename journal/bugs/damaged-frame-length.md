# A damaged length stalled a connection for hours

**Showed.** One flipped bit made a frame seem 8 MB longer. The job stood still while later frames trickled in to make it up.

**Cause.** A length is checked only with its whole frame, and any bytes that arrive count as a sign of life.

**Fix.** If a frame has been unfinished for 3 s, and at that pace would need 12 s more, the connection is made again. The time doubles with
each such doubt, so a sound frame gets through the slowest link.

**Test.** `tests/bugs/cases/damaged-frame-length`. That can pass without the fix, if the trickle is fast enough.
`a_frame_that_only_trickles_in_is_sent_again_ever_less_often`, in `crates/net`, is surer.

**Cost.** On a very slow link, part of a large frame may be sent more than once.
