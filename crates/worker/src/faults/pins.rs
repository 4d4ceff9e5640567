//! Getting pages to this node and keeping them here.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, FileReply, Reply};
use tessellate_linux::files::{mapped_bytes, read_mapped};
use tessellate_policy::contention::Streak;
use tessellate_protocol::coherence::{Goal, Need, NoRoom, Outcome, PinSet};
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Access, Addr, Backing, Extent, FileId, Page, PageSet, Prot, Region};

use super::Parts;
use super::miss::{Miss, Refusal};
use crate::link::Link;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::mappings::MappingClient;
use crate::memory::{Memory, ROOM_RETRY};
use crate::messages::{Content, unpack};
use crate::origin::OriginClient;
use crate::placement::Meter;
use crate::prefetch::may_fill_ahead;
use crate::splitter::Splitter;
use crate::stats::Stats;

const LONGEST_ROOM_RETRY: Duration = Duration::from_millis(20);

/// Pages that stay on this node until this is dropped. See [`PinSet`] for what its thread may not do.
pub struct Pins {
    memory: &'static Memory,
    set: PinSet,
    /// Whether any of them had to be filled or, if they are parts, have been joined.
    pub were_unpopulated: bool,
    /// How long they took to come from other nodes.
    pub waited: Duration,
    /// Whether any of them keeps coming back.
    pub are_fought: bool,
}

impl Pins {
    /// The thread is about to run with these pages, so their minimum residence begins.
    pub fn resume(mut self, pages: &[(Page, Access)]) {
        self.release(pages);
    }

    fn release(&mut self, used: &[(Page, Access)]) {
        let memory = self.memory;
        while let Some((extent, ticket)) = self.set.pop() {
            memory.with_actions(|actions| {
                let mut shard = memory.shard(extent);
                for &(page, access) in used.iter().filter(|(page, _)| page.extent() == extent) {
                    shard.contention().on_resume(page, access, memory.now());
                }
                shard.release(actions, extent, ticket, !used.is_empty());
            });
        }
    }
}

impl Drop for Pins {
    fn drop(&mut self) {
        self.release(&[]);
    }
}

/// Why one attempt to pin pages failed.
enum Setback {
    NoRoom,
    /// A page's mapping was revoked meanwhile.
    Remapped,
    Final(Miss),
}

/// Gets pages for one thread.
pub struct Pinner {
    link: &'static Link,
    memory: &'static Memory,
    stats: &'static Stats,
    splitter: &'static Splitter,
    meter: Option<&'static Meter>,
    mailbox: Rc<Mailbox>,
    mappings: MappingClient,
    origin: OriginClient,
    /// Names the thread to the origin.
    caller: Caller,
    streak: Streak,
    pub(super) last_fault: Addr,
    /// Whether the fault being served is part of a loop that only waits for another node's store.
    pub(super) is_spinning: bool,
    /// Whether it is for parts, and the thread would simply miss them again if they had gone.
    pub(super) shares_pins: bool,
    /// Those that were direct when the thread last used them.
    pub(super) direct_files: BTreeSet<FileId>,
}

impl Pinner {
    pub(super) fn new(parts: &Parts, mailbox: Rc<Mailbox>, caller: Caller) -> Pinner {
        let Parts { link, memory, stats, splitter, meter, .. } = *parts;
        Pinner {
            link,
            memory,
            stats,
            splitter,
            meter,
            mappings: MappingClient::new(parts.mappings, mailbox.clone()),
            origin: OriginClient::new(parts.origin, mailbox.clone()),
            mailbox,
            caller,
            streak: Streak::default(),
            last_fault: Addr::NULL,
            is_spinning: false,
            shares_pins: false,
            direct_files: BTreeSet::new(),
        }
    }

    pub(super) fn call(&mut self, call: Call, patience: Patience) -> Result<Reply, Interrupted> {
        match patience {
            Patience::UntilDone => Ok(self.origin.call(self.caller, call)),
            _ => self.origin.call_with(self.caller, call, patience),
        }
    }

    pub fn region_allowing(
        &self,
        addr: Addr,
        access: Access,
        fetch: bool,
    ) -> Result<Region, Refusal> {
        let allows = |region: &Region| {
            region.mapping.prot.allows(access) && (!fetch || region.mapping.prot.covers(Prot::EXEC))
        };
        // Cached rights may be out of date only by being too few.
        if let Some(region) = self.memory.cached_mappings.region(addr).filter(allows) {
            return Ok(region);
        }
        Some(self.mappings.ask_rights(addr).ok_or(Refusal::Unmapped)?)
            .filter(allows)
            .ok_or(Refusal::Forbidden)
    }

    /// Pins all the pages at once, with their content. `needs` is in ascending order of extent.
    pub fn pin_filled(&mut self, needs: &[Need], patience: Patience) -> Result<Pins, Miss> {
        self.pin(needs, patience, true, &|| ())
    }

