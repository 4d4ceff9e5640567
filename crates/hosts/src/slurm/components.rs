//! The parts of a heterogeneous job, as in `sbatch -N1 --mem=1T : -N8`. An ordinary job has one.

use std::env;

use crate::hostlist;

/// Its number, if there are several.
pub struct Component(Option<usize>);

pub fn all() -> Vec<Component> {
    match env::var("SLURM_HET_SIZE").ok().and_then(|it| it.parse::<u8>().ok()) {
        Some(count @ 2..) => (0..count.into()).map(Some).map(Component).collect(),
        _ => vec![Component(None)],
    }
}

/// The names of each one's.
pub fn nodes() -> Vec<Vec<String>> {
    all().iter().map(Component::nodes).collect()
}

/// What `srun` needs to be told to reach that node.
pub fn option_for(node: &String) -> Option<String> {
    let number = all().into_iter().find(|it| it.nodes().contains(node))?.0?;
    Some(format!("--het-group={number}"))
}

impl Component {
    pub fn variable(&self, name: &str) -> Option<String> {
        match self.0 {
            Some(number) if name.starts_with("SLURM_JOB_") || name.starts_with("SLURM_MEM_") => {
                env::var(format!("{name}_HET_GROUP_{number}")).ok()
            }
            _ => env::var(name).ok(),
        }
    }

    fn nodes(&self) -> Vec<String> {
        self.variable("SLURM_JOB_NODELIST").and_then(|it| hostlist::expand(&it)).unwrap_or_default()
    }
}
