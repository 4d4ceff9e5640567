//! The clusters that programs are tested on.

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Mode {
    OneNode,
    /// Several nodes, with the default placement.
    Auto,
    Spread,
    /// Spread, with threads always moving and pages always being evicted.
    Churn,
}

impl Mode {
    pub const ALL: [Self; 4] = [Self::OneNode, Self::Auto, Self::Spread, Self::Churn];

    pub fn name(self) -> &'static str {
        match self {
            Self::OneNode => "one-node",
            Self::Auto => "auto",
            Self::Spread => "spread",
            Self::Churn => "churn",
        }
    }

    /// The options of `tessellate run`. Only `Churn` limits a node's memory, to `tight_budget`.
    pub fn options(self, tight_budget: &str) -> Vec<&str> {
        let spread = ["--nodes", "4", "--placement", "spread"];
        let churn = ["--migrate-every", "2ms", "--memory-per-node", tight_budget];
        match self {
            Self::OneNode => vec!["--nodes", "1"],
            // With so few cores, a guest's threads queue for them, and may be spread.
            Self::Auto => vec!["--nodes", "4", "--cores-per-node", "2"],
            Self::Spread => spread.to_vec(),
            Self::Churn => [spread, churn].concat(),
        }
    }
}