    /// The same, and calls `meanwhile` if it has to wait, once the request has gone.
    pub fn pin_filled_while(
        &mut self,
        needs: &[Need],
        patience: Patience,
        meanwhile: &dyn Fn(),
    ) -> Result<Pins, Miss> {
        self.pin(needs, patience, true, meanwhile)
    }

    /// The same, and joins those that are split.
    pub fn pin_whole(&mut self, needs: &[Need], patience: Patience) -> Result<Pins, Miss> {
        self.pin_joined(needs, patience, true)
    }

    /// The same, but pages that were never touched stay unpopulated.
    pub fn pin_whole_as_is(&mut self, need: Need) -> Result<Pins, Miss> {
        self.pin_joined(&[need], Patience::UntilDone, false)
    }

    fn pin_joined(
        &mut self,
        needs: &[Need],
        patience: Patience,
        fills: bool,
    ) -> Result<Pins, Miss> {
        loop {
            let pins = self.pin(needs, patience, fills, &|| ())?;
            let split =
                |it: &Need| pages(it.extent, it.pages & self.memory.holdings(it.extent).split);
            let Some(page) = needs.iter().flat_map(split).next() else { return Ok(pins) };
            drop(pins);
            self.splitter.join(&self.mailbox, page, patience)?;
        }
    }

    fn pin(
        &mut self,
        needs: &[Need],
        patience: Patience,
        fills: bool,
        meanwhile: &dyn Fn(),
    ) -> Result<Pins, Miss> {
        let mut first_refusal = None;
        loop {
            let (set, were_unpopulated, waited, are_fought) = Default::default();
            let mut pins = Pins { memory: self.memory, set, were_unpopulated, waited, are_fought };
            let attempt = needs.iter().try_for_each(|&need| {
                if self.acquire(need, &mut pins, patience, meanwhile)? && fills {
                    pins.were_unpopulated |= need.extent.is_parts() || self.fill_all(need)?;
                }
                Ok(())
            });
            let Err(setback) = attempt else { return Ok(pins) };
            drop(pins);
            match setback {
                Setback::NoRoom => {
                    // Hundreds of threads that kept asking would leave the evictor no core.
                    let _stalled = self.mailbox.status.stall();
                    let _shown = self.mailbox.status.show(Doing::Page, self.last_fault);
                    let pause =
                        (self.link.now().since(*first_refusal.get_or_insert(self.link.now())) / 2)
                            .clamp(ROOM_RETRY, LONGEST_ROOM_RETRY);
                    self.mailbox.sleep(patience, Some(self.link.now() + pause))?
                }
                Setback::Remapped => {
                    for page in needs.iter().flat_map(|need| pages(need.extent, need.pages)) {
                        self.region_allowing(page.addr().in_guest(), Access::Read, false)?;
                    }
                }
                Setback::Final(miss) => return Err(miss),
            }
        }
    }

    /// Returns whether any of the pages may be unpopulated.
    fn acquire(
        &mut self,
        need: Need,
        pins: &mut Pins,
        patience: Patience,
        meanwhile: &dyn Fn(),
    ) -> Result<bool, Setback> {
        let Pinner { link, memory, stats, .. } = *self;
        let (ticket, began) = (self.mailbox.ticket(), self.link.now());
        pins.set.add(need.extent, ticket);

        let access = if need.goal == Goal::Read { Access::Read } else { Access::Write };
        let is_fought = memory.with_actions(|actions| {
            let mut shard = memory.shard(need.extent);
            shard.heat_mut(need.extent).on_fault(need.pages, access, began);
            // The parts of one access come and go together, so one stands for all.
            let touched = self.last_fault.part();
            let counted = match need.extent.is_parts() {
                true if touched.extent() == need.extent && need.pages.contains(touched.slot()) => {
                    touched.as_set()
                }
                true => need.pages.take(1),
                false => need.pages,
            };
            for page in pages(need.extent, counted) {
                // Among many threads one always misses a counter at once, however seldom each uses
                // it. A longer residence would let only one node work, which a split is meant to end.
                let is_casual = page.is_part() && !shard.contention().has_hot_mutex(page);
                let wanted_since = self.streak.on_miss(page, began);
                let wanted_since = (!self.is_spinning && !is_casual).then_some(wanted_since);
                shard.contention().on_miss(page, wanted_since, began);
            }
            if self.shares_pins {
                shard.share_pin(ticket, need);
            }
            shard.step(actions, |shard, host| shard.acquire(host, ticket, need));
            shard.contention().hot_pages(need.extent).overlaps(need.pages)
        });

        let mail = match self.mailbox.take() {
            Some(mail) => mail,
            None => {
                let _stalled = self.mailbox.status.stall();
                let page = need.extent.page(need.pages.slots().next().unwrap_or(0));
                let doing = if is_fought { Doing::FoughtPage } else { Doing::Page };
                let _shown = self.mailbox.status.show(doing, self.exactly(page).in_guest());
                meanwhile();
                let mail = self
                    .mailbox
                    .wait_with(patience)
                    .map_err(|Interrupted| Setback::Final(Miss::Interrupted))?;
                let (thread, addr) = (self.caller.thread, self.exactly(page));
                trace::since(began, || Event::Miss { thread, addr, access, ticket: ticket.0 });
                let ended = link.now();
                self.streak.on_arrival(page, ended);
                stats.remote_fault(ended.since(began));
                stats.part_misses.add(need.extent.is_parts().into());
                pins.waited += ended.since(began);
                pins.are_fought |= is_fought;
                self.meter.iter().for_each(|meter| meter.on_fetch(need, began, ended));
                mail
            }
        };
        if need.extent.is_parts() {
            memory.shard(need.extent).allow_parts(need.extent, need.pages);
        }
        match unpack!(mail, Mail::Pages(outcome) => outcome) {
            Outcome::NoRoom => Err(Setback::NoRoom),
            outcome => unpack!(outcome, Outcome::Pinned { is_populated } => Ok(!is_populated)),
        }
    }

