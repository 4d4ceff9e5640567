//! Waking late a thread that collects results: see [`tessellate_policy::collector`].

use tessellate_figures::Doing;
use tessellate_policy::placement::TICK;
use tessellate_types::Addr;

use super::Guest;
use crate::mailbox::Patience;

/// The thread has been woken, and not for a mutex.
pub(super) fn stay_behind(guest: &mut Guest) {
    let Guest { link, services, mailbox, collector: Some(collector), .. } = guest else { return };
    let Some(end) = collector.on_woken(services.placer.progress(), link.now()) else { return };
    let _shown = mailbox.status.show(Doing::Threads, Addr::NULL);
    while link.now() < end
        && mailbox.sleep(Patience::UntilWanted, Some(link.now() + TICK)).is_ok()
        && collector.on_tick(services.placer.progress(), link.now())
    {}
}
