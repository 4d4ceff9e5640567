//! Threads that the program has pinned to one core must never run at once. On one node they are given
//! one real core. On two they cannot both hold a page that either stores to.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use antidote::Mutex;

use super::Task;

/// By the program's numbers for its cores.
#[derive(Default)]
pub struct Confinements(Mutex<BTreeMap<u32, Group>>);

#[derive(Default)]
struct Group {
    tasks: Vec<Arc<Task>>,
    /// A thread that is alone needs none.
    real_core: Option<usize>,
}

impl Confinements {
    /// `allowed` are the node's real cores.
    pub fn join(&self, task: &Arc<Task>, core: u32, allowed: &[usize]) -> io::Result<()> {
        let mut groups = self.0.lock();
        let users = |real| groups.values().filter(|it| it.real_core == Some(real)).count();
        let least_used = allowed.iter().copied().min_by_key(|&real| users(real));
        let group = groups.entry(core).or_default();
        group.tasks.push(task.clone());
        let newcomers = match group.tasks.len() {
            1 => return Ok(()),
            2 => &group.tasks[..],
            count => &group.tasks[count - 1..],
        };
        group.real_core = group.real_core.or(least_used);
        newcomers.iter().try_for_each(|task| task.confine(group.real_core, allowed))
    }

    pub fn leave(&self, task: &Arc<Task>, core: u32, allowed: &[usize]) -> io::Result<()> {
        let mut groups = self.0.lock();
        let group = groups.get_mut(&core).expect("it had joined");
        group.tasks.retain(|it| it != task);
        task.confine(None, allowed)?;
        match &group.tasks[..] {
            [] => _ = groups.remove(&core),
            [last] => {
                group.real_core = None;
                last.confine(None, allowed)?;
            }
            _ => {}
        }
        Ok(())
    }
}
