//! Demands on how well a policy does. They hold on a quiet host with today's tuning, and a policy may
//! be wrong without breaking a promise, so only `scripts/campaign-policy` makes them.

use std::fmt::Debug;

pub fn is_checked() -> bool {
    std::env::var_os("CHECK_POLICY").is_some()
}

#[track_caller]
pub fn expect(is_met: bool, figures: impl Debug) {
    assert!(is_met || !is_checked(), "{figures:?}");
}

/// The switch that has pages split whatever the evidence, unless the evidence is what is checked.
pub fn forced_splits() -> &'static str {
    if is_checked() { "" } else { "--split-at-random" }
}
