//! Doing what a [`Fault`] asks for, and waiting, until its pages are here and pinned.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_linux::calls::{Call, Caller, FileReply, Reply};
use tessellate_linux::files::{is_barred, mapped_bytes, read_mapped, read_past_bar};
use tessellate_pager::{Clues, Fault, Form, Next};
use tessellate_policy::contention::Streak;
use tessellate_protocol::coherence::{Need, NoRoom};
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Access, Addr, Backing, Extent, FileId, Page, PageSet, Prot, Region};

use super::Parts;
use super::miss::{Miss, Refusal};
use crate::link::Link;
use crate::mailbox::{Interrupt, Mail, Mailbox, Patience};
use crate::mappings::MappingClient;
use crate::memory::{Memory, ROOM_RETRY};
use crate::messages::{Content, unpack};
use crate::origin::OriginClient;
use crate::placement::{Legacies, Meter};
use crate::prefetch::may_fill_ahead;
use crate::splitter::Splitter;
use crate::stats::Stats;

const LONGEST_ROOM_RETRY: Duration = Duration::from_millis(20);

/// Pages that stay on this node until this is dropped. Until then, its thread must not wait for other
/// pages, for room, or for a change of mapping.
pub struct Pins {
    memory: &'static Memory,
    fault: Fault,
    /// How long they took to come from other nodes.
    pub waited: Duration,
    /// Whether any of them keeps coming back.
    pub are_fought: bool,
}

impl Pins {
    /// Whether any of them had to be filled or, if they are parts, have been joined.
    pub fn were_unpopulated(&self) -> bool {
        self.fault.were_unpopulated()
    }

    /// The thread is about to run with these pages, so their minimum residence begins.
    pub fn resume(mut self, pages: &[(Page, Access)]) {
        self.release(pages);
    }

    fn release(&mut self, used: &[(Page, Access)]) {
        while let Some(pin @ (extent, _)) = self.fault.pop_pin() {
            self.memory.enter(extent, |pager, cx| pager.release(cx, pin, used));
        }
    }
}

impl Drop for Pins {
    fn drop(&mut self) {
        self.release(&[]);
    }
}

/// How a thread waits for pages.
#[derive(Clone, Copy)]
pub struct Wait {
    pub patience: Patience,
    /// Whether its fault is part of a loop that only waits for another node's store.
    pub is_spinning: bool,
}

impl From<Patience> for Wait {
    fn from(patience: Patience) -> Wait {
        Wait { patience, is_spinning: false }
    }
}

/// Why one attempt to pin pages failed.
enum Setback {
    NoRoom,
    /// The page must be whole, and is not.
    Split(Page),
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
    legacies: &'static Legacies,
    mailbox: Rc<Mailbox>,
    mappings: MappingClient,
    origin: OriginClient,
    /// Names the thread to the origin.
    pub(super) caller: Caller,
    streak: Streak,
    /// Where the thread's own code last faulted.
    pub(super) last_fault: Addr,
    /// Those that were direct when the thread last used them.
    pub(super) direct_files: BTreeSet<FileId>,
    pub(super) bar: Bar,
}

