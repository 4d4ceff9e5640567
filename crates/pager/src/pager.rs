//! The ways into a shard.

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Holdings, Message, Need, Shard, Shootdown};
use tessellate_protocol::futex::Op;
use tessellate_types::{Access, Addr, Extent, NodeId, Page, PageSet};

use crate::driver::Shadows;
use crate::{Context, Driver, Event, Machine, Miss, Policy};

/// `C` is the content of some pages, and `P` the [`Policy`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pager<C, P> {
    /// Whatever needs a host must go through [`Pager::step`].
    pub protocol: Shard<C>,
    pub policy: P,
    shadows: Shadows,
    /// Of the misses that share their pins, until each is released.
    shared_pins: Vec<(Ticket, Need)>,
}

impl<C, P> Pager<C, P> {
    pub fn new(protocol: Shard<C>, policy: P) -> Self {
        Pager { protocol, policy, shadows: Shadows::new(), shared_pins: Vec::new() }
    }

    pub fn holdings(&self, extent: Extent) -> Holdings {
        self.protocol.holdings(extent)
    }

    /// Whether nothing is under way, or waits to be released.
    pub fn is_settled(&self) -> bool {
        self.protocol.is_settled() && self.shared_pins.is_empty()
    }

    /// Runs any step of the protocol, and whatever follows from it and is [prompt](Machine::is_prompt).
    pub fn step<M: Machine<Content = C>, T>(
        &mut self,
        cx: &mut Context<M>,
        step: impl FnOnce(&mut Shard<C>, &mut Driver<M, P>) -> T,
    ) -> T
    where
        P: Policy<M>,
    {
        let mut driver = Driver::new(self.protocol.me(), cx, &mut self.policy, &mut self.shadows);
        let result = step(&mut self.protocol, &mut driver);
        driver.finish(&mut self.protocol);
        result
    }

    /// Its outcome comes as an action, perhaps at once. Whatever that is, it must be released.
    pub fn on_miss<M: Machine<Content = C>>(&mut self, cx: &mut Context<M>, miss: &Miss)
    where
        P: Policy<M>,
    {
        let (&Miss { ticket, need, .. }, protocol) = (miss, &self.protocol);
        self.policy.observe(&cx.machine, miss.at, Event::Missed(miss, &|it| protocol.holdings(it)));
        if miss.shares_pin {
            self.shared_pins.push((ticket, Need { want: PageSet::EMPTY, ..need }));
        }
        self.step(cx, |shard, host| shard.acquire(host, ticket, need));
    }

    /// Ends a miss. If its thread is about to run with some `used` pages, their minimum residence
    /// begins, and the pins that it shares end too.
    pub fn release<M: Machine<Content = C>>(
        &mut self,
        cx: &mut Context<M>,
        (extent, ticket): (Extent, Ticket),
        used: &[(Page, Access)],
    ) where
        P: Policy<M>,
    {
        for &(page, access) in used.iter().filter(|(page, _)| page.extent() == extent) {
            self.policy.observe(&cx.machine, cx.now, Event::Resumed(page, access));
        }
        let Pager { protocol, shared_pins, .. } = self;
        let need = shared_pins.extract_if(.., |it| it.0 == ticket).next().map(|(_, need)| need);
        let is_shared = |(other, its): &mut (Ticket, Need)| {
            !used.is_empty() && Some(*its) == need && protocol.is_pinned(extent, *other)
        };
        let others = Vec::from_iter(shared_pins.extract_if(.., is_shared).map(|(other, _)| other));
        for ticket in others.into_iter().chain([ticket]) {
            self.step(cx, |shard, host| shard.release(host, extent, ticket));
        }
    }

    pub fn on_message<M: Machine<Content = C>>(
        &mut self,
        cx: &mut Context<M>,
        from: NodeId,
        message: Message<C>,
    ) where
        P: Policy<M>,
    {
        self.step(cx, |shard, host| shard.receive(host, from, message));
    }

    pub fn on_timer<M: Machine<Content = C>>(&mut self, cx: &mut Context<M>, extent: Extent)
    where
        P: Policy<M>,
    {
        self.step(cx, |shard, host| shard.on_timer(host, extent));
    }

    /// A shootdown that was left among the actions has been carried out.
    pub fn on_shootdown<M: Machine<Content = C>>(&mut self, cx: &mut Context<M>, done: Shootdown)
    where
        P: Policy<M>,
    {
        self.step(cx, |shard, host| host.complete(shard, done));
    }

    /// Runs a futex operation at the owner of the word's page. Its answers come as actions.
    pub fn on_futex<M: Machine<Content = C>>(
        &mut self,
        cx: &mut Context<M>,
        ticket: Ticket,
        word: Addr,
        op: Op,
    ) where
        P: Policy<M>,
    {
        if let Op::Wait { expected, .. } = op {
            let place = self.protocol.place_of(word);
            self.policy.observe(&cx.machine, cx.now, Event::Waiting { place, expected });
        }
        self.step(cx, |shard, host| shard.futex(host, ticket, word, op));
    }

    /// Lets threads use those of these parts that are here. They may have come with no permission.
    pub fn allow_parts<M: Machine>(&mut self, cx: &mut Context<M>, extent: Extent, parts: PageSet)
    where
        P: Policy<M>,
    {
        let (has, parts) = (self.holdings(extent), parts - self.protocol.withdrawn(extent));
        self.policy.observe(&cx.machine, cx.now, Event::Reached(extent, parts & has.held));
        cx.machine.allow(extent, (parts & has.resident) - has.writable, Access::Read);
        cx.machine.allow(extent, parts & has.resident & has.writable, Access::Write);
    }

    /// See [`Shard::note_unprotected`].
    pub fn note_unprotected<M: Machine>(&mut self, cx: &mut Context<M>, extent: Extent)
    where
        P: Policy<M>,
    {
        self.protocol.note_unprotected(extent);
        self.policy.observe(&cx.machine, cx.now, Event::Writable(extent, PageSet::ALL));
    }
}
