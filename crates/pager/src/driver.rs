//! The protocol's [`Host`] for one step: it passes each wish to the machine or to policy.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tessellate_protocol::coherence::{
    Action, Goal, Host, Message, NoRoom, Revocation, Shard, Shootdown,
};
use tessellate_types::{Access, Addr, Extent, JobTime, NodeId, Page, PageSet};

use crate::{Actions, Context, Event, Machine, Policy};

/// For each split page that has a shadow, how many of its parts are here, and one for its marker.
pub(crate) type Shadows = BTreeMap<Page, u32>;

pub struct Driver<'a, M: Machine, P> {
    pub machine: &'a mut M,
    me: NodeId,
    now: JobTime,
    actions: &'a mut Actions<M::Content>,
    policy: &'a mut P,
    shadows: &'a mut Shadows,
    last_taken: Option<(Extent, PageSet)>,
    /// What is to be finished within the step.
    shootdowns: SmallVec<[Shootdown; 2]>,
    to_self: SmallVec<[Message<M::Content>; 2]>,
}

impl<'a, M: Machine, P: Policy<M>> Driver<'a, M, P> {
    pub(crate) fn new(
        me: NodeId,
        cx: &'a mut Context<M>,
        policy: &'a mut P,
        shadows: &'a mut Shadows,
    ) -> Self {
        Driver {
            machine: &mut cx.machine,
            me,
            now: cx.now,
            actions: cx.actions,
            policy,
            shadows,
            last_taken: None,
            shootdowns: SmallVec::new(),
            to_self: SmallVec::new(),
        }
    }

    /// Does all that is prompt, and all that follows from it.
    pub(crate) fn finish(&mut self, protocol: &mut Shard<M::Content>) {
        loop {
            if !self.shootdowns.is_empty() {
                let shootdown = self.shootdowns.remove(0);
                self.machine.shoot_down(shootdown);
                self.complete(protocol, shootdown);
            } else if !self.to_self.is_empty() {
                let (from, message) = (self.me, self.to_self.remove(0));
                protocol.receive(self, from, message);
            } else {
                return;
            }
        }
    }

    pub(crate) fn complete(&mut self, protocol: &mut Shard<M::Content>, done: Shootdown) {
        self.after_shootdown(done);
        protocol.on_shootdown(self, done);
    }

    fn before_shootdown(&mut self, Shootdown { extent, pages, revocation }: Shootdown) {
        // A page that is protected and then dropped was taken once.
        if self.last_taken != Some((extent, pages)) {
            self.observe(Event::Taken(extent, pages));
        }
        if revocation == Revocation::Drop && !extent.is_parts() {
            self.observe(Event::Leaving(extent, pages));
        }
    }

    fn after_shootdown(&mut self, Shootdown { extent, pages, revocation }: Shootdown) {
        self.last_taken = Some((extent, pages));
        if let Some(page) = extent.split_page().filter(|_| revocation == Revocation::Drop) {
            self.leave_shadow(page, pages.count());
        }
    }

    fn enter_shadow(&mut self, page: Page, count: u32) {
        let users = self.shadows.entry(page).or_default();
        *users += count;
        if *users == count {
            self.set_shadow(page, true);
        }
    }

    fn leave_shadow(&mut self, page: Page, count: u32) {
        let users = self.shadows.get_mut(&page).expect("it has a shadow");
        *users -= count;
        if *users == 0 {
            self.shadows.remove(&page);
            self.set_shadow(page, false);
        }
    }

    fn set_shadow(&mut self, page: Page, exists: bool) {
        self.machine.set_shadow(page, exists);
        self.observe(Event::Shadow(page, exists));
    }

    fn observe(&mut self, event: Event) {
        self.policy.observe(self.machine, self.now, event);
    }
}

impl<M: Machine, P: Policy<M>> Host for Driver<'_, M, P> {
    type Content = M::Content;

    const PARTS: &'static [PageSet] = M::PARTS;

    fn act(&mut self, action: Action<M::Content>) {
        let is_local = match &action {
            Action::Send(to, message) => {
                self.machine.on_send(*to, message);
                *to == self.me
            }
            Action::Shootdown(shootdown) => {
                self.before_shootdown(*shootdown);
                true
            }
            _ => false,
        };
        let is_prompt = is_local && self.machine.is_prompt(&action);
        match action {
            Action::Send(_, message) if is_prompt => self.to_self.push(message),
            Action::Shootdown(shootdown) if is_prompt => self.shootdowns.push(shootdown),
            action => self.actions.push(action),
        }
    }

    fn reserve(&mut self, least: u32, most: u32) -> Result<u32, NoRoom> {
        self.machine.reserve(least, most)
    }

    fn unreserve(&mut self, frames: u32) {
        self.machine.unreserve(frames);
    }

    fn install(&mut self, extent: Extent, pages: PageSet, content: &M::Content, access: Access) {
        if let Some(page) = extent.split_page() {
            self.enter_shadow(page, pages.count());
        }
        self.machine.install(extent, pages, content, access);
        if extent.is_parts() {
            self.machine.allow(extent, self.policy.expose(extent, pages, access), access);
        }
        if access == Access::Write {
            self.observe(Event::Writable(extent, pages));
        }
    }

    fn shoot_down(&mut self, shootdown: Shootdown) {
        self.before_shootdown(shootdown);
        self.machine.shoot_down(shootdown);
        self.after_shootdown(shootdown);
    }

    fn unprotect(&mut self, extent: Extent, pages: PageSet) {
        self.machine.unprotect(extent, pages);
        self.observe(Event::Writable(extent, pages));
    }

    fn copy(&mut self, extent: Extent, pages: PageSet) -> M::Content {
        self.machine.copy(extent, pages)
    }

    fn load(&mut self, word: Addr) -> u32 {
        self.machine.load(word)
    }

    fn word_in(content: &M::Content, word: Addr) -> u32 {
        M::word_in(content, word)
    }

    fn note_kept(&mut self, extent: Extent, pages: PageSet, are_kept: bool) {
        self.machine.note_kept(extent, pages, are_kept);
    }

    fn mark_split(&mut self, extent: Extent, pages: PageSet, is_marked: bool) {
        self.machine.mark_split(extent, pages, is_marked);
        for page in pages.slots().map(|slot| extent.page(slot)) {
            if is_marked {
                self.enter_shadow(page, 1);
                self.observe(Event::FoundSplit(page));
            } else {
                self.leave_shadow(page, 1);
            }
        }
    }

    fn parts_from_page(page: &M::Content, parts: Extent) -> M::Content {
        M::parts_from_page(page, parts)
    }

    fn page_from_parts(page: Page, parts: Vec<M::Content>) -> M::Content {
        M::page_from_parts(page, parts)
    }

    fn preserve(&mut self, extent: Extent, pages: PageSet) {
        self.machine.preserve(extent, pages);
    }

    fn anonymous(&self, extent: Extent) -> PageSet {
        self.machine.anonymous(extent)
    }

    fn doubts_copies(&self) -> bool {
        self.machine.doubts_copies()
    }

    fn withhold(&mut self, extent: Extent, wanted: PageSet, _: Goal) -> PageSet {
        self.policy.withhold(self.machine, self.now, extent, wanted)
    }

    fn hold(&mut self, extent: Extent, needed: PageSet, _: Goal) -> Duration {
        self.policy.hold(self.machine, self.now, extent, needed)
    }
}