/// What a thread does about a read that [`is_barred`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bar {
    Passed,
    /// The miss ends as if it were interrupted.
    Heeded,
    /// It has done so.
    Met,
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
            legacies: parts.legacies,
            mappings: MappingClient::new(parts.mappings, mailbox.clone()),
            origin: OriginClient::new(parts.origin, mailbox.clone()),
            bar: if mailbox.is_guests() { Bar::Passed } else { Bar::Heeded },
            mailbox,
            caller,
            streak: Streak::default(),
            last_fault: Addr::NULL,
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

    /// Pins all the pages at once. `needs` is in ascending order of extent.
    pub fn pin(&mut self, needs: &[Need], form: Form, patience: Patience) -> Result<Pins, Miss> {
        self.pin_while(needs, form, patience.into(), &|| ())
    }

    /// The same, and calls `meanwhile` if it has to wait, once the request has gone.
    pub fn pin_while(
        &mut self,
        needs: &[Need],
        form: Form,
        wait: Wait,
        meanwhile: &dyn Fn(),
    ) -> Result<Pins, Miss> {
        let mut first_refusal = None;
        loop {
            match self.attempt(Fault::new(needs, form), wait, meanwhile) {
                Ok(pins) => return Ok(pins),
                Err(Setback::NoRoom) => {
                    // Hundreds of threads that kept asking would leave the evictor no core.
                    let _stalled = self.mailbox.status.stall();
                    let _shown = self.mailbox.status.show(Doing::Page, self.last_fault);
                    let pause =
                        (self.link.now().since(*first_refusal.get_or_insert(self.link.now())) / 2)
                            .clamp(ROOM_RETRY, LONGEST_ROOM_RETRY);
                    self.mailbox.sleep(wait.patience, Some(self.link.now() + pause))?
                }
                Err(Setback::Split(page)) => {
                    self.splitter.join(&self.mailbox, page, wait.patience)?;
                    first_refusal = None;
                }
                Err(Setback::Remapped) => {
                    for page in needs.iter().flat_map(|need| pages(need.extent, need.pages)) {
                        self.region_allowing(page.addr().in_guest(), Access::Read, false)?;
                    }
                }
                Err(Setback::Final(miss)) => return Err(miss),
            }
        }
    }

    fn attempt(&mut self, fault: Fault, wait: Wait, meanwhile: &dyn Fn()) -> Result<Pins, Setback> {
        let memory = self.memory;
        let mut pins = Pins { memory, fault, waited: Duration::ZERO, are_fought: false };
        loop {
            match pins.fault.next(|extent| memory.holdings(extent)) {
                Next::Miss => self.miss(&mut pins, wait, meanwhile).map_err(Setback::Final)?,
                Next::AllowParts(extent, parts) => memory.shard(extent).allow_parts(extent, parts),
                Next::Fill { page, want, unpopulated } => self.fill(page, want, unpopulated)?,
                Next::MakeRoom => return Err(Setback::NoRoom),
                Next::Join(page) => return Err(Setback::Split(page)),
                Next::Run => return Ok(pins),
            }
        }
    }

    /// Gives the fault's next miss to its pager, and waits for the outcome.
    fn miss(&mut self, pins: &mut Pins, wait: Wait, meanwhile: &dyn Fn()) -> Result<(), Miss> {
        let Pinner { link, memory, stats, last_fault: touched, .. } = *self;
        let (ticket, began, streak) = (self.mailbox.ticket(), link.now(), &mut self.streak);
        let clues = Clues { now: began, touched, is_spinning: wait.is_spinning, streak };
        let miss = pins.fault.miss(ticket, clues);
        let need = miss.need;
        let is_fought = memory.enter(need.extent, |pager, cx| {
            pager.on_miss(cx, &miss);
            pager.is_fought(need)
        });

        let mail = match self.mailbox.take() {
            Some(mail) => mail,
            None => {
                let _stalled = self.mailbox.status.stall();
                let page = need.extent.page(need.pages.slots().next().unwrap_or(0));
                let doing = if is_fought { Doing::FoughtPage } else { Doing::Page };
                let _shown = self.mailbox.status.show(doing, self.exactly(page).in_guest());
                self.legacies.on_miss(memory, need);
                meanwhile();
                let mail = self.mailbox.wait_with(wait.patience)?;
                let (thread, addr, access) =
                    (self.caller.thread, self.exactly(page), miss.access());
                trace::since(began, || Event::Miss { thread, addr, access, ticket: ticket.0 });
                let ended = link.now();
                self.streak.on_arrival(page, ended);
                stats.remote_fault(ended.since(began));
                stats.part_misses.add(need.extent.is_parts().into());
                pins.waited += ended.since(began);
                pins.are_fought |= is_fought;
                let has_content = || memory.holdings(need.extent).resident.overlaps(need.pages);
                let was_evicted = stats.evicted_pages.get() > 0
                    && memory
                        .shard(need.extent)
                        .policy
                        .extents
                        .was_evicted(need.extent, need.pages);
                stats.refetches.add(was_evicted.into());
                self.meter.iter().for_each(|it| match was_evicted {
                    true => it.on_refetch(ended.since(began)),
                    false => it.on_fetch(need, [began, ended], has_content),
                });
                mail
            }
        };
        pins.fault.on_outcome(unpack!(mail, Mail::Pages(outcome) => outcome));
        Ok(())
    }

    /// Which byte of `page` is wanted, if that is known, so that a report can name a variable.
    fn exactly(&self, page: Page) -> Addr {
        if self.last_fault.page() == page { self.last_fault } else { page.addr() }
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
                let mut reply = self.origin.call(self.caller, read_mapped(region));
                if is_barred(&reply) {
                    self.mailbox.is_guests().then(|| self.mailbox.status.raise(Interrupt::Poke));
                    if self.bar != Bar::Passed {
                        self.bar = Bar::Met;
                        return Err(Setback::Final(Miss::Interrupted));
                    }
                    reply = read_past_bar(
                        |it| self.origin.call(self.caller, it),
                        || read_mapped(region),
                    );
                }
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
