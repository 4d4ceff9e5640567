# The slow link's tests mixed two clocks

**Found by** the gate, in which `half_the_round_trip_lies_between_machines_and_the_launcher_is_on_the_first` failed once.

**Cause.** By reading: a trip began by the host's clock, and ended by the receiver's job clock. That starts from a reading taken before its mesh is made, so it lags a little. A trip could then seem shorter than the link allows.

**Fix.** Both ends use the host's clock. The bounds are unchanged.
