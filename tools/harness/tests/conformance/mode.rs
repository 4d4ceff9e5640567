//! The clusters that every guest runs on.

use crate::guest::Guest;

#[derive(Clone, Copy)]
pub enum Mode {
    OneNode,
    Spread,
    /// Spread, with threads always moving and pages always being evicted.
    Churn,
}

impl Mode {
    pub const ALL: [Self; 3] = [Self::OneNode, Self::Spread, Self::Churn];

    pub fn name(self) -> &'static str {
        match self {
            Self::OneNode => "one-node",
            Self::Spread => "spread",
            Self::Churn => "churn",
        }
    }

    pub fn options(self, guest: &Guest) -> Vec<&str> {
        let spread = ["--nodes", "4", "--placement", "spread"];
        let churn = ["--migrate-every", "2ms", "--memory-per-node", &guest.memory];
        match self {
            Self::OneNode => vec!["--nodes", "1"],
            Self::Spread => spread.to_vec(),
            Self::Churn => [spread, churn].concat(),
        }
    }
}
