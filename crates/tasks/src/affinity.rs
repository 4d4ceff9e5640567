//! The cores that threads have been confined to. They live here because any thread may set any other's.

use tessellate_linux::calls::{Caller, Errand};
use tessellate_types::Tid;

use crate::table::{Notice, Process, Table};

impl Table {
    /// `target` is an id that the guest knows, or zero. Real processes are left alone.
    pub fn swap_affinity(&mut self, caller: Caller, target: Tid, new: Option<Vec<u8>>) -> Vec<u8> {
        let Some((id, thread)) = self.find_target(caller, target) else { return Vec::new() };
        let process = self.process(id);
        let may_be_remembered = process.affinities.contains_key(&thread);
        let mask = process.affinities.entry(thread).or_default();
        let Some(new) = new.filter(|new| new != mask) else { return mask.clone() };
        let old = std::mem::replace(mask, new);
        if may_be_remembered && thread != caller.thread {
            // Any other errand makes it forget too.
            process.errands.entry(thread).or_insert(Errand::ForgetAffinity);
            self.outbox.push(Notice::Poke(thread));
        }
        old
    }

    /// Whether the target can no longer go by an old mask.
    pub fn knows_affinity(&self, caller: Caller, target: Tid) -> bool {
        self.find_target(caller, target).is_none_or(|(id, thread)| {
            let Process { errands, stopped_threads, .. } = &self.processes[&id];
            thread == caller.thread
                || !errands.contains_key(&thread)
                || stopped_threads.contains(&thread)
                || self.is_away(id, thread)
        })
    }

    fn find_target(&self, caller: Caller, target: Tid) -> Option<(Tid, Tid)> {
        let own = (target == Tid(0)).then_some((caller.process, caller.thread));
        let find = |(&id, it): (&Tid, &Process)| Some((id, it.find_thread(id, target)?));
        own.or_else(|| self.processes.iter().find_map(find))
    }
}
