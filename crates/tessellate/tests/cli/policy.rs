//! Demands on how well a policy does, and on how long a whole job takes to do something. They hold
//! only on a quiet host, so only `scripts/campaign-policy` makes them.

use std::fmt::Debug;
use std::time::Instant;

pub fn is_checked() -> bool {
    std::env::var_os("CHECK_POLICY").is_some()
}

#[track_caller]
pub fn expect(is_met: bool, figures: impl Debug) {
    assert!(is_met || !is_checked(), "{figures:?}");
}

#[track_caller]
pub fn expect_within(seconds: u64, since: Instant) {
    let took = since.elapsed();
    expect(took.as_secs() < seconds, took);
}

/// The switch that has pages split whatever the evidence, unless the evidence is what is checked.
pub fn forced_splits() -> &'static str {
    if is_checked() { "" } else { "--split-at-random" }
}