    /// Which byte of `page` is wanted, if that is known, so that a report can name a variable.
    fn exactly(&self, page: Page) -> Addr {
        if self.last_fault.page() == page { self.last_fault } else { page.addr() }
    }

    /// Returns whether any page was unpopulated.
    fn fill_all(&mut self, need: Need) -> Result<bool, Setback> {
        let mut any = false;
        for page in pages(need.extent, need.pages) {
            let unpopulated = self.memory.holdings(need.extent).unpopulated();
            if unpopulated.contains(page.slot()) {
                self.fill(page, need.want, unpopulated)?;
                any = true;
            }
        }
        Ok(any)
    }

    /// Gives a pinned, unpopulated page what its mapping says, and some of its neighbours too.
    fn fill(&mut self, page: Page, want: PageSet, unpopulated: PageSet) -> Result<(), Setback> {
        let (link, memory, extent) = (self.link, self.memory, page.extent());
        let region = memory.cached_mappings.region(page.addr()).ok_or(Setback::Remapped)?;

        // Clean pages can be evicted, and be read again once their file has changed.
        let mut is_worth_refilling = region.mapping.follows_file();
        let may_keep = may_keep_code(region, link.plan.memory_budget_bytes);

        let (region, want, content) = match region.mapping.backing {
            Backing::Zeroes => {
                let region = region.clip(extent.span());
                let want = if may_fill_ahead(memory, page) { want } else { PageSet::EMPTY };
                (region, want & extent.pages_in(region.span), Content::default())
            }
            // The origin is far away, so take the whole unpopulated run, if there is room for it.
            Backing::File { file, .. } => {
                let unpopulated = if memory.is_squeezed(extent, region) {
                    unpopulated & (want | page.as_set())
                } else {
                    unpopulated
                };
                let run = unpopulated
                    .runs()
                    .find(|run| run.contains(&page.slot()))
                    .expect("it is unpopulated");
                let region = region.clip(extent.span_of(run));
                let reply = self.origin.call(self.caller, read_mapped(region));
                if let Reply::File(FileReply::IsDirect(_)) = reply {
                    self.direct_files.insert(file);
                    return Err(Setback::Final(Miss::Direct));
                }
                is_worth_refilling &=
                    !(may_keep && matches!(reply, Reply::File(FileReply::Code(_))));
                // `SIGBUS` would end the program, and its checkpoints with it. A halt keeps them.
                let bytes = mapped_bytes(reply).unwrap_or_else(|errno| {
                    let error = std::io::Error::from_raw_os_error(errno.0);
                    link.fail(format!(
                        "cannot read the file mapped at {:#x}: {error}",
                        page.addr().0
                    ))
                });
                let content = Content::starting_at(region.span.start.page().slot(), bytes);
                if !content.stored().contains(page.slot()) {
                    return Err(Setback::Final(Refusal::BeyondFile.into()));
                }
                (region, content.stored(), content)
            }
        };

        // Or one mapping's content could turn up in the next one at these addresses.
        let filled = memory.step(extent, |shard, host| {
            memory.cached_mappings.while_mapped(region, || {
                if is_worth_refilling {
                    shard.expect_only_reads(host, extent, want);
                }
                shard.fill(host, extent, page.as_set(), want, &content)
            })
        });
        filled.ok_or(Setback::Remapped)?.map_err(|NoRoom| Setback::NoRoom)
    }
}

/// Code that has been read is kept like any memory, since nothing stops others from overwriting a
/// running program, as Linux would. That is unless it might fill the node.
fn may_keep_code(region: Region, budget_bytes: u64) -> bool {
    !region.mapping.copies_on_write() && region.span.len() <= budget_bytes / 4
}

fn pages(extent: Extent, set: PageSet) -> impl Iterator<Item = Page> {
    set.slots().map(move |slot| extent.page(slot))
}
